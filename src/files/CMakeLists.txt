neap_part(files USES neap_rpc TESTS_USE neap_sim)
