# Checks of purges, etcd and blocked clients

Each check was by a model that had not written the code. They began at 7af6fb2b.

## Hunts

| part | what ran | found |
| --- | --- | --- |
| Every promise | 22 storms with 1 to 5 replicas (seeds 2311 to 2318, 2321 to 2324, 2331 to 2340): 1,768,382 requests and 747 faults. Three audits (2301 to 2303), one through an upgrade | 23.1 and 23.2, two lost writes that earlier fixes had caused. The storms' checker could not see them |
| Clients and purges | 389,000 commands beside Redis, 466 scenes of blocked clients, office hours, 397 altered receipts | 23.20, 23.21 |
| Operators' tools | Five upgrades under faults, 15 recoveries, and the contradictions below | 23.40 to 23.46 |

## Tries to break the fixes

| fixes | fixed since | open |
| --- | --- | --- |
| Blocked clients and late writes | 23.71 to 23.73, and most of 23.70 | The rest of 23.70, which the fix of 23.2 caused |
| Clocks and copies | None: see below | 23.80 to 23.83. And 23.84: with no other host, `Followers::by_own_clock` returns before a worker is asked. No fix was tried |
| The engine and the pool | 23.90 | 23.91 |
| Operators' advice | | No fix was tried. 23.170: `Directory::ready` is true after an empty listing. 23.171: `OneThatNeeds` ignores `Blindness`. 23.172: `PoolHealth::Pace` is 1 in the hours, even with every worker up |
| Members of etcd | | Nothing was shown, but see the leads |

Nobody has tried to break those repairs, or the fixes of 23.130, 21.100, 21.46, 20.44 and 20.49.
The unit tests of 20.57, 20.59, 22.5 and 22.21 were not seen to fail without their fixes, though their first cases were.

**A repair was reverted.** Commit da079660 has the causes and cures of 23.80, 23.81, 23.83 and more of 12.64. It made a host wait if its folder lacked a database that had been written.
So a host that had run on a stand-in folder never served from its true one again. `test_files_that_are_copied_in_before_their_label_are_left_whole` showed that under ThreadSanitizer.

The strict audit (seed 2381: 465,958 requests, 163 faults) called nothing broken, 51 promises held, 23 held in part, 38 under open bugs and 33 unchecked. Seeds 33600001 to 33604000 passed.
Both ran before the repairs above.

[The last checks](last-checks-of-0.5.md) have the costs of these fixes, and what became of the leads.

## The contradictions

| pages on | outcome |
| --- | --- |
| replicas, failing scripts (23.41), pipelines (23.42), queues at the quota, clocks | Tried on a cluster. The system does what Redis or the more exact page says, and the other page was corrected |
| the deadline of a purge | Likewise. But the "22 minutes" in `large-tenants.md` was not measured again, and does not show that 21:05 was kept |
| peaks and waste | Tried in the simulator. They are open bugs 7.13, 7.14 and 10.60, and each page now says so |
| failover, a stuck disk, `purged_through` | Tried on a cluster. What is left is 13.2, 10.22 and 12.64 |
| two starts | A loss: 23.40 and 23.110 |
| silent misses, the log's version | Tried, and true already |
| the audit | A test now holds its list to its code |

## Tests that were changed

Second readers judged the changed tests as strict, with these exceptions.

- 20.49, 22.170 and 8.52 lost their tests on real processes, and have only simulated or smaller ones.
- The audit lets a slow backup of any database excuse a sealed file, and `steadfast` does not allow for a gap between searches.
- `TheAdviceComesDownToTheLoadAsRewritesCutTheSlices` began by asserting that the advice is four times the load. Slices are now cut ahead, so it asserts 1.75. It has had no second reader.

## Leads

- A member of etcd whose folder has gone back starts under its old id, and may vote. Of five, two such folders and a third that was away might form a second etcd (23.60). Only etcd 3.4 was tried, and the new code relies on its internals.
- The case of 13.5 once took 5.4 s on a busy machine. One catch-up was 1.2 s late there (23.141).
- A closed client's slow `BZPOPMIN` or `BLMOVE` still takes an element. Readers of `rq:worker*` wait out an outage, and a worker's `BRPOP` outlasts its timeout in one.
- `why` advises only a salvage once the host with the last sound copy of a file has been removed.
- A delay of 0.3 to 0.9 s to one backup slowed all writes for 14 s. Seed 2375 of a storm failed two large writes under gentle faults.
