find_package(OpenSSL REQUIRED GLOBAL)
neap_part(catalog USES neap_io OpenSSL::Crypto)
