# Bug 4.9: A rebuild brought back a removed host, and forgot a drain (7.10)

**How it showed.** The host was "down" for ever, could not be removed, and blocked upgrades. A drained host that restarted before the
rebuild was open again.

**Cause.** Hosts did not recall removals, kept no nodes across a restart on an empty catalog, and registered as not draining.

**Fix.** Their copy of the directory keeps the nodes that a catalog lacks. They recall removals, and register as they last knew themselves.
`host remove` takes any name in `cluster.json`.

A host that was down when it was drained does not know that, so the others remember who was draining when they found the catalog lost.

**A first rebuild from hosts that had missed a change undid it.** The others took the catalog's word when they returned. The same befell the settings.

From format 3 a node's entry has a version, and a removal leaves the entry, marked. A host that is shown an earlier version than it has keeps the later one on its disk too.
A rebuild asks every host, where it asked 32, and puts back whatever is later than the catalog's. The operator is told to repeat it until every host has been heard.

| if meanwhile | then |
| --- | --- |
| the operator has drained or undrained the host again | That stands: its version is at least the rebuild's time. |
| the operator changes a setting | That is refused until every host has been heard or given up, since it would overrule all that they know. |
| the removed host has started again | It has rejoined, as it would have at any other time. |
| the removed host has been given replicas | It is only drained. |

**Tests.** `MissedOrdersTest`, `test_a_drain_outlasts_a_first_rebuild_from_a_host_that_missed_it`, `RemovalsAndDrainsOutlastARestartOfEveryHost`, `ADrainOutlastsTwoRestartsBeforeTheRebuild` and `AHostThatIsOnlyListedCanBeRemoved`.

**Cost.** Format 3 adds two fields to a node. A rebuild reads the list of nodes from every host. Changes from before format 3 have no version, and still go by the first rebuild's votes.
