find_package(absl REQUIRED GLOBAL)
neap_part(redis USES neap_tenancy absl::strings TESTS_USE neap_sim)
