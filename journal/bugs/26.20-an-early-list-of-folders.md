# 26.20: a host could not replace its list of folders

**Found by** a new last step of `test_a_host_and_its_catalog_open`, which empties the first host of each stored sample.

**How it showed.** With the sample `3`, the emptied host never became ready, and its databases waited.

**Cause.** The swap's guard was the old list, encoded anew. That sample is from a build before 0.3, whose `Folders` lacked its last field, so the bytes never matched. No release wrote such a list.

**Fix.** If the swap finds other bytes that mean the same, it is made again with those. Reading the bytes first would have cost every replacement a call.
