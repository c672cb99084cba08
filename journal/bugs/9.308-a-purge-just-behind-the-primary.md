# 9.308: `db purge --wait` missed a delete of the last 50 ms

**Found by** a tester of the core.

**How it showed.** With the primary's clock 80 ms ahead, which counts as right, a key's name was still in all three logs after 4 of 40 purges.

**Cause.** An entry's time may be 49 ms past the second clock, and the purge went by the second clock. The simulation's operator never purges that soon after a delete.

**Fix.** The purge asks the primary for its time, as in [9.302](9.302-the-operators-clock.md). Where it can't, it lets the clocks' tolerance pass before it reads them.

**Test.** `OneWrongClock.NorDoesAPrimaryThatIsSlightlyAheadSpareTheLatestDeletion`.

**Cost.** 0.1 s for a purge before format 3, or with no primary. No wrong guesses.
