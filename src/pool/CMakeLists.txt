neap_part(pool USES neap_table neap_rpc neap_schedule neap_storage TESTS_USE neap_sim)
target_compile_definitions(neap_pool PRIVATE NEAP_VERSION="${PROJECT_VERSION}")
