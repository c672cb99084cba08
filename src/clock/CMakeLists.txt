neap_part(clock USES neap_base)
