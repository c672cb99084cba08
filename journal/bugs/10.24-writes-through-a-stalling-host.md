# 10.24: writes through a host whose network stalls often had an unknown outcome

**Found by** a sweep of the simulation: seed 1011443 of f2f3da3.

**How it showed.** Three in a hundred of one host's sends were held up for as much as 1.5 s. Six writes in a row that it forwarded to one database got `ERR outcome unknown`, over 15 s. The other hosts served that database throughout, and no answer was wrong.

**Cause.** Writes are forwarded over the link, which both ends closed after a second of silence. That host's links closed about every 2 s, and each took with it the writes and replies that were only late.

**Fix.** A silent link now winds down (`rpc::Channel::WindDown`). To replication it is closed at both ends, as before. But the connection stays for 3 s, and still carries the forwarded writes that are in flight, and their replies.
One that arrives late fails its fence and is sent again. The forwarder stops waiting as soon as it hears of a new primary, so a frozen one holds clients up for hardly longer than it did.
A member that is only being tried, in case it has become the primary, is first sent a read. No election would end the wait for that one.

**Tests.** `SlowHostTest.AWriteThroughOneWhoseSendingStallsIsOnlyLate` and the three after it, of which the second has the seed's fault; `RpcTest.OnlyLastingCallsGoOnWhileAChannelWindsDown`.
The seed itself can't be replayed on later code.

That fix caused [11.8 and 11.9](11.8-writes-that-outlasted-a-link.md).

**Cost.** A new message, so format 3. In a failover the write that was in flight is answered up to 50 ms later. If a silent primary is not replaced, as with etcd down, that write's client waits 4 s and not one.

**What is left.** A stall of over 4 s, or one that costs the primary its place, still leaves the outcome unknown. Before format 3 links close as they did, and `AWriteThroughOneWhoseSendingStallsShouldOnlyBeLateInFormat2` is expected to fail.
Earlier releases hang up on a silent link themselves, and on the message that tells them not to.

| rejected | why |
| --- | --- |
| a longer silence | It would keep clients waiting on a frozen primary past the 1.5 s that a failover may take. |
| asking the primary afterwards what became of the write | It would have to keep every reply for a while, and to prove that it had not restarted. A mistake there applies a write twice. |
