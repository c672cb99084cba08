neap_part(purge USES neap_catalog neap_schedule)
