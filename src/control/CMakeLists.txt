neap_part(control USES neap_catalog neap_purge neap_rpc TESTS_USE neap_sim)
