# 22.23: on a full disk, the output of an abandoned job held up a purge

**Found by** a simulated comparison of cures for [13.6](13.6-one-tenant-fills-the-disks.md). A test of purging, by a model that had not written it, then showed it on real processes, by killing a primary during a purge. That purge now takes 4 s, where it took over 120. The first commits call it 22.150.

**How it showed.** A flood fills three disks of 8 MiB, and then a purge is asked for. In 3 runs of 60 it had not ended after 5 minutes.

**Cause.** A backup keeps a job's output for as long as the job had left, and 30 s more, since nobody tells it that the job was given up. At a week's interval that is most of an hour. The rewrite did not fit beside it.

**Fix.** A backup that has no room for a job's output drops that database's spare files. Those of other databases go once they are 30 s old, if the folder has refused any work since they came.
That is safe at any time: files are stocked again before their edit is logged, and a backup does not acknowledge an edit whose files it lacks. All of 180 runs now end in time.

**Tried.** The second rule alone left 1 run of 60. Each try of the rewrite failed, and left files that were not yet 30 s old at the next.

**Cost.** On a full disk, a live job's output may be sent twice.

**Why it was missed.** The simulation's intervals are seconds long, so such files soon expire there.

**Tests.** `Spares.OneThatWasSentAtLeisureGivesWayToWorkThatLacksRoom` and `Spares.ThoseOfAFailedTryGiveWayToTheNextAtOnce`.
