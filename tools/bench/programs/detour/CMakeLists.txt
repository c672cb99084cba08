add_library(detour MODULE detour.cc)
set_target_properties(detour PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
