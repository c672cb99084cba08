# 21.100: a purge stays late while the only worker sends wrong patches (open)

**Found by** a sweep of the simulation: seed 11009960, on a branch that was not released.

**How it shows.** The pool has one worker, and it garbles its patches for good. A deleted value is still on disk ten intervals later. It goes once the worker is sound again.

**Cause.** The primary checks each patch, and one that makes the wrong bytes fails the job (`pool/output_writer.cc`). The job is tried again in the same way. None falls back to a whole file.
The simulation garbles half of the patches, so a rewrite of one small file gets through in a few tries, and one with many patches does not.

**A cure,** which has not been tried: after a wrong patch, ask for the output's bytes, with no copies from the inputs.

**Why it was missed.** A lasting fault strikes a worker only if the pool has another.

**Test.** `TheOnlyWorker.ShouldSendWholeFilesOnceItsPatchesAreRefused` in `torture_test`, which is expected to fail.
