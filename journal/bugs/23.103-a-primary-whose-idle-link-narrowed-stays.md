# 23.103: a primary whose link narrowed while it was idle sometimes stayed

**Found by** running `VerySlowHost.WhoseLinkNarrowedWhileItWasIdle` with more seeds than its four, by a model that had not written it. It has been seen only on simulated machines.

**How it showed.** In 3 of 299 runs the primary had not called itself slow 30 s after the load began. Writes took up to 0.41 s.

**The cause.** In those runs most of the queue lay in the forwarder's link. The primary's own were under the 16 KiB that count as a backlog, and it took their round trips of 118 ms for its usual.

**The fix** is that of [29.121](29.121-a-slow-past-was-an-excuse.md): a distance explains at most twice the quickest round trip. It then stepped aside within 6 s at each of 1,000 seeds.

**Tried first.** Letting the forwarder blame a lone loaded link after a trial changed no run. Counting 8 KiB as a backlog cured this scene, but left a link of 60 KiB/s uncured in 82 of 200 runs.

**What is left (32.60).** At 12 KiB/s, 67 of 350 primaries stay. Presumably no round trip is quick there, since the question itself takes long to send.

**The tests** are `NarrowedIdleLink.ItsPrimaryStepsAsideAtEverySeed`, and an expected failure beside it.
