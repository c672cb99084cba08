neap_part(schedule USES neap_base)
