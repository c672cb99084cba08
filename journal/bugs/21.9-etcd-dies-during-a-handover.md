# 21.9: if etcd dies during a handover, the database serves nothing until etcd is back

**Found by** a test of replication at 41716b6, by a model that had not written it.

- **How it showed.** `db move`; etcd is killed after the swap, and before the heir has read its start. All three hosts are up and in touch. 20 s later a `GET` still gets `TRYAGAIN cannot reach etcd`.
- **How bad.** Hang, for the length of etcd's outage. The window is one read of etcd; the test widens it with a delay of 0.6 s from the heir to etcd. By the code, every handover has it, and so does `--add-family`.
- **Promise.** S6.
- **Cause.** The old primary resigns on the swap. `Replica::Vet` then fails, and spends the epoch, so nobody can lead without another swap.
- **How often.** 3 of 3. The control kills etcd a second later, and holds.

**Fix.** The heir's read showed that it was its host's latest start once the epoch had begun. The swap now shows that: it applies only while the start that the primary read is the latest, and names that start in the record
(`catalog::Appoint`). Any later start finds the epoch in its first record, and counts it as spent, as before. This needs format 5.

| not chosen | why |
| --- | --- |
| trusting the read that the heir makes before the swap | A copy of its host that starts between the two would lead the same epoch |
| telling the heir in a message, and storing nothing | The primary may never hear whether its own swap began the epoch |

**Cost.** About 15 bytes in the record. The read of the heir's start replaces one of the record, and writes pause for one read of etcd less.

**Why the simulation and the audit missed it.** The window is one read of etcd, and service was judged only once etcd was back.

**Tests.** `MidHandover.*`, which loses etcd at one moment after another.
