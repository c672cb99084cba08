neap_part(io USES neap_base)
