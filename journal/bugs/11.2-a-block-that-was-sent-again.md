# 11.2: a block that was sent again after `TRYAGAIN` had lost its `WATCH`

**Found by** a tester of clients.

**How it showed.** Under `--max-ops`, clients did as the manual says, and sent a refused `MULTI ... EXEC` again. 28 increments were confirmed, and the counter read 11.

**Cause.** Any `EXEC` ends the watches, as in Redis. But Redis never tells a client to send one again. The simulation's clients start again from `WATCH`.

**Fix.** A connection keeps the watches of a block whose `EXEC` got an error, with a digest of the block. They guard its next block if that is the same one. A new `WATCH`, `UNWATCH` or `DISCARD` ends them.

A tester of the fix found that the digest was at first of the steps that the host had made, where `SCAN` and `INFO` put something new each time. It is now of the client's own words.
A try that is refused as it is queued no longer ends the watches either.

| rejected | why |
| --- | --- |
| answering null | It says that a watched key changed, which is false, and hides an outage. |
| answering `EXECABORT` | Programs that start again from `WATCH` after `TRYAGAIN` would now fail. |
| keeping the watches for any next block | A pool would hand the connection to code that watched nothing, and its `EXEC` would get a null. |

**Tests.** `AfterAFailedExec`, in `tests/host/right_answers_test.cc`.

**Cost.** `EXEC` copies the watched keys, where it moved them. Not measured.
