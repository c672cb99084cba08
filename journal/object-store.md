# The object store

The archive needs a place outside the cluster. `io::ObjectStore` is that place: put, get, list and delete, in a folder, in S3, or
simulated. One test holds all three to one contract, with a real SeaweedFS 4.18 standing in for S3. Nothing was timed.

| question | chosen | what lost, and why |
| --- | --- | --- |
| Large files | Objects of at most 64 MiB; the caller cuts a file into several | Uploads in parts. One that is never completed keeps its parts, and no listing of objects shows them, so deleted data could outlive its deadline unseen. A completion can also fail inside a 200. Files must be cut for encryption anyway. |
| The client | libcurl's blocking calls, on up to 16 threads, with its own signing | Its multi interface on the loop would put TLS and hashing of every archived byte on the thread that serves writes. The AWS SDK is large, and by default asks a metadata address for credentials. |
| Listings | One level, whole | Pages. A folder can't give a page without reading all of itself, which makes a listing quadratic. One level keeps 300,000 databases apart from their objects. |
| Retries | None: each call is tried once | The caller knows its deadline and its pace, and the simulation must see every try. |
| A put that is cut off, in a folder | Its draft is an ordinary object that a listing shows | A hidden draft would hold tenants' bytes that nobody answers for. |

## Absence is not proof

A bucket that is missing, a proxy's 404 and an unmounted folder all look like "no such object". Only `NoSuchKey`, or a missing file under a root that
exists, is `kNotFound`. A listing counts only if it says that it is not truncated, and a page that is not S3's XML is an error.
An empty mount point still looks like an empty store, so the archive must keep an object of its own at the top.

A refused connection first looked like "not done, and never will be". It is not: libcurl sends a request again on a new connection when a reused one
dies under it, and then reports only the second failure. So every failure of the transport is `kUnknown`, and so is any 5xx but `SlowDown`.
The simulated store lets such a request arrive up to a minute later, after a delete of the same name.

Errors quote only the store's code and message. The rest of a `SignatureDoesNotMatch` can repeat the request, with its session token.
