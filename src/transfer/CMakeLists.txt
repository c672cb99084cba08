neap_part(transfer USES neap_collections neap_rdb)
