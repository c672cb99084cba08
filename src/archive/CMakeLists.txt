neap_part(archive USES neap_control neap_replication TESTS_USE neap_insight neap_sim)
if(TARGET archive_test)
  target_sources(archive_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/host/cluster.cc)
endif()
