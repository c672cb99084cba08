neap_part(log USES neap_files TESTS_USE neap_sim)
