# 9.104: clients that waited on many keys used up `--max-ops`

Found by a tester of clients. It is [bug 2.24](2.24-idle-waiters.md) by another way in.

**How it showed.** With a limit of 50, and 150 clients idle in `BRPOP` on 20 lists, every `GET` was refused.

**The cause.** A further try counts as no operation, but its work was still charged afterwards, and reading 16 keys is worth one.

**The fix.** What a host sends for a blocked client or a subscriber is charged only if it brings back over 4 KiB.

**The test.** `RightAnswers.NorDoThoseThatWaitOnManyKeys`.

**The cost.** None. The memory that waiting clients may hold still bounds that work.
