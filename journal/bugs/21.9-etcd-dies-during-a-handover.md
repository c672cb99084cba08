# 21.9: if etcd dies during a handover, the database serves nothing until etcd is back

**Open,** and no fix has been tried. **Found by** a test of replication at 41716b6, by a model that had not written it.

- **How it showed.** `db move`; etcd is killed after the swap, and before the heir has read its start. All three hosts are up and in touch. 20 s later a `GET` still gets `TRYAGAIN cannot reach etcd`.
- **How bad.** Hang, for the length of etcd's outage. The window is one read of etcd; the test widens it with a delay of 0.6 s from the heir to etcd. By the code, every handover has it, and so does `--add-family`.
- **Promise.** S6.
- **Cause.** The old primary resigns on the swap. `Replica::Vet` then fails, and spends the epoch, so nobody can lead without another swap.
- **How often.** 3 of 3. The control kills etcd a second later, and holds.

**Test.** `test_a_database_stops_if_etcd_dies_during_a_handover` in `tests/known_issues` is expected to fail.
