# 3.10: a transaction within every limit froze the host

**How it showed.** A `MULTI` of 2.6 million tiny keys held the loop for a second. One of a million, with a `RANGE` after them, held it for three.

**Cause.** Writes are limited by their bytes. All of a transaction's were indexed in one turn, when it read them, when they were logged and when a
new primary replayed them, and were sorted in one turn for its own scan.

**Fix.** Each of those goes in steps. An entry of over 16,384 writes is logged at once, and added to the memtable over many turns. Meanwhile the
memtables are *behind*: transactions, flushes and rewrites wait to begin, and desks leave reads to the loop. A transaction that was under way is run again,
whatever it found. A limit on the number of writes would be far simpler, but `COPY` of a set with a million members is real use.

After a failed flush, the writes that came during it are indexed again in the older memtable. That goes in steps too, and nothing waits: the newer memtable shadows all that is copied.

**Test.** `tests/engine/many_writes_test.cc`, and `test_a_transaction_of_very_many_keys_holds_nobody_up`. The simulation can't see a held loop,
and its transactions are small. So it was run once with the limit at 2 writes: 100 seeds passed, in which 673 transactions were run again for this.

**Cost.** Not measured. A batch of over 32 KiB is parsed once more, to count it. After a failed flush, the keys that came during it are put in order, whether or not a scan needs that.
