find_package(absl REQUIRED GLOBAL)
neap_part(redis USES neap_tenancy neap_collections absl::strings TESTS_USE neap_sim)
