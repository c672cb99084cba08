# 32.109: a short pause before its link was up left a closed client's write young

Found by the sweep of pauses, once it had clients on another shard than their database: 1 story of 8,000. It needs no shards. They only make the wait for a link longer.

**How it showed.** A host that forwards stood still with all of its clocks for 0.26 s, while a write there waited for a new link to its primary. The client closed after 0.52 s, and a newer write was acknowledged. The old one was then logged over it.
With links of 20 to 110 ms and pauses of 0.15 to 0.4 s, 88 of 600 stories ended that way on one loop.

**The cause.** Such a pause shows in the answers on a link that was up before it. The new link could not show it, and the neighbours' links are asked only every 0.3 s. The write reached its primary sooner, with an age that lacked the pause.

**The fix.** Before a young write takes a link that may have come up while it waited, its host asks the neighbours' clocks. If they show a pause, or don't answer in time, the write is late and holds its keys.

**The tests.** `AClosedClientsWrite.NorIfAShortPauseEndsBeforeItsLinkIsUp`, and `AnyPause.NorWhicheverLoopItIsOn`.

**The cost.** A round trip to a neighbour, for a forwarded write that has just waited for a link or been redirected. A neighbour that refuses connections is no longer waited for, or a failover would take 0.1 s longer.
