add_executable(targets main.cc experiments.cc)
target_link_libraries(targets neap_cli)
