neap_part(feed USES neap_redis neap_replication TESTS_USE neap_insight neap_audit neap_sim)
if(TARGET feed_test)
  target_sources(feed_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/host/cluster.cc)
endif()
