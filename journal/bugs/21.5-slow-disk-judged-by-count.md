# 21.5: a slow disk steps aside after four commits, not after 5 s, and beside a quiet tenant never

**Found by** a test of replication at 41716b6, by a model that had not written it.

- **How it showed.** A replica's `fdatasync` goes to 0.5 s. Its tenant reads all the time. With a write every 3 s, the host steps aside after 11 s. With one every 7 or 8 s it never does (60 s watched), and each write takes 0.5 s. With a busy writer and a slower disk, the last slow write ends after 6.5 s (backup, 1.3 s a sync), 9 to 10.5 s (primary, 1.3 s), 10 s (backup, 2.5 s) and 15.7 s (primary, 2.5 s); one run each.
- **How bad.** Late. A host with many writing tenants meets only the second part.
- **Promise.** S3 ("within about 5 s").
- **Cause.** `Gauge::Level` is the median of the last seven spells *that had a sample*, so it needs four slow commits, and gives nothing if the middle one is over `kStale` (20 s) old. `Gait::TryDisk` probes only a disk that has no replicas. It could probe after any slow commit.
- **How often.** 6 of 6. The control writes every 50 ms, and holds.

**Fix.** After a slow commit, a disk with no more commits is tried with small writes, for up to 10 s, and for as long as its host counts as slow by it.
A sample of 0.8 s or more counts as two, and a second slow commit counts while it is still under way. One hiccup still evicts nobody. A gauge learns its usual level from samples of any age.

**Not chosen.** Trying every disk all the time would spare a quiet tenant its one slow write, but an idle fleet would never stop syncing.

**Cost.** A few syncs of 4 KiB after a slow commit on an otherwise idle disk.

**Why the simulation and the audit missed it.** Their tenants write all the time.

**Tests.** `VerySlowHost.WhoseDiskHasFewWritesToShowIt` and `WhoseDiskTakesSeconds`.
