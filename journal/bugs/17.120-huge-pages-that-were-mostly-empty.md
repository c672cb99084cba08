# 17.120: a host with 1 GiB ran out of memory under bulk writes

**Found by** the benchmark `full-host`, whose host was killed while 96 connections sent `MSET`s of four 16 KB values to 24 tenants.

**The cause.** A buffer of over 512 KiB got a huge page, which is resident as a whole. A merge reads its inputs in pieces of about 520 KiB, and a host with many merges held hundreds of those.
At one peak, 158 reads had 80 MiB in 316 MiB of pages. No budget counts those.

**The fix.** Once 32 huge pages are in use, only a buffer that fills three quarters of one gets one. The others are ordinary memory.

That load was run on two hosts with `--memory 128MiB --cache 256MiB`, which are the defaults for 1 GiB. The machine was busy, and no cgroup was used. Each figure is one run's peak on the primary, in MiB.

| | anonymous memory | huge pages |
| --- | --- | --- |
| before | 435 | 236 |
| with a limit on folds, below | 883 | 588 |
| before, with a trace of huge pages | 549 | 324 |
| after | 327, 324 | 72, 74 |

**A wrong guess.** The spikes were only on the primary, so they were taken for many slices' folds at once. A limit of two large folds for each flush changed nothing.
A trace of `operator new` then showed that no more than about 220 MiB was ever live, so the rest had to be mapped directly.

**Not measured.** `full-host` itself has not been run again, and nor has the cost in processor time to a host with more than 32 large reads under way.

**The test.** `HugePages.OnlyAFewAreHeldMostlyEmpty`.
