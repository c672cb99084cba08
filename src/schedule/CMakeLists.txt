find_package(absl REQUIRED GLOBAL)
neap_part(schedule USES neap_base absl::strings absl::time)
