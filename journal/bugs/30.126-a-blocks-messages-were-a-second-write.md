# 30.126 and 30.24: a block's messages were a second write

**Found by** tests of clients and of the manual's admitted limits, and an audit of the promises, by models that had not written the product.

**How it showed.** A block outside the first partition committed, its client's host died, and a subscriber that stayed open never heard its message (30.126). With no fault, 5 to 8% of one key's messages came after those of later commits (30.24). And if the first partition refused a message, the whole batch got `outcome unknown`, even a plain `LPOP` beside the block, whose job then reached nobody.

**The cause.** The messages came back in the reply, and each client's host published them by a write of its own.

**The fix.** A message is stored with its block, in an outbox in the hidden family. The partition's primary passes the outbox on in order, and the first partition accepts each message once. If one expires unsent, the subscribers are closed. The client's host only waits for that, and answers after 3 s regardless. See [the design](../what-a-partition-hands-on.md), which has the costs too.

**What is left.** The outbox is from format 7, so the old relay runs until `upgrade --finish`.

**The tests.** `PartitionMessagesTest.*`, `PartitionMessagesInACrashTest.*`, and `Pipeliners::CountAndListen` in the simulation. Its only publisher had been one client, who stopped at the first doubt.
