# 24.120: A deleted key's name in a `.part` file

**Found by** a run of the audit (seed 2401) by a model that had not written the code.

**Open;** seen once, on a busy machine. A key was renamed at 456.30 s. At 466.10 s `purges` claimed 457.62 s. At 467.75 s its name was in a `.part` file of host-4.

The cause is not known, and no fix was tried. A lead from reading: since the fix of 23.130, `Holdings::Fetch` gives a file the manifest's floor.
