neap_part(engine USES neap_io neap_schedule)
