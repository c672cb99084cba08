# Operators' commands and the catalog

## Surviving any death
Commands keep no state and have no job table. Each writes the outcome that it wants into one record, and
then polls until the cluster shows it. One loop does all the waiting: an attempt fails with a sentence,
the sentence is the progress line, and a sentence not seen before renews the timeout. So a long copy
never times out while it advances, and a stuck one ends by saying why.

Running `db clone` twice must finish a clone that was cut off, yet must not pass off last week's clone as
fresh. The command that sees a copy serve clears its `origin`, which tells the two apart.

`tests/admin` cuts the power of a random host, or of the operator's machine, or takes the catalog away,
at a random moment in each operation.

## Absence never means removal
At first a removed node's key was deleted, and a node that listed the directory again guessed from the
presence of the settings key whether missing nodes had been removed or lost. But `neap up` with a flag
writes that key into an empty etcd, which would have made every running host forget its peers. Now a
removed node leaves a tombstone, as a dropped database does, and nothing is ever inferred from absence.

## Rebuilding
A record that is put back has its version raised by a million, so a host that didn't answer can't hold a
later one and take the catalog for a snapshot. An override raises the epoch likewise.

I first refused a rebuild when any host reported that it had seen the catalog wound back. A test that
restored a snapshot, and then followed the advice to empty etcd, was refused again: the hosts had seen
nothing since to clear the flag. The rebuild now compares the records themselves.

## A figure that went back
A host that is away counts with the `purged_through` in its catalog record. Only a primary's backups had
theirs written, at eviction. So when a primary died, the database's figure fell back to its creation:
true, but a false alarm, and a retraction of what a customer may have been told. Writing it after every
rewrite would put the pool's traffic into etcd. Instead the controller remembers the figures that come
with its usage reports, and writes them for a host that has been away for 5 s; and `db show` and
`db purge` write the one that they print. If the controller itself is the host that dies, its databases
still fall back to their last written figure.

## A move that paused for a whole lease
With one client writing through 15 moves, the longest wait was 10 to 26 ms in 13 of them and about
800 ms in two. An heir that heard of its epoch from the catalog first would detach, and the old primary
told only attached backups that it had resigned, so the heir waited out the lease. It now tells every
member. In 40 moves the longest wait was then 5 to 34 ms, and no request failed.

## Passwords
A slow hash for each of 24,000 databases would take most of a minute even at PostgreSQL's 4,096 rounds
(about 1.5 ms each here), and again at the first logins after a power loss. A generated password has 128
random bits and needs no stretching. A chosen one is stretched once for the whole command, at the price
of a shared salt. A host stretches off its loop, and only until it has seen the right password.

## At size
One run each, with 12 hosts and one etcd on one 32-core machine that was heavily loaded by other work:

| | time |
| --- | --- |
| create 24,000 databases of 3 families, until all serve | 29 s |
| `db list --json`, `status` | 0.9 s, 0.7 s |
| create one more | 0.6 s |
| drain a host of 6,000 empty replicas | 34 s |
| rebuild the catalog | 11 s |

Creating one database reads the whole catalog in order to place it, so its time grows with the fleet.
