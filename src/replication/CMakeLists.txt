neap_part(replication USES neap_catalog neap_engine neap_log neap_purge neap_rpc neap_tenancy
          TESTS_USE neap_sim)
