# 22.42: waking wide waits froze the host (partly open)

**Found by** a test of tenants at their limits, by a model that had not written the code.

**How it showed.** 29 clients each waited for 16,384 streams, and a script added to them all. The host's loop worked for up to 6 s without answering, and a neighbour failed over in three runs of four.

**The cause.** A try and a vigil each went through all of a client's places, and were charged nothing for it, so any number of them ran in one turn of the loop. One sweep also took away every lapsed client's places.

| change | longest wait of a `PING`, in the loop's processor time |
| --- | --- |
| none | 0.17 to 6.27 s in four runs |
| A sweep stops once it has taken 4,096 places, and `ReadyFor` looks each turn up once and not in every comparison | 1.03 s in one run, with no failover |
| Also, `ChargeForPlaces` charges each place past the first as a small command | 0.21 s in one run, with no failover |

**The cost.** Wide waits use up their tenant's turn sooner.

**What is left.** The aim was 0.1 s. By the code, `Sleepers::OnWrites` still walks every reader of every key of an entry in one go, and vigils that are cancelled together leave their places unmetered. Neither has been profiled.

**The tests.** `SleepersTest.WideWaitsThatLapseTogetherLeaveOneAtATime` shows the sweep. `test_waking_wide_waits_holds_up_the_host` is an expected failure for the rest. The simulation missed it because work takes no time there.
