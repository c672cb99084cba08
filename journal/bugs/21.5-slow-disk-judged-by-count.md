# 21.5: a slow disk steps aside after four commits, not after 5 s, and beside a quiet tenant never

**Open,** and no fix has been tried. **Found by** a test of replication at 41716b6, by a model that had not written it.

- **How it showed.** A replica's `fdatasync` goes to 0.5 s. Its tenant reads all the time. With a write every 3 s, the host steps aside after 11 s. With one every 7 or 8 s it never does (60 s watched), and each write takes 0.5 s. With a busy writer and a slower disk, the last slow write ends after 6.5 s (backup, 1.3 s a sync), 9 to 10.5 s (primary, 1.3 s), 10 s (backup, 2.5 s) and 15.7 s (primary, 2.5 s); one run each.
- **How bad.** Late. A host with many writing tenants meets only the second part.
- **Promise.** S3 ("within about 5 s").
- **Cause.** `Gauge::Level` is the median of the last seven spells *that had a sample*, so it needs four slow commits, and gives nothing if the middle one is over `kStale` (20 s) old. `Gait::TryDisk` probes only a disk that has no replicas. It could probe after any slow commit.
- **How often.** 6 of 6. The control writes every 50 ms, and holds.

**Test.** `test_a_quiet_tenant_waits_for_a_slow_disk_for_good` in `tests/known_issues` is expected to fail.
