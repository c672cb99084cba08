neap_part(log USES neap_files neap_table TESTS_USE neap_sim)
