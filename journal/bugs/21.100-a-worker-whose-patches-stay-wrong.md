# 21.100: a purge stayed late while the only worker sent wrong patches

**Found by** a sweep of the simulation: seed 11009960, on a branch that was not released.

**How it showed.** The pool had one worker, and it garbled its patches for good. A deleted value was still on disk ten intervals later.

**Cause.** The primary checks each patch, and one that makes the wrong bytes failed the job. The job was tried again in the same way.
The simulation garbles half of the patches, so a rewrite of one small file got through in a few tries, and one with many patches never did.

**Fix.** After a wrong patch, `pool::Client` places the job again at once with `whole_files` set. The worker then reads all of the inputs and copies nothing, as it does for a change of compression. The primary still checks every block.

**Rejected.** Remembering which workers are wrong: a mended one would do slow jobs until it was forgotten. Applying the patch on the worker: a bug in its making would still be there.

**Cost.** A field of format 5, so nothing changes until an upgrade is finished. Each job on such a worker is begun twice, and all of its bytes travel.
`doctor` named the worker only through the late purge. Now the primary's log does.

**Limit.** A worker whose new bytes are wrong too does no work at all, and the pool is then too small.

**Why it was missed.** A lasting fault strikes a worker only if the pool has another.

**Tests.** `TheOnlyWorker.SendsWholeFilesOnceItsPatchesAreRefused`, which was the expected failure, and now allows one interval and its lateness. `CompactionTest.MergesAndRewritesMatchTheModel` also runs each rewrite with no copies.
