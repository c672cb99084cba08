neap_part(table USES neap_io lz4 zstd TESTS_USE neap_sim)
