neap_part(pool USES neap_table neap_rpc neap_schedule neap_files TESTS_USE neap_sim)
