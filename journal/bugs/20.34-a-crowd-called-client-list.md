# 20.34: a crowd that called `CLIENT LIST` froze the host

**Found by** a test of tenants' shares, by a model that had not written them.

**How it showed.** 6,000 connections each sent one `CLIENT LIST`, as RQ's workers do when they start. The loop worked for 7 to 10 s without a break, and neighbours failed over. A neighbour now waits through 0.02 s at most.

**Cause.** Listings took turns to ask the other hosts. After 3 s all that were still in line gave up together, and each described every connection, with no rest.

**Fix.** All who ask while one list is being gathered share the next. So each waits for two at most, and none gets a list that is older than its question. The shared list is charged to the tenant.
Connections are described 256 at a time, for other hosts too. Each asker then waits for memory and for its tenant's turn, and copies the list in pieces.

**Also considered.** A rest after the timeout alone would have left most of the crowd with incomplete lists, after 36 million descriptions.

**With it,** half of 20.25: `CLIENT LIST TYPE` and `CLIENT LIST ID` were refused. Each line now ends with `flags=N` or `flags=P`, and the asker's host sifts the lines, so no message has changed.
A line from version 0.4 has no flags. A list by type leaves it out, and says `incomplete=1`.

**Why it was missed.** The test had ten askers, and the floods have few connections.

**Tests.** `Connections.OfACrowdThatAllAskAreListedAFewAtATime`, `AreNotTakenFromAListThatWasBegunBeforeTheQuestion` and `AreChosenByTypeOrById`.

**Cost.** While scores of hosts are silent, a listing can take 6 s, not 3.
