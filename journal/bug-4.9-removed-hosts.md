# Bug 4.9: A rebuild brought back a removed host, and forgot a drain (7.10)

**How it showed.** The host was "down" for ever, could not be removed, and blocked upgrades. A drained host that restarted before the
rebuild was open again.

**Cause.** Hosts did not recall removals, kept no nodes across a restart on an empty catalog, and registered as not draining.

**Fix.** Their copy of the directory keeps the nodes that a catalog lacks. They recall removals, and register as they last knew themselves.
`host remove` takes any name in `cluster.json`.

A host that was down when it was drained does not know that, so the others remember who was draining when they found the catalog lost.

Still open: a node's entry has no version. If the first rebuild hears only hosts that missed a drain or a removal, their view is put back, and the
others take it when they return. `test_a_drain_outlasts_a_first_rebuild_from_a_host_that_missed_it` shows that.

**Test.** `RemovalsAndDrainsOutlastARestartOfEveryHost` and `AHostThatIsOnlyListedCanBeRemoved`.

**Cost.** Format 3 adds removals to a host's recollection.
