# 9.101: a key expired early if its write had been kept waiting

Found by a tester of clients.

**How it showed.** Beside a long read that was being run again, `SET lock me NX PX 1000` was answered after 1.6 s, and no read ever saw the key.

**The cause.** A transaction fixes its time as it begins, and works out expiries from that. It may then wait for the writers' turn, a quota or a blocked client, or be slow itself.
Readers pass it meanwhile, so it takes effect only when it is logged. The simulation missed it because work takes no time there, and its waits are shorter than the 0.2 s that are allowed.

**The fix.** If over 25 ms have passed when a transaction is logged, each expiry that counts from its start is put off by as much, in the encoded writes. One that was quick, and has only waited
for its turn, is run again instead. That also renews what it made of `TIME`, and the times in streams.

**What lost.** Always running it again: the second run of a slow transaction is as slow. Holding readers off meanwhile, as Redis does, would double the cost of every slow write in a family that has a TTL,
and take some past the 4 s that a request may last.

**An expiry that is told.** One that the same slow transaction reads back, by `EXPIRETIME`, can't be put off: a script may have stored it. At first that key was left to expire early. Now such a transaction is run again, and readers
wait for it as well as writers. Nobody then finds the key absent after its life has begun, so the transaction takes effect at the start of that run. This is what Redis does: there too, a script that sets `PX 1000` and
then works for 500 ms leaves 500. Guessing how long the second run will take, and starting the life that much later, lost because it is only as right as the guess.

**What was left.** Expiries were matched by value, so that they follow a `RENAME`. An older one of the very same millisecond that the transaction stores again was therefore put off too: that became [12.3](12.3-an-expiry-that-moved.md).

**The tests.** `LateWrites`, in `tests/host/late_writes_test.cc`.

**The cost.** A reading of the clock for each transaction, and one more run of some that have waited. One that takes over 25 ms, and sets an expiry and reads it back, runs twice, and its database's reads wait for the second run.
If it takes over 2 s, two runs would pass the 4 s that a request may last, so it is [refused once](10.5-too-slow-to-run-twice.md).
With 30 clients looping on such a script of 50 ms, three readers did 74 `GET`s in 4 s, where they had done 590 (one run each).
