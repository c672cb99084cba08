# 8.45: a primary that failed only some of the time never gave way

**How it showed.** In simulated sieges, rewrites were late on every replica. One primary's disk failed 30% of its reads. Another's links fell silent every few seconds. In directed tests, 6 of 20 and 5 of 20 such hosts had not given way after a minute.

**Cause.** One probe a second judged a disk, and it mostly passed. A round trip that got its link dropped was not counted, and the peer's last word was forgotten with it.

**Fix.** A disk under suspicion must pass eight probes in a row. A trip that fails counts for as long as it took, a peer's word lasts 3 s, and two stalls of half a second on
each of two links within 15 s are a drag. The first host now gives way within 15 s. The second takes 6.5 s at the median, and 17 s at worst in 300 seeds.

**Tests.** `ALastingFault.ThatFailsSomeOfAPrimarysReadsHasItGiveWay`, and `ThatKeepsSilencingAPrimarysLinksHasItStepAside`.

**Cost.** Up to 16 small syncs a second on a disk that has just had an error.

**A host that kept dying** was the same to the controller. With 2% of its log's syncs failing it exited every second or two, was never in sync, and was never away for
long enough to be replaced. Four absences with no minute's rest between now count as one. `ControllerTest.SoIsOneThatKeepsDyingButNotOneThatIsRestartedNowAndThen`.

**A job stayed on a worker that crawled** for up to 20 s beside an idle one, if the crawler was the only worker that had told the host its speed. In 7% of such sieges a purge was late.
After three eighths of the allowed lateness the host now asks the others anyway. `PlacementTest.AJobLeavesTheOnlyWorkerThatHasToldItsSpeed`.

**Wrong guess.** Counting the failed trips was not enough. A long stall is one sample, and the gauge looks for most of 3 s, so some hosts still stayed for a minute.
