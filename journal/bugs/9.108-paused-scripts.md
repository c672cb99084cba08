# 9.108: a pause of the host counted against a script's second

Found by a tester of clients.

**How it showed.** A script that needs 0.27 s was stopped as too long when its host was paused three times for 0.4 s.

**The cause.** A tenant was charged the time that passed while its work had the loop, whether or not the loop had the processor. No time passes within a turn of the simulation.

**The fix.** A stretch of over 1 ms is charged no more than the loop's processor time.

**The test.** `Pace.ChargesForTheProcessorAndNotForAPauseOfTheHost`.

**The cost.** At most one system call each millisecond. On a starved host an endless script now gets `TRYAGAIN` after 4 s, if it has not had its second by then.
