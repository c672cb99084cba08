# 30.130 and 30.131: A member of etcd that went back kept its old term

**Found by** a test of the limits that the journal admitted, by a model that had not written the code.

**How it showed.** Of five members, one won an election, went back, and won the same term again. A third then kept other entries under the same numbers, and an acknowledged write was lost (30.130).
Or a deposed leader woke, and told such a member to apply entries that it had forgotten, so that it panicked (30.131).

**Cause.** The member started in the term that its folder had, in which it had already done things.

**Fix.** Its term is raised before etcd starts: see [the decision](../etcd-terms-and-lists.md).

**Tests.** `test_a_member_learns_the_term_of_others_that_have_yet_to_have_a_quorum` fails without the fix. The model finds both bugs in `IfAMemberKeepsItsTermWithNoQuorum` and `IfAMemberKeepsItsTermBesideAQuorum`.
`EtcdStartsInARaisedTermEvenAfterATornWrite` has etcd read the record.

**Cost.** Two syncs at a start. Neap now writes to etcd's log.
