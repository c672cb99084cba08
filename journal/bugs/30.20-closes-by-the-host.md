# 30.20: workers that their host had closed still took jobs

**Found by.** A test of clients on real processes, by a model that had not written the code.

**How it showed.** `CLIENT KILL` closed 60 workers of a busy queue, at a host that was not the primary. They then took 55 to 83 of 150 jobs that were pushed after its answer.

**Cause.** At a busy queue a worker's try stays at the primary for up to 0.1 s. Only an end that came from the client was passed on. When the host destroyed a connection, for any reason, it just forgot the request.

**Fix.** A connection that is closed by its host ends as any other does, in `Attendance::OnClosed`. That is called as the close is decided, and again by the destructor for any way round that.

**Cost.** One small message for each write in flight. A job that reaches the primary before that message can still be taken, as after a client's own close.

**Tests.** `EndedClients.WorkersThatTheirHostHasClosedTakeNoLaterJob` in `host_test`. Some stories of `AnyPause` now end with `CLIENT KILL`.
