find_package(absl REQUIRED GLOBAL)
neap_part(io USES neap_base absl::any_invocable)
