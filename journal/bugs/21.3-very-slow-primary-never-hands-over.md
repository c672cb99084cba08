# 21.3: a slow primary whose round trips pass 1 s never hands over

**Open,** and no fix has been tried. **Found by** a test of replication at 41716b6, by a model that had not written it.

- **How it showed.** The primary's links go to 0.35 s each way, and a second later to 0.7 s. It logs "giving way to other hosts", and still leads 50 s later. Every write through another host gets `TRYAGAIN the way to its primary is too slow`, after 5 s.
- **How bad.** Hang: no forwarded write succeeds for as long as one host is slow.
- **Promise.** S3.
- **Cause.** `Membership::Sounded` gives `CouldLead` only `kSilence` (1 s). A timeout is not `kSystem`, so it returns false even when this host must go. By the code, `db move`, a drain and SIGTERM go the same way, and so does a slow etcd, since the heir reads it within that second. `kDrainLimit` (2 s) is the next such limit.
- **How often.** 5 of 5, and in two more runs with other ramps. The control stays at 0.35 s, and holds.

**Test.** `test_a_very_slow_primary_never_hands_over` in `tests/known_issues` is expected to fail.
