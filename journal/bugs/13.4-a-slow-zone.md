# 13.4: every write waits for a zone whose disks are slow

**Found by** a test of faults on a busy fleet.

**How it showed.** The disks of three hosts of nine, which were one zone, became slow. One stepped aside, and the databases of the other two waited for good.

**Cause.** Only a tenth of the hosts could step aside, since each costs its databases a copy.

**Fix.** A zone has at most one copy of each database, so it costs none of them more than one host does. The hosts of one zone share a place, if they are under half of all.
Zones come from the directory, so nothing new is stored.

**Not chosen.** Places for a third of the hosts would let hosts in every zone go at once.

**Limit.** With up to ten hosts there is one place. A slow host elsewhere that has it keeps the zone waiting, unless the zone adds a second to a write.

**Why the simulation and the audit missed it.** They make one host slow at a time.

**Tests.** `SlowZone.AllOfItsHostsStepAside` and `Sidelines.*`.
