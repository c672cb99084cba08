# Placement and the controller

## The problem
Replicas must be even by count and by bytes, on a fleet whose sizes are heavy-tailed, while each host
shares databases with few others, since heartbeats and log traffic are batched for each pair of hosts.

## One cost for count and bytes
A single weight for each database (one, plus its size over the mean) would let a host with a few giants
balance against one with hundreds of small tenants. So the cost is the sum over hosts of replicas
squared and of bytes squared, with bytes in units of the mean database. A replica goes where it adds
least, which sends a large database where bytes are few and a small one where replicas are. A move must
lower the sum by a margin, so balancing ends, and ordinary growth doesn't restart it.

## Bounding peers
Fixed rings or copysets bound peers by construction, but have to be recut when hosts or zones change. I
used a preference instead: a host with 16 peers gets new databases only with those peers, and balancing
may go to 24, or an added host could never be anyone's peer. Measured on the placement code alone, with
1,200 hosts in 3 zones, 24,000 databases and log-normal sizes (sigma 1.5, one seed). Figures are the
least and most that a host has, over the mean.

| | most peers | replicas | bytes | replicas copied |
| --- | --- | --- | --- | --- |
| no bound, as created | 118 | 0.98 to 1.02 | 0.39 to 3.06 | |
| no bound, balanced | 123 | 0.97 to 1.03 | 0.94 to 1.96 | 9,630 |
| bounded, as created | 17 | 0.98 to 1.05 | 0.38 to 3.50 | |
| bounded, balanced | 24 | 0.85 to 1.10 | 0.77 to 2.02 | 9,151 |
| the same, then 120 hosts added: no bound | 110 | 0.95 to 1.05 | 0.92 to 2.15 | 7,430 |
| the same, bounded | 24 | 0.88 to 1.10 | 0.77 to 2.20 | 11,418 |

The bound cuts peers fivefold. It costs evenness, and half as much copying again when hosts are added,
because load must spread through chains of peers. The most bytes stay near 2 either way; I take that to
be hosts with one giant, since with 240,000 databases the range is 0.91 to 1.11.

My first version let a host gain two peers in one move, and a test found one with 25.

## An idle controller
A round of balancing that finds nothing took 1.96 s of CPU at 24,000 databases, because it looked for
each replica's best host and only then asked whether the move paid. Starting the search from the present
host, with the margin already taken off, lets one comparison reject nearly every other: 0.31 s, and 2.7 s
at 240,000. A round runs every ten minutes, in slices, and when a host comes or goes.

## Election without writes
An etcd lease would need a keepalive for ever, and isn't a fence anyway. Every decision here is one
compare-and-swap of one record, so two controllers at once are harmless, and the election can be loose:
the catalog holds a name, the n-th host in line pings that host every n seconds, and whoever finds it
silent swaps in their own. A host that reaches etcd but no other host would take the office back for
ever, and reset the clock on its own replacement, so a candidate must first reach half of a small sample.

## Not replacing after a power loss
A database whose writes are blocked gets a new replica after 5 s. While a fleet restarts, most databases
look like that, and moving them would only send their replicas away as they return. The controller can't
tell by timing alone, since it has just started too. So each host reports which of its replicas stayed up,
and only those count as a source.

## Placing one database without listing them all
Creating one database among 24,000 took 0.6 s: the command listed the catalog to see whether the name was free, and to add up each
host's load. Asking the controller, which has that map, was not built. A new cluster has no controller for its first second, and a
large one has none while the next reads the catalog. So each host keeps count of its replicas, bytes and peers as its records change,
and the command asks them all. It now takes 0.05 s among 2,400 and among 24,000. A host of the first release is asked for its replicas instead.

The listing had also found frozen databases, but only on hosts that answered. A rebuild now reserves their names in the catalog. That
leaves one of which no host that answered knew, so it reserves every name if enough hosts were silent to hide one. Refusing all names
whenever any host was silent would have been simpler, but among 1,200 hosts one usually is.
