# 12.13: `CLIENT LIST` showed only the connection that asked

**How it showed.** Bull, which finds its workers by their names in that list, reported none.

**Fix.** The host asks every other host for the database's connections, by its id, and a tenant's listings take turns. If one does not answer, or can't be asked since it may be of 0.3,
the list ends with a line that says `incomplete=1`. A host whose machine refuses connections at its `client` address is not running, and has none.

The first fix gave `TRYAGAIN` for a silent host. RQ's workers call it as they start, and give up on an error, so one dead machine among 1,200 kept every tenant's new workers from starting.

| option | why not |
| --- | --- |
| Leave out a silent host | One that is paused or cut off still has its connections. |
| Take a refusal at the `peer` address as proof | A firewall may close that port alone. |
| Hosts register with the primary, so that only they need answer | A login would wait for the primary, and a new primary would know nothing for a while. It is the cure if the cost below hurts. |

**Tests.** `Connections.*`.

**Cost.** One call to each host of the cluster, and so a handshake with most of them. That was not measured in a large one. A firewall that rejects all of a host's ports to other hosts hides its connections.
