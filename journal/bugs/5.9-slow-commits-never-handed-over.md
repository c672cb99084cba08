# 5.9: a busy database with slow commits was never handed over

**How it showed.** With syncs of 0.3 s on every host, `db move` did not end, and a SIGTERM failed every writer.

**Cause.** A handover waited 150 ms for the writes in flight, and longer only on a host that was slower than its peers.

**Fix.** It waits up to 2 s on any host, also to add a family, and gives up at once if a backup leaves. A host that is stopping allows for the time that its commits take.

**Tests.** `SlowCommits.*` in `tests/host`.

**Cost.** Reads are held for as long as those writes take, up to 2 s. No wrong guesses.
