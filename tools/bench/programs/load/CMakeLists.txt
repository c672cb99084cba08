add_executable(neap-load main.cc commands.cc mix_driver.cc)
target_link_libraries(neap-load neap_cli neap_load)
