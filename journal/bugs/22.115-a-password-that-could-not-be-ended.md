# 22.115: an old password worked for as long as its replicas lacked etcd

**Found by** a review of the limits that the manual admits, by a model that had not written them. It was shown on simulated machines.

**How it showed.** `db set --password` stored the change, and failed with "is not in force". That was true, but left no way to end a password that had leaked.
A primary that alone lacks etcd [gives way](11.40-a-replica-cut-off-from-etcd.md) after some 15 s. If its backups lack it too, it never did.

**Cause.** The command reached the primary, but only asked whether it had heard.

**Fix.** It sends the primary the record, in a `Poll`, as peers do. A primary that neither etcd nor the command reaches can't be told, and the command still fails.

**Cost.** One call. **Why it was missed.** It was taken for a limit.

**Test.** `CrossingTest.AnOldPasswordEndsThoughNoHostReachesEtcd`.
