neap_part(replication USES neap_catalog neap_engine neap_rpc neap_storage TESTS_USE neap_sim)
