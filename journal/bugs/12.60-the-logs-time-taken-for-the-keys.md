# 12.60, 12.61 and 12.63: the two times after a step back

Since [one clock](../one-clock.md), the log's time may run ahead of the keys', and the keys' may fall. Three places had not allowed for that.

| bug | how it showed | cause | fix |
| --- | --- | --- | --- |
| 12.60 | The only clock had once been fast. After a mistaken delete of 2,000 keys with times to live, the next backup destroyed the only good one without asking | The comparison took the log's time for the keys', so those keys seemed to have expired anyway | It takes off the offset. So does the folder's date in the question and in receipts |
| 12.61 | A client blocked while the clock was fast. Once that was right, it missed a push that expired before its turn | Such a push counts only if it ends after the wait began, and the wait was dated ten minutes ahead | A wait that is dated ahead counts as older than any push that is being kept for a woken client |
| 12.63 | A key that had expired came back | A deposed primary kept its offset in memory, though its edit had been cut off. When it led again it used the offset, without the hold on the keys' time | A new primary uses only the logged offset. The logged mark shows it the step again |

The first two showed on real processes. The third was found by reading: it takes two primaries in a row that fail to log the step, so its test plants the state in memory.

**Tests.** `RepeatedBackup.CountsKeysThatWillExpireThoughTheOnlyClockWasOnceFast`, `Precedence.OneThatBlockedWhileTheOnlyClockWasFastGetsAPushThatExpires`
and `OneMachine.RevivesNoKeyByAnOffsetThatWasNeverLogged`. The simulation's random faults give no database a wrong clock as its only one.

That wait also [stayed behind later ones](12.61-a-wait-dated-by-a-fast-clock.md) in the line.
