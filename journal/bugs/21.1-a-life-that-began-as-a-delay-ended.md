# 21.1: a key outlived its end by a delay that had just ended

**Found by** a test of delayed links on real processes, by a model that had not written the code.

**How it showed.** Heartbeats had taken 0.6 s for a while. `SET k v PX 1000` was sent as they became quick, and got `OK` at once. The key was served 1.6 s later.

**Cause.** A life starts at the latest that the time may be, and slow heartbeats put that off by their delay. While the delay lasts, the reply takes as long, so the start still lies within the command.

**Fix.** If the start was put off by over 0.1 s, the reply waits until the clocks have reached it (`PrimaryClock::WaitFor`). That takes no longer than the command would have on the slow link.
Starting the life by the primary's own clock would bring [20.18](20.15-clocks-that-stood-still.md) back. Another client can still see the key before that reply.

**Test.** `ALife.ThatBeginsAsADelayEndsHasBegunByItsReply`. The simulation does not check a life's length from above, since a wrong clock may lengthen one.
