# 12.13: `CLIENT LIST` showed only the connection that asked

**How it showed.** Bull, which finds its workers by their names in that list, reported none.

**Fix.** The host asks every other host for the database's connections, by its id. If one does not answer, or can't be asked since it may be of 0.3,
the list ends with a line that says `incomplete=1`.

The first fix gave `TRYAGAIN` for a silent host. RQ's workers call it as they start, and give up on an error, so one dead machine among 1,200 kept every tenant's new workers from starting.

| option | why not |
| --- | --- |
| Leave out a silent host | One that is paused or cut off still has its connections. |
| Take a refusal as proof that a host is not running | Version 0.4 did, if it came from the `client` address too. A test with a firewall, by a model that had not written this, showed that it hid a running host's connections. A reset from a firewall can't be told from the kernel's. |
| Ask the catalog whether it is alive | It knows only that the host is silent. |
| Hosts register with the primary, so that only they need answer | A login would wait for the primary, and a new primary would know nothing for a while. It is the cure if the cost below hurts. |

**Tests.** `Connections.*`. The simulated firewall closes only the port for peers, which is why they had missed the second case. To other hosts a killed one looks the same as that case, so a test kills one.

**Cost.** One call to each host of the cluster, and so a handshake with most of them. That was not measured in a large one. The list also says `incomplete=1` while a host is merely stopped, until that is started or removed.
