# 22.41 and 22.133: new data that passed for a worker's, or for a removal

| id | found by | how it showed | cause | fix |
| --- | --- | --- | --- | --- |
| 22.41 | a test of limits, by a model that had not written them | At a quota of 1 MiB, each `BLPOP` of one byte made room for 110 KB. The database grew to 100 MB. | A pop was measured by its reply, which has the list's name. | The longest argument is left out. |
| 22.41 | the same | A block with an `SREM`, and `LMOVE`s to new lists with long names, was always taken. It grew to 167 MB. | A transaction that left fewer members was a removal, whatever it grew by. | Not if it makes a new key. It then draws on the allowance. |
| 22.133 | a test of the fix for [14.1](14.1-workers-at-the-quota.md) | A script stored new data if it also did a `ZADD` and a `ZREM`, and so used up the workers' allowance. | Any removal from a list or a sorted set counted as taking a job. | Not if the transaction also adds to that key. |

**Cost.** A checksum of the key for each push, pop and `ZADD`.

**What is left.** A script that moves an entry from one queue to another and stores a note is just what BullMQ's workers run. A tenant can use up its own allowance with that, and no more.

**Why they were missed.** The tests of the quota had short names, and no producer that removed anything.

**Tests.** `WorkersAtTheQuota.AreNotThoseWhoPutBackWhatTheyTake`, `MakeNoRoomByTheNameOfAList` and `MakeNoKeysWithoutEndBesideRemovals` in `host_test`.
