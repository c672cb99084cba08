neap_part(admin USES neap_host TESTS_USE neap_sim)
if(TARGET admin_test)
  target_sources(admin_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/host/cluster.cc)
endif()
