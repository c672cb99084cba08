# Who is busy, and what each has used

One tenant of 300 ran 142,000 commands a second, and nothing named it. Nor could a tenant be billed.

## Counting

A request is counted on the host that its client is connected to, in the tenant's share of that host. Counting on the primary would count a batch twice when it is
sent again after a failover, and would miss what a host answers by itself. The price is one addition for each command, one for each read and write of a socket, and a
histogram's bucket for each batch. A desk sums by database, and sends that with its reports.

That should be a few nanoseconds of about 1,200. A busy machine could not show it: the primary's processor time for a pipelined `GET` was 1,470, 1,380 and 1,160 ns
without the counts, and 1,590, 1,070 and 1,140 ns with them and some unrelated fixes.

`neap top` has each host look at those totals twice, a second apart, so it costs nothing while nobody asks.

## Keeping usage

| option | verdict |
| --- | --- |
| A key in etcd for each database | 300,000 databases would write 5,000 times a second. |
| A key in etcd for each host | Few writes, but at about 50 bytes a row they add 15 MB of history a minute. |
| In each database's own log | It would follow failovers for free. But it wakes every idle database, and a drop would erase the bill. |
| A log of increments on each host | Copies of a log must agree on which increments they have. |
| **A running total for each process and day, on three hosts** | Chosen. Of two copies the later wins, so no retry or repair can count twice. |

Only the chosen one was built; the figures above are arithmetic. Sheets by the hour would make a month's bill for 300,000 databases read about 10 GB, against 450 MB by the day.

Storage is sampled by the primary, and counts only between two samples in one epoch. A host that has been paused may still take itself for the primary, so a longer
stretch than the usual 20 s is dropped. Every doubt thus favours the tenant.

A host with a wrong clock puts its counts in the wrong day.

## Keeping the copies

The first scheme chose three hosts by name, and mended every 2 minutes. [That lost bills](bugs/30.151-a-bill-that-is-lost.md) in a swap of hosts, a lost zone and a round of new disks, and nothing could tell.

| option | verdict |
| --- | --- |
| Keep the sheets in a hidden database, so that placing, drains and repair come free | Not built. Every list, quota, purge, archive and rebuild would have to leave it out, and `usage` would need a serving primary, where it now needs no catalog. |
| Have the drain's command copy the sheets | Not built. It would dial every host, and wait 10 s for each that is silent. |
| **One comparison between hosts, which sends and fetches, and which a drain runs and waits for** | Chosen. |

To tell a lost sheet from one that never was, something else must list it.

| option | verdict |
| --- | --- |
| Each sheet names the one before | It misses the newest, and a host whose sheets are all gone. |
| A key in etcd for each sheet | 480,000 keys with 1,200 hosts, which etcd reads at every start. |
| **A key for each author** | Chosen: 1,200 keys of at most some 10 KB, each written about once an hour. |

A sheet is listed only once another host has it on disk. Otherwise a crash in its first moments, which may lose counts, would fail that day's bill for good. The figures are arithmetic.
