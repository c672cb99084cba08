find_package(OpenSSL REQUIRED GLOBAL)
neap_part(catalog USES neap_io OpenSSL::Crypto TESTS_USE neap_sim)
