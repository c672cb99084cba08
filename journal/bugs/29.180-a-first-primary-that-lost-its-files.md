# 29.180: a first primary that lost its files led for ever

**Found by** the simulation, seed 29001545 at bba654b7. A split's child never got an in-sync set, so its slots never served and its purge was late.

**What happened.**

1. At 10 s the child's replica on host-3 took its seed: a manifest of the parent, with links to 27 files.
2. At 10.2 s the parent replaced two of those files. The other hosts' replicas of the child had no seed to keep them for.
3. At 10.4 s host-3's folder of files was removed.
4. At 11 s host-3 led epoch 1 from its seed. It got 25 files back from its followers. Nobody had the other two.

**The cause.** A first primary took its seed once and for all. Until a follower has the files, that is the only copy of that moment, and nothing made another. Clones, restores and imports begin in the same way. Their commands waited in vain, until someone restarted that host.

**No acknowledged write was at risk.** The child never served. Its parent keeps the ceded keys until the child has an in-sync set, and carries them through its rewrites. A clone's source and a restore's backup are only read.

**The fix.** A primary with no in-sync set stands down and forgets its seed, once it has lacked files for 3 s in which none came back. What follows is what follows a restart: a member asks the parent or the source again, or the command sends its files again. The sound files stay, and are used again if the new seed names them. See `SeedIsSpoilt` in `replication/replica.cc`.

**Why it was missed.** Every directed test that harmed a first primary also restarted it, and a restart forgets the seed.

**The tests.** `SplittingTest.AChildWhoseFirstFilesVanishAsksItsParentAgain`, and the four of `FirstFilesLost`, for clones and restores. Imports have none of their own.

The seed passes with the fix, but that proves little: a clone in the same run gives up a seed at 10.2 s, and the run differs from there on.
