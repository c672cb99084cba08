# Scattered writes held rewrites back beside an idle pool

## How it showed

A tenant with an interval of 8 s wrote all over 400 slices. Its purge fell 26 to 43 s behind, where 13.4 s is promised, with no refusal.

## The cause

The record showed exactly 64 rewrites every 6 s. A rewrite needs two rounds of the database's one editor, and only 64 could wait for them. Each round also takes in the top, which writes
over a hundred files, and the disk took those one at a time however late the rewrites were.

## The fix

While rewrites are behind, and the last one waited longer for the editor than for the pool, up to 1,024 share a round. A job that is behind also lifts the limit on its replicas' disks for 3 s.

That left a collapse, with *fewer* writes. A round readied 500 rewrites at one moment, the worker took about ten, and the rest waited for another round, which wrote their runs again. There were six refusals
for each rewrite, beside a pool that was mostly idle. In such a rush a refused rewrite now keeps its inputs and asks again, for up to half of the allowed lateness, and 7 s at most.

Worst lateness on simulated hosts, with 400 slices and an interval of 8 s, seed 1. The bound is 5.4 s.

| 30 keys are written after each | 50 ms | 0.5 s | 2 s |
| --- | --- | --- | --- |
| disks that take 4 to 8 ms: before, now | 2.7, 3.2 | 14.7, 2.0 | 0.4, 0.4 |
| 8 to 16 ms | 15.2, 16.2 | 4.8, 6.2 | 19.1, 6.0 |
| 12 to 24 ms | 33.4, 27.5 | 23.9, 21.9 | 8.7, 13.3 |

## Still open

On the slower disks a round of the editor takes seconds, and the bound is passed. `Crowded.Bug6_12IsOpen...` expects that. Slowing the writer does not cure it: the last column is a writer at a
fortieth of its rate, and only one that is stopped was on time. Never sparing the disks for tenants changed nothing. Nor did a retry that skips the new run but still waits for a round.

## The test

`Crowded.WritesAllOverManySlicesMakeNoRewriteLate` and `NorDoFewerOfThem`.

## Cost

Tenants feel it while rewrites are behind. These are medians and ranges of three runs of that load, with the versions in turn, on one 32-core machine with a load average of about 130. A second tenant sets one key every 5 ms.

| | version 0.2 | now |
| --- | --- | --- |
| the most that the purge was behind | 26.1 s (25.7 to 29.8) | 11.8 s (11.5 to 12.5) |
| the second tenant's p50 | 6.3 ms (5.5 to 7.1) | 11.2 ms (9.9 to 11.2) |
| its p99 | 27 ms (25 to 32) | 64 ms (62 to 75) |
