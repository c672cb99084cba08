find_package(CURL 7.85 REQUIRED GLOBAL)
find_package(pugixml REQUIRED GLOBAL)
neap_part(objects USES neap_os CURL::libcurl pugixml::pugixml TESTS_USE neap_sim)
