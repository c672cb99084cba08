# Built only on request: see tools/bench/large_tenants.py.
add_executable(retention EXCLUDE_FROM_ALL retention.cc ${PROJECT_SOURCE_DIR}/tests/engine/rig.cc)
target_include_directories(retention PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(retention neap_engine neap_sim)
