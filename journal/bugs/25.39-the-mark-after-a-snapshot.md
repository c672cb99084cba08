# 25.39: what `redis-cli --rdb -` wrote was refused

**The cause.** A server that streams its snapshot ends it with 40 hexadecimal digits. `redis-cli` cuts them off a file, but can't cut a pipe. The reader refused anything after the checksum.

**The fix.** It accepts exactly such a mark. Redis ignores whatever follows, and Neap still does not: an append-only file begins with a snapshot, and its later writes would be lost in silence.

**The test.** `Rdb.PassesOverTheMarkThatEndsATransferAndNothingElse`.
