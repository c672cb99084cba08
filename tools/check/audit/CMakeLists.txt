add_executable(audit main.cc)
target_link_libraries(audit neap_audit neap_cli)
