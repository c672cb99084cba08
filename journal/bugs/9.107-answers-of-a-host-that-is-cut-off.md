# 9.107: a host that was cut off named a stale primary, and told blocked clients that nothing came

Found by a tester of clients.

**How it showed.** A primary lost the other nodes, but not its clients. The database failed over in 1.2 s, yet redis-py made no write for 30 s, since that host was its first sentinel and kept naming itself.
A `BLPOP` there returned a null, although a job had lain in the list for 14 s.

**The cause.** Both answers came from what the host last knew, with no check that it still held. The simulation's clients use neither `SENTINEL` nor the meaning of a null.

**The fix.** Before it names a primary, a host runs an empty read there. If that takes over 1.5 s it answers with an error, or in `SENTINEL MASTERS` with `s_down`, since redis-py does not go on to the next sentinel after an error.
A blocked client gets a null only after a look that found nothing, and otherwise `TRYAGAIN`.

**The tests.** `CutOffHost`, in `tests/host/cut_off_host_test.cc`.

**The cost.** Up to two round trips for such a `SENTINEL` command. While a database has no primary, a client is told so by the sentinels, where it used to be sent to the last one.
