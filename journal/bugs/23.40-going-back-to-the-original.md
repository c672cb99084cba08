# 23.40: going back to the original of an only replica lost the copy's writes

**Found by** a trial of the manual's contradictions on real processes, by a model that had not written it.

**How it showed.** A copy of a frozen host was started with `--stopped-at`, and took a write. The original woke and exited. The manual said that either folder would do, and the original then served the old value.

**Cause and fix.** Those of [23.110](23.110-an-old-clone-of-an-only-replica.md), with its cost: a start asked only whether the last one had ended. The original now falls short of the copy's note, and waits.

**Why it was missed.** The sentence holds where peers can catch a replica up, and no test went back with one replica.

**Test.** `TwinLease.TheOriginalThenWaitsInItsTurnEvenOnceTheCopyHasStopped`.
