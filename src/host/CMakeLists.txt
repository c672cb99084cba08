neap_part(host USES neap_control neap_redis neap_replication TESTS_USE neap_sim)
target_compile_definitions(neap_host PRIVATE NEAP_VERSION="${PROJECT_VERSION}")
