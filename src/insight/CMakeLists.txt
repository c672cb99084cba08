neap_part(insight USES neap_admin)
