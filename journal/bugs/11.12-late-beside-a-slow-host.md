# 11.12 to 11.14: late purges beside a slow host, and copies that were not replaced (open)

**Found by** a sweep of the simulation, 11.12 in about one seed of 4,000, and the others once.

**How it shows.** In seed 1140686 of 6a588b0, a host that kept sending slowly was given its database back, and a rewrite there was late. In 1145867, a host with a slow disk had yet to free a part of a file at the deadline.
Both intervals were of seconds.

11.13 is seed 1151185. A host took no connections and could not reach etcd, and one of its replicas had not been replaced a minute later.

11.14 is seed 1172079 of 4db20ed. A host had given up a folder whose files had vanished, and a database with two replicas still waited for it 20 s after the last fault.

**Why they are open.** None is traced further, and no fix has been tried. A seed can't be replayed on later code, so there is no test.
