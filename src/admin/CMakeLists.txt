neap_part(admin USES neap_host TESTS_USE neap_sim)
