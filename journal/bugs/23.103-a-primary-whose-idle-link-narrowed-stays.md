# 23.103: a primary whose link narrowed while it was idle sometimes stays

**Open. Found by** running `VerySlowHost.WhoseLinkNarrowedWhileItWasIdle` with more seeds than its four, by a model that had not written it. It has been seen only on simulated machines.

**How it shows.** In 3 of 299 runs the primary had not called itself slow 30 s after the load began. In the one that was timed, writes took up to 0.41 s. A backup with such a link stepped aside in all of 30 runs.

**The cause** is not known, and no fix was tried. One guess is that of [21.8](21.8-narrow-link-never-steps-aside.md): the host takes the queue for its usual round trip.

**The test** is `NarrowedIdleLink.ItsPrimaryStepsAsideAtEverySeed`, an expected failure that tries seeds until one fails.
Any change to what hosts send reshuffles the runs, so about one such change in fifty will fail one of the older test's two seeds with a slow primary.
