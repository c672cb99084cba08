neap_part(insight USES neap_admin TESTS_USE neap_sim)
