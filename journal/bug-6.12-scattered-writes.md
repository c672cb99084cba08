# Scattered writes held rewrites back beside an idle pool

## How it showed

A tenant with an interval of 8 s wrote all over 400 slices. Its purge fell 26 to 43 s behind, where 13.4 s is promised, with no refusal.

## The cause

The record showed exactly 64 rewrites every 6 s. A rewrite needs two rounds of the database's one editor, and only 64 could wait for them. Each round also takes in the top, which writes
over a hundred files, and the disk took those one at a time however late the rewrites were.

## The fix

While rewrites are behind, and the last one waited longer for the editor than for the pool, up to 1,024 share a round. A job that is behind also lifts the limit on its replicas' disks for 3 s.

Writers are not slowed. The cost is a file for each slice that is touched, so they would have to all but stop. A disk that can't write two files for each slice in each interval is still too slow:
one run in four passed the bound, by 2 s, with three runnable threads for each core.

## The test

`Crowded.WritesAllOverManySlicesMakeNoRewriteLate`.

## Cost

Tenants feel it while rewrites are behind. These are medians and ranges of three runs of that load, with the versions in turn, on one 32-core machine with a load average of about 130. A second tenant sets one key every 5 ms.

| | version 0.2 | now |
| --- | --- | --- |
| the most that the purge was behind | 26.1 s (25.7 to 29.8) | 11.8 s (11.5 to 12.5) |
| the second tenant's p50 | 6.3 ms (5.5 to 7.1) | 11.2 ms (9.9 to 11.2) |
| its p99 | 27 ms (25 to 32) | 64 ms (62 to 75) |
