# Work that was lost

Shards by default, encryption, eviction and a set of fixes were built on bba654b7, and never passed CI in one piece. That submission was refused, and its commits were not kept. This page is from the notes that remain. None of it can be checked again.

## Why it did not land

- **Everything was first built together late.** Eight branches each changed headers that most sources read. Two more such changes restarted the build, and the tests first ran with under half of the time left.
- **A wide header costs about 1,350 CPU-minutes:** the release build, two sanitizers' builds and clang-tidy. A quarter of the machine's processor time was being taken by others.
- **The sanitizers' tests and clang-tidy ran beside the tests of real processes,** to save time. Three of those then failed. AddressSanitizer's fault run failed too: a cache gave `TRYAGAIN` while it was being filled.
- **The fallback failed as well.** It was the tree of bba654b7, which had passed twice. On a slower machine [three of its tests failed by chance](quick-ci.md#tests-that-failed-by-chance). One of them had already been seen to, and was left.

The fixes of losses should have gone through CI alone and first. They shared a branch with the features, and went with them.

## Figures

Each is from one run, unless it has a range.

| | |
| --- | --- |
| 1,200 hosts after a power loss, under 30,000 retrying connections. The program was bba654b7, with a fix of [27.30](bugs/27.30-members-that-started-in-turn.md) | All served in 38 s, where they had never come back. No answer was wrong. With no clients it took 65 s, while etcd stalled. The target is 20 |
| 14 shards, over one loop | 6.0 times on even tenants, and 3.0 on skewed ones. The targets are 7 and 4 |
| Write p99 with rewrites, over that without | 2.1 to 2.4. It was 1.5 to 1.7 if small files were never freed, so reusing them is the next thing to try |
| The main job's CPU for a request, with shards | 700 to 790 µs, from 470 on an optimized build with one. Each shard's polling is the likely cause |
| Many tenants' `GET`s, with shards | About a tenth slower. One shard fewer than the cores was the next thing to try |
| An idle host's CPU, with shards | 1.6 to 2.7 times |
| A seed of the simulation | 2.3 times the CPU |
| A cache's files under eviction | 1.29 to 1.55 quotas, for a target of 1.25 |

## What a second try should know

- **Encryption weakens one promise.** A file's key is overwritten before the file is freed, so a disk that refuses writes keeps deleted data, where an unlink would have worked.
- **Shards made rewrites late** in every audit, on a starved machine, and in one directed test with three shards. CI's tests of hosts use one shard unless `NEAP_TEST_SHARDS` is set.
- **Planted bugs in the direct confirmation of reads** failed their own tests, but no seed showed a stale read. The simulation needs a load that would.
- **The simulation's search of freed blocks** was blind after a power loss.
- **Eviction that holds writes back** must not refuse them while a cache first fills, however slow the machine.
