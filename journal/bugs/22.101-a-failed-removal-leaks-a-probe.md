# 22.101: a disk probe's file is left behind if its removal fails

**Found by** a sweep of the simulation.

- **How it showed.** "a file was leaked: files/probe-2.part", on a host with a slow disk whose calls on names then failed for 2.6 s.
- **How bad.** 4 KiB of zeros until the next start.
- **Cause.** `Gait::TryDisk` ignored the result of its one removal.

**Fix.** When the trial ends, it removes the file again until that works or the folder has failed. `Checkup`'s probe is already repeated until it succeeds.

**Cost.** One more call for each trial.

**Test.** `VerySlowHost.LeavesNoProbeBehindThoughItsRemovalFails`.
