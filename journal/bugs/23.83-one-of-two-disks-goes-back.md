# 23.83: one of two disks went back, and its only replica served old data

**Found by** a test of the fixes for only replicas and clocks, on real processes, by a model that had not written them.

**How it showed.** Eight databases of the other disk had been written since, and the host started with no warning.

**Cause.** The eight logs that were written last stood for the whole host, but a folder can go back alone.

**Fix.** The host notes eight for each folder, which makes the note longer.

**Test.** Only the script that found it, which now passes. A test on simulated machines is still lacking.
