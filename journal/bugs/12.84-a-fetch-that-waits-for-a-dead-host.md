# 12.84: a fetch waits for a dead host, beside a live one that has the file

**Found by** the simulation: seed 5001060 at commit `19fc9c7`, and 27013633 at `41716b6`. No write was lost.

**How it showed.** A database's primary was destroyed. Its last in-sync replica led, and needed a second copy to serve. The third replica lacked two files, and had yet to get them 23 s after the faults had stopped.

**What is known.** That replica began one round of `Holdings::Mend` at 2.825 s, which neither ended nor failed before the trial did, at 28.8 s. Its two peers were the destroyed host, and the survivor, which was restarting and listened again at 2.828 s.

**The likely cause,** from reading `Fetcher::Copy`, which is as it was in 0.3: a source that gives a definite refusal is dropped, while a silent one is tried for 1, 2, 4, 8 and 15 s. So a refusal from a peer that is starting
leaves only the dead one, for 30 s.

**The fix.** The sources that refused are asked again before each longer wait for a silent one. One that recovers after t seconds is then used within 2 t + 1.

**The test.** `FileStoreTest.ASourceThatRefusedIsAskedAgainWhileADeadOneIsWaitedFor`.
