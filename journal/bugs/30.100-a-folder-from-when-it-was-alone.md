# 30.100 and 30.101: A folder from when etcd had one member elected itself

**Found by** a test of old folders by a model that had not written the code.

**How it showed.** etcd grew from one member to three, and the first went back to before that. While the others were paused it served the old catalog. A deposed primary served again, and an acknowledged write was lost (30.100).
Or hosts saw the revision fall, and changed nothing until `catalog rebuild` (30.101).

**Cause.** etcd takes its members from its own log. The rule for starting looked only at where that log ends.

**Fix.** The folder's list is read, and must be the quorum's. Hosts also refuse a record whose epoch has fallen. [The decision](../etcd-terms-and-lists.md) has both.

**Tests.** `test_a_member_that_goes_back_to_when_it_was_alone_joins_as_a_new_one` and `FallenEpoch.*` fail without the fix. The model finds the loss in `IfAFoldersListIsNotCompared`.

**Cost.** A member that has missed a change of members joins as a new one. Members that stop in the middle of an admission can wait for each other, which is 31.90.
