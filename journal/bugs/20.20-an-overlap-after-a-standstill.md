# 20.20: an old password outlasted its overlap after a standstill

**Found by** a test of the promises on real processes, by a model that had not written the code.

**How it showed.** One host of three was down, and another was paused for 20 s with its time since boot. The old password still wrote 14 s after its overlap.

**Cause.** With fewer than three clocks, `CommonTime::Now` counted on from their last agreement by this host's time since boot, and ignored the clocks that it had.
A backup dials no links, and trusted an agreement for ten minutes. So there the same happened with every host up.

**Fix.** The reckoning only chooses between two clocks: it is held within them. It goes by whichever time since boot has counted most, this host's or a peer's, since one can stand still but never leaps.
That covers a wall clock that stood still too. While an overlap may be running and its password is in use, a host keeps links to up to five others.

| option | why not |
| --- | --- |
| the later of two clocks | A clock that leaps ahead while a host is down would end the overlap early |
| the middle of two clocks and this host's own reckoning | The reckoning seconds a wall clock that stood still with it |

**Cost.** Those links, during an overlap. A host that hears no other clock at all takes the later of its wall clock and its reckoning, so a leap ahead then ends an overlap early.

**What remains.** Until its first heartbeats after waking, a host still goes by the readings from before. A primary that took over meanwhile checks each request itself.

**Tests.** `Standstill.NeitherLengthensNorShortensAnOverlap`, of which six cases in eight fail without the fix, and `Leap.OfOneOfTheLastTwoClocksDoesNeither`. The simulation's operator sets no overlap.
