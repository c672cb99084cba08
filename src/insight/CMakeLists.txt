neap_part(insight USES neap_admin TESTS_USE neap_sim)
if(TARGET insight_test)
  target_sources(insight_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/host/cluster.cc)
endif()
