# 21.61: a rebuild put back overruled hosts that had only been cut off

**Found by** a test of [20.12](20.12-a-rebuild-undid-an-accepted-loss.md)'s fix on real processes, by a model that had not written it.

A primary and its backup were cut off, and overruled. Then etcd was lost, every other host fell silent, and the two came back still running. A plain rebuild put their record back.

**Cause.** A running primary was taken to show that no override was given.

**Fix.** It now shows that only if at most one host is silent, since the survivor needs a second to confirm a write. Waiting always lost: one dead host would keep all of its databases from failing over.

**Cost.** With two hosts silent, more databases stay frozen until they return, or until `--accept-loss`.

**What no fix can help.** The two serve before any rebuild, too. They have heard from nobody but each other, so they can't tell this from an outage of etcd, through which they must serve.
That is the risk of `accept-loss` while the others may only be cut off.

**Test.** `OverruledHostsThatRunOn`, whose second test is expected to fail. The first tests had restarted every overruled host.
