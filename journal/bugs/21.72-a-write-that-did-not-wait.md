# 21.72: after a standstill, a write brought back a key that had ended

**Found by** a test of [the fix for 20.15](20.15-clocks-that-stood-still.md) on real processes, by a model that had not written it.

**How it showed.** A primary was paused for 0.7 s with its clocks. `EXPIRE` or `PERSIST` of a key that had ended meanwhile got `outcome unknown`, and the key lived on.
`GETEX`, `SET XX` and scripts could do the same, and `PEXPIRE` could end a live key early.

**Cause.** The write was logged at once. Only its reply waited for the clocks, so "it has applied" could mean at a time before it was sent.

**Fix.** A write that rests on the time waits between its body and the log, until two clocks have borne that time out (`engine::TimeCheck`, `RequestTime`).
If they refute it, it is run again, as a read is. That retired four special cases: `outcome unknown` for clocks, asking again after a vague answer,
hearing peers first after a leap, and starting lives late for a distant backup. It also closed [21.70](21.70-what-confirming-the-time-left.md).

| option | why not |
| --- | --- |
| Wait only if the key's end is near | A standstill can be of any length |
| Wait only if a key with an end was read | A life that began too early is as wrong |
| Hear the clocks before every write | Plain writes would pay |
| Refuse it, hear the clocks, and run it again | Every `SET EX` would run twice |
| Wait for every in-sync backup | Two clocks are enough, so the nearest will do |

**Two wrong turns,** both caught by existing tests. Polling before the backups had answered took a link that was being redialled for a machine that was alone.
And the wait of [21.1](21.1-a-life-that-began-as-a-delay-ended.md) went by the doubt that was left after the heartbeat, not that which the body had seen.

**Cost.** Such a write takes one more round trip, to the nearest other machine. If others change its keys meanwhile, it runs twice.

**Tests.** `AWriteAfterAStandstill`, in `tests/host/standstill_test.cc`. The simulation gave up on a key whose `SET` had failed. It now holds one that exists to its whole life.
