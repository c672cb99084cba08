# Knowing who is who

## The problem
Version 0.1 trusted three things that nothing checked: that a host's folder was its own, that one name meant one process, and that
whoever answered at an address was the node registered there. Random faults never touched them, because the simulation gave each
host one disk, one process and one address for life. Tests aimed at them lost data every time:

| mix-up | what happened |
| --- | --- |
| six hosts start on each other's folders | each read that it was no member of what it found, and erased it |
| a copy of a frozen primary starts elsewhere, takes a write and dies | the first woke, saw its own name on the new epoch, and led it too |
| a new host gets a dead one's address | it answered "I have none of that database", so a purge succeeded |
| a member of etcd returns with an empty folder | it voted under its old id, and elected a member that was behind |

## The cluster's id
| option | for | against |
| --- | --- | --- |
| random, kept in the catalog | the obvious place | Unknown while etcd is down or lost, which is when folders get moved about. And after a loss, the first new host would mint another id, and every old host would then refuse its own folder. |
| random, in the config files | always known | A running cluster has none, and upgrading must not mean copying files to 1,200 machines. |
| **a hash of the credentials' secret** | always known, and every existing cluster has one | Replacing the credentials changes it. |

The last was chosen. For its drawback the catalog lists each id that the cluster has had, and a host asks only when its label differs
from its credentials. Two clusters that share credentials can't be told apart, but they are each other's members anyway.

A folder from 0.1 has no label, so its log is the evidence: a host stores a record only while the record lists it. Where three hosts
hold all the same databases that can't tell them apart. It need not, since each then has a true replica, at worst an old one.

## One process to a name
| option | why not |
| --- | --- |
| lead only an epoch that this process's own swap won | It stops two leaders. It does not stop a frozen *backup*, which wakes sure that it is current, and wins an election without the writes that its copy acknowledged. |
| the start's number in each database's record | Every restart of a backup would change thousands of records, and format 1 has no room. |
| the start's number in the directory | Every node watches that, so a fleet's restart would send 1,200 changes to 1,500 nodes. Today a restart at the same address sends none. |
| peers remember the highest number that they have met | A write involves the primary and the copy. The third replica may never meet the copy, and would follow the first process. |
| a lease in etcd | Hosts would stop when etcd does. |
| **a key for each host, which only that host reads** | chosen |

A start writes the key before it reads any record. A replica reads the key after it learns that an epoch is its host's, and before it
leads. If the key is still its own, no later start has acknowledged anything, and any that comes will find the epoch spent. It costs
one write for each start, and one read in each election. All of a host's replicas share the read.

Two things were missed at first:
- An heir that could not reach etcd used to lead all the same. Now it can't, so the primary would have handed over, lost the
  database, won it back and handed over again. Skipping the read after a handover looked safe and isn't: a deposed primary sends the
  same message as one that hands over. So the primary first asks the heir whether it can reach etcd.
- A restarted primary serves at once if every holder has voted, since no old lease can be live. With a copy, one can. A host whose
  last start was at another address now waits out a lease.

## Addresses
The dialled name could have gone into the greeting or the certificate. A new greeting can't be sent to 0.1, and certificates are
issued to machines, not nodes. It goes as the first call, which 0.1 refuses harmlessly and which costs no round trip.

## An empty member of etcd
It can't tell a new cluster from one that it has forgotten. Asking a peer's `/members` whether anyone has ever run was the first
design. But a member that has just restarted answers from a store that it has yet to replay, and that is the very moment of the
failure. Letting a majority of empty members begin is unsafe too, if the last one returns with a log under the same ids.

So an empty member starts only if a quorum takes it in as new, or if *every* member says that it is empty. The price is that a new
cluster needs all of its members up once. Since they all talk first, they also make the new token between them, which took a step
out of the runbook, and took away `init`'s reason to rewrite etcd's files.
