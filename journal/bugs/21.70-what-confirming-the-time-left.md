# 21.70 to 21.74: what confirming the time left

**Found by** a test of [the fix for 20.15](20.15-clocks-that-stood-still.md) on real processes, by a model that had not written it. That fix caused 21.70, 21.71 and 21.73.
The simulation allows errors and delays during faults, and its clients neither ask for the time nor write to a key that is about to end.

**21.70.** One backup was near and one 75 ms away. When the near one stopped, each `SET EX` in flight got `outcome unknown`. Its life had started by the near one's reading, which the far one could never bear out.
Starting lives up to 0.1 s late for a distant backup covered only one that was 130 ms away, and has been taken out. Such a write is now [not logged until its time is borne out](21.72-a-write-that-did-not-wait.md), so it is just run again.
The tests are `Standstill.NorOfADistantBackupAsTheNearOneGoes`, and the two after it.

**21.74.** As a delay ended, `TIME` was ahead by that delay, and then went back. The wait of [21.1](21.1-a-life-that-began-as-a-delay-ended.md) now covers reads too.
The test is `Clocks.TheTimeThatIsToldAsADelayEndsHasComeByItsReply`.

[21.71 and 21.73](21.71-an-outvoted-clock.md), and [21.72](21.72-a-write-that-did-not-wait.md), have pages of their own.
