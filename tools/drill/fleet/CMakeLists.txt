add_executable(neap-fleet main.cc rounds.cc)
target_link_libraries(neap-fleet neap_cli neap_load)
