# 20.39: no purge was confirmed over a narrow link to etcd

**Found by** a check of what the code assumes, by a model that had not written it.

**How it showed.** With 1,000 databases and 0.5 Mbit/s, `db purge --wait` failed whatever its `--timeout`.

**Cause.** A call to etcd had 4 s in all, even while its reply was flowing. Each retry began the page again.

**Fix.** The limit is on silence. Smaller pages would only have moved the speed at which it fails.

With several members the call was still given up, since the check of its member queued behind the reply (22.172). A member that is sending anything is now not taken for frozen.

**Why it was missed.** The simulation has no gateway.

**Test.** `test_narrow_link.py`.
