# 11.12: a purge can be late beside a host that stays slow (open)

**Found by** a sweep of the simulation, in about one seed of 3,500.

**How it shows.** In seed 1140686 of 6a588b0, a host that kept sending slowly was given its database back, and a rewrite there was late. In 1145867, a host with a slow disk had yet to free a part of a file at the deadline.
Both intervals were of seconds.

**Why it is open.** Neither is traced further, and no fix has been tried. A seed can't be replayed on later code, so there is no test.
