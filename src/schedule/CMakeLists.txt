find_package(absl REQUIRED GLOBAL)
neap_part(schedule USES neap_base neap_clock absl::strings absl::time)
