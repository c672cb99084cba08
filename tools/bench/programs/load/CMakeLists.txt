add_executable(neap-load main.cc)
target_link_libraries(neap-load neap_cli neap_load)
