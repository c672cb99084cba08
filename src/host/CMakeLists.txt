neap_part(host USES neap_archive neap_control neap_feed neap_redis neap_replication TESTS_USE neap_sim)
