find_package(absl REQUIRED GLOBAL)
neap_part(tenancy USES neap_io absl::flat_hash_map TESTS_USE neap_sim)
