find_package(absl REQUIRED GLOBAL)
neap_part(redis USES neap_io absl::strings TESTS_USE neap_sim)
target_compile_definitions(neap_redis PRIVATE NEAP_VERSION="${PROJECT_VERSION}")
