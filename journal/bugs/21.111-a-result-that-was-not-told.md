# 21.111, 22.130 and 22.4: results that were kept, but not told or not counted

| id | found by | how it showed | cause |
| --- | --- | --- | --- |
| 21.111 | a test of the fix for [21.24](21.24-jobs-lost-in-a-failover.md), by a model that had not written it | A link was reset. `LPOP` got `outcome unknown` if a backup took 0.5 s, and then committed. `SET NX EX` got it too, and had the lock. | A result that had yet to commit counted as unknown for good. Only a backup's clock could vouch for one that rested on the time. |
| 22.130 | a reading of the code for that | A primary lost its backups and stepped down. The pop that it had logged got `outcome unknown`, though its successor had the result. | The forwarder asked only if its link had closed. |
| 22.4 | an audit by a model that had not written the fix | Each replica kept up to 2 MiB. With 600 tenants, hosts took 2,650 MiB where 688 was stated. | There was no limit for the host. And a backup's entries shared the memory of their message, so they kept its replies until the next flush. |

**Fix.** A forwarder asks after any `outcome unknown`, for as long as its 4 s last. Whoever leads tells a kept result once it has committed, and until then has the forwarder ask again.
No clock need vouch for it, since [no write is logged](21.72-a-write-that-did-not-wait.md) until its time has been borne out.

A host's replicas share 32 MiB, and the one that keeps most gives up its oldest. So a flood displaces its own results, and not a neighbour's.
That alone left 1,500 MiB. A backup now also copies its entries out of a message that has more than a little in replies.
They were called receipts, like the records of a purge. They are now `KeptResults`.

**Why they were missed.** `outcome unknown` breaks no promise of the protocol, which is all that the simulation and the audit judge. Neither forwards large replies for thousands of databases.

**Tests.** `HeldResults` and `KeptResults` in `host_test`.
