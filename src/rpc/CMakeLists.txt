neap_part(rpc USES neap_io TESTS_USE neap_sim)
