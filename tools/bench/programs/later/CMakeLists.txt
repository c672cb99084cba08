add_library(later MODULE later.cc)
set_target_properties(later PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
