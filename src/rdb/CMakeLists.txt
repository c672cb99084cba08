find_package(absl REQUIRED GLOBAL)
find_package(liblzf REQUIRED GLOBAL)
neap_part(rdb USES neap_base absl::strings TESTS_USE neap_os liblzf::liblzf)
