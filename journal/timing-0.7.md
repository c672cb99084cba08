# Timing 0.7

**The problem.** The manual's figures were 0.6's, and the paths of reads and writes have changed since.

These are the runs behind the main job and the two mixes in [Performance](../docs/performance.md). Every run is shown, in order.
They are of the optimized program at 60888a43, with `neap-load` from the same build, on a quiet 32-core machine: an AMD EPYC VM.
It waited for its host's processors for 1.1 s, 1.9 s and **43 s** in the three runs, each of which took about 200 s. Which cases met the third run's wait is not known.

**No old version ran in turn with it.** [0.6's figures](timing-0.6.md) are from another machine, so a difference from them shows neither a gain nor a loss.

    micromamba create -y -p /tmp/valkey -c conda-forge valkey-server=9.1.0
    make optimized && cmake --build build/optimized --target neap-load
    NEAP_VALKEY=/tmp/valkey python3 -m tools.bench --build build/optimized --tools build/optimized \
      --runs 1 --first-seed SEED --json CASE

Each run had `main-job`, `flat-out-writes` and `flat-out-reads`, in that order. The seeds were 8415, 21321 and 2989.

## The main job

| | rewrites running | paused |
| --- | --- | --- |
| thousands of operations a second | 134; 130; 156 | 184; 158; 142 |
| write p50 (ms) | 1.01; 1.02; 1.12 | 0.92; 0.93; 1.01 |
| write p99 | 2.98; 2.91; 5.87 | 1.96; 2.65; 3.56 |
| the same, over paused | 1.52; 1.10; 1.65 | |
| quiet tenants' write p99 | 2.93; 2.69; 6.83 | 1.88; 2.50; 3.17 |
| the same, over paused | 1.56; 1.08; 2.15 | |
| read p99 | 1.22; 1.25; 1.68 | 0.93; 0.90; 1.04 |
| rewritten in an interval (MB) | 339; 342; 350 | |
| rewritten per worker CPU-second (MB) | 456; 456; 441 | |

The aim of a write p99 within 1.25 times that without rewrites is missed: the median is 1.52, and only one run of three met it.

## The mixes

| flat out, thousands a second | Neap | Valkey 9.1 | Neap over Valkey |
| --- | --- | --- | --- |
| mostly reads | 126; 123; 90.4 | 116; 111; 89.9 | 1.09; 1.11; 1.01 |
| CPU for each, us | 55; 56; 67 | 67; 28; 34 | |
| mostly writes | 44.4; 44.5; 49.6 | 61.3; 56.0; 54.9 | 0.72; 0.80; 0.90 |
| CPU for each, us | 121; 125; 114 | 60; 65; 116 | |

The aim of twice the best durable peer is missed for both, and Neap is slower than Valkey at the writing mix in every run.
Valkey's number of threads is chosen afresh in each run, and was not recorded. That may be why its CPU varies so much.

## Not timed again

Kvrocks, which was slower than Valkey at both mixes in 0.6's runs; the baseline; `mixed`, `wide`, the long `SET`, `cold`, the rewrites beside RocksDB and the simulated figures; and [all that 0.6 left out](timing-0.6.md#not-timed-again).
