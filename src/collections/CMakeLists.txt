neap_part(collections USES neap_engine TESTS_USE neap_redis neap_sim)
