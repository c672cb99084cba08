# The pool that `status` advises was late under a short retention

## How it showed

`make bench BENCH=metrics-steady-0.15` was 18.7 s late on the advised pool, where 12.5 s is allowed. After the fix for 6.9 it was 67 s late in one run, and 900 s in another, with writes stalled for 50 s.

## The cause

The advice was right, and the engine misused the pool in two ways.

1. A job holds its inputs, so neither they nor the runs above them could leave when they expired. Under the cap, a job on the tenant's one slice took minutes, for keys that lived 22 s. Its files grew to eight times the
   live data, every later job was larger, and the pool never caught up.
2. The fix for 6.9 took short-lived slices to vanish before their deadlines, and did not spread them. When each series gets new points they live on, and all that were cut together came due together.

## The fix

A job ends with no output once all of its inputs have expired, if nothing lies below them. That is what the worker would have answered, so a rewrite counts as done. No rewrite is then later than its keys live. If the
cap leaves a job no chance, it is not offered at all. A short-lived load spreads over the part of the interval after its keys expire.

One run of the benchmark, with jobs that end so but are still offered, was 1.9 s late, and its slowest batch of writes took 0.2 s.

## The test

`ShortRetention.*` runs the benchmark's tenant on simulated hosts, and was 211 s late. `SplitOff.AShortLivedLoadIsSpread...` covers the second cause.

## Cost

Under a cap that is too low to cut it, such a slice always waits to be split, so its files are 1.8 times the live data and not 1.5. A rewrite that ended so is recorded with no bytes.

## Wrong guesses

A floor on the advice, so that one worker does the largest slice in time, was dropped on paper. Slices are cut to suit the cap, so each new advice would be half of the last. Ending jobs alone kept the pool full of
splits that were thrown away, which `status` then counted as load.

## Still open

With a retention of 0.4, slices are cut to the advised cap, which costs half a rewrite on a pool that has a fifth to spare. Rewrites were 16 and 15 s late in those two intervals, and 7 to 9 s afterwards.
A quarter of that tenant, whose slices can't be cut under 1 MiB, was 31 to 60 s late.
`ShortRetention.Bug7_12IsOpen...` expects that failure.
