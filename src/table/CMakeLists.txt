neap_part(table USES neap_files lz4 zstd TESTS_USE neap_sim)
