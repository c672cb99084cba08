neap_part(host USES neap_control neap_redis neap_replication TESTS_USE neap_sim)
