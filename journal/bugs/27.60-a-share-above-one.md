# 27.60: A host said that it had seen more than all of its load's window

**Found by** reading how a host adds up its folders' figures, for [shards](../shards.md).

The share of the window for which a host has run was added to its default of one. So `pool_load_seen_ratio` was from 1 to 2, or more with several folders, and `pool show` divided the load of merges and other unscheduled work by that. It gave half of it or less. Version 0.5 has the same fault.

**Fix.** It is the largest of the folders' shares. **Test.** `Reports.AHostThatHasJustStartedHasSeenLittleOfItsLoad`.
