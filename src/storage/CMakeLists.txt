neap_part(storage USES neap_rpc TESTS_USE neap_sim)
