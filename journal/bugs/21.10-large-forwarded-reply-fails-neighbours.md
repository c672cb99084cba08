# 20.35 and 21.10: one large frame held up a narrow link

| id | found by | how it showed, at 100 Mbit/s |
| --- | --- | --- |
| 20.35 | a reading of the code against the promises | A forwarded `SET` of 16 MiB got `outcome unknown` every time. |
| 21.10 | a test of replication, by a model that had not written it | A forwarded `MGET` of 58 MiB got `TRYAGAIN`, and a neighbour's `SET` took 4 s and got `outcome unknown`. |

**Cause.** A batch or a reply was one frame on the link that also has the heartbeats, entries and acknowledgements of every database. The link fell silent behind it, or the write's fence closed.
And the forwarder gave up after 5 s on a reply that was still coming.

**Fix.** From format 5 a channel sends such frames in pieces of 64 KiB (`rpc/pieces.h`), which the receiver acknowledges. The number under way grows while they arrive promptly, and shrinks when they queue.
A smaller frame passes a larger one. Each piece of a reply renews its caller's patience.

| rejected | why |
| --- | --- |
| pieces that are paced by the socket's own backlog | The kernel and the network take megabytes at once, and nothing can pass those. |
| a fixed window | 256 KiB would carry 3 MB/s over a round trip of 80 ms. |
| a second connection | A write's fence and its call back rest on the link's own heartbeats, and on its closing. |

**Cost.** A forwarded batch or reply of over 64 KiB is copied two or three times more. On a distant link a lone one of 16 MiB takes four to six more round trips, as the window opens.
Until `upgrade --finish`, frames still go whole. A write that can't reach its primary and the backups within a request's 4 s still fails.

**Why they were missed.** The simulated network had no rate. It now has `bytes_per_s`.

**Tests.** `NarrowForwarding` in `host_test`, and `Pieces` in `rpc_test`.
