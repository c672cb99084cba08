neap_part(replication USES neap_catalog neap_engine neap_log neap_purge neap_rpc TESTS_USE neap_sim)
