# 21.8: a backup whose link falls to 10 Mbit/s never steps aside

**Open,** and no fix has been tried. **Found by** a test of replication at 41716b6, by a model that had not written it.

- **How it showed.** Real TCP, shaped by the kernel (BBR here), with a queue of 20 or 200 ms. Twenty clients write 30 KB values. Writes go from 0.01 s to 0.41 s, and stay there for the 70 s watched. The host stays in sync, and `doctor` names no problem.
- **How bad.** Late, for as long as the fault lasts.
- **Promise.** S3.
- **Cause** (from the code). `Gait` times only the host's own outgoing links. A backup's are idle, and the backlog is in its primary's connection to it. The primary sees that one slow link, but "one slow link may be the peer's fault", and nobody acts on it.
- **How often.** 5 of 5, and once through a proxy. The control, at 1 Gbit/s, holds.

**Test.** `test_a_backup_on_a_narrow_link_slows_every_write` in `tests/known_issues` is expected to fail.
