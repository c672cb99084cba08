neap_part(rpc USES neap_io)
