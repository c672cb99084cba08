# 21.10: at 100 Mbit/s, one tenant's large forwarded read fails a neighbour's writes

**Open,** and no fix has been tried. **Found by** a test of replication at 41716b6, by a model that had not written it.

- **How it showed.** Every host is sound, and links carry 100 Mbit/s. A tenant sends an `MGET` of 58 MiB, within the limits, through a host that is not its primary. A neighbour's `SET k 1`, at its own primary, takes 4 s and gets `ERR outcome unknown: ... its disks are slow to answer`. The `MGET` gets `TRYAGAIN host-1 cannot be reached`.
- **How bad.** Other: failed requests. It needs slow links.
- **Promise.** T5. It is the mirror of 20.35, and a fix that cuts only requests into pieces would leave it.
- **Cause** (from the code). `Router::Answer`'s reply is one frame on the forwarder's link, ahead of the acks and pongs for every database that the forwarder leads. `kForwardLimit` then times out a reply that is still flowing, or the link is dropped.
- **How often.** 3 of 3. The control sends it to the primary: the neighbour's longest write took 0.03 s.

**Test.** `test_large_forwarded_replies_fail_a_neighbours_writes` in `tests/known_issues` is expected to fail.
