find_package(absl REQUIRED GLOBAL)
neap_part(engine
  USES neap_pool neap_schedule neap_files neap_table absl::btree absl::flat_hash_map
    absl::inlined_vector
  TESTS_USE neap_sim absl::strings
)
