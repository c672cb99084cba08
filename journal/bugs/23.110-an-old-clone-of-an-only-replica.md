# 23.110: a clone of an only replica's machine took over with old data

**Fixed in 0.6, where [no database has one replica](../two-replicas-at-least.md).** This page is about the fix in 0.5, which left the last 0.2 s of writes.

**Found by** a comparison of the manual with the promises, by a model that had written neither. [1.15](1.15-two-starts.md) had left it as a limit.

**How it showed.** A machine is cloned, the original takes more writes, and the clone boots. It served without them, and the original gave way.
So did any copy that was made while its host ran, once that had got SIGTERM.

**Cause.** A start asked only whether the last one had ended, and a clone holds "the very same folder", as after a reboot. Nothing asked whether the folder had all that had been written.

**Fix.** A host notes in etcd where the logs of its only replicas end (`host/log_ends.h`). A start that falls short waits for an operator. A reboot never does, since only what is synced is noted.
A copy that lacks any write lacks the latest, so the eight logs that were written last stand for all. The first version counted every entry, and so refused a copy that lacked only a flush.

| option | why not |
| --- | --- |
| Go by the machine's hardware: its MAC address, its UUID or its disk's serial | The UUID takes root, a container's MAC is new at each start, and many virtual disks have no serial. A plain reboot would wait |
| Wait if the address has changed | So would a new container. And a clone may have its original's address |
| Ask the original through etcd | One that is frozen or dead can't answer, and every reboot would wait for the silence |
| Write the note before each reply | See below |

**Cost,** by counting; not timed. Up to five writes to etcd a second for a host whose only replicas are written, and 100 for a fleet. No request waits for them. Every host looks over its replicas once a second, or five times if it has had an only replica.
A start reads one more key, and with a note it opens its folders before it enlists. An only replica whose disk has gone back now holds up its whole host, where it used to serve old data.

## What stayed

The original is cloned, acknowledges a write, and dies before its next note. The clone and etcd then hold exactly what they would if the machine had lost power when it was cloned, and a reboot must serve by itself.
So only a write to etcd before each reply could tell them apart. That makes etcd a second replica of every log's end: a whole fleet's commits would pass through one log, and stay in its history for five minutes.
Databases with three replicas need that etcd to fail over, and `--replicas 2` already buys a second witness.

**Why it was missed.** The simulation and the tests cloned a machine only once it was frozen or cut off, so no clone lacked anything.

**Tests.** `AnOldClone`, in `tests/host/twin_lease_test.cc`. `OrIfTheOriginalDiedRightAfterThatWrite` was expected to fail with one replica, and passes with two.
