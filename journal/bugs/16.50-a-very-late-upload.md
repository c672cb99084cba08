# 16.50: an upload that arrived very late undid an erasure

[Notices](../checks-of-the-archive.md) held a claim of erasure for two minutes after a put that got no answer. A store that carried the put out later still brought the data back, after a receipt had said "every copy".
With the delay at ten minutes, all three `LateUpload` tests failed. The simulation missed it because its late requests take a minute at most.

| option | verdict |
| --- | --- |
| List again later, erase what has come, and count it as late | The receipt has been false meanwhile. A dropped database's folder would have to be listed for ever. |
| Wait for 15 minutes, after which S3 refuses a signature | That bounds the way to the store, and not what happens inside it. A folder has no such rule. |
| **Reserve the name, and then put the data on condition that the reservation is still there** | Chosen. No time comes into it. |

The order is: reserve, check that the data has not been claimed erased, fill. For a part, the check is that this host still has the file. For the log, it is that the primary can still commit.
So a listing that misses the reservation came before that check, and one that sees it either counts its floor or deletes it, which stops the put for ever.

In S3 a reservation is 16 random bytes, put with `If-None-Match: *`, and the data goes with `If-Match`. A reservation that itself arrives late has other bytes than the one that was answered, so it revives nothing.
For that, libcurl is kept from sending it twice. In a folder it is the draft file, which can't be opened or renamed once it has gone.

It costs one more request for each object, where notices cost two for each snapshot. `db purge --archive` no longer waits up to three minutes after a failover.
A server that ignores the conditions would let a late reservation overwrite data, so `archive set` tries them, and refuses such a server. SeaweedFS 4.18 passes. Amazon's documents promise the same, but it was not tried there.

The simulation used to count every put on its way as stored. It now leaves out those whose reservation has gone, and searches the bucket again at each later claim.
