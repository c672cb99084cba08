# 15.100: a restore from the archive could not be run again

`db restore copy --from-archive acme` was killed once it had made the database. By the repeat there was a newer snapshot, so the repeat chose that one,
and took the copy for a stranger's: "there is already a database named 'copy'". The copy waited for its data for ever. `--at 10m` moves on in the same way.
That broke promise C3. Nothing was lost. [The audit](../audit.md#the-fourteenth-audit-the-archive-and-the-hot-paths) found it with seed 14002.

| option | verdict |
| --- | --- |
| drop the empty copy, and begin from the newer snapshot | No. Another run may be finishing that copy just then, and a tenant may have begun to write to it. |
| finish it from its own snapshot, and succeed | No. A script would take it for the moment that the repeat asked for. |
| finish it from its own snapshot, and say that it is an earlier run's | Chosen. A repeated clone does the same. |

The catalog has only the fingerprint of the snapshot, so the repeat reads older snapshots, newest first, until one fits. If that snapshot has left the archive,
the name is still called taken, and the operator must drop the copy.

`test_a_restore_that_was_cut_off_is_finished_after_a_later_snapshot` fails without the fix.
