neap_part(sim USES neap_io OpenSSL::Crypto)
