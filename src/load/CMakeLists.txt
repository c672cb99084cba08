neap_part(load USES neap_os neap_redis TESTS_USE lz4)
