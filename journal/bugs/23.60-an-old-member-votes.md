# 23.60: A member of etcd voted on an old folder

**Found by** a test of old disks by a model that had not written the code. It was in 0.4 too.

**How it showed.** An old folder and a member that was away elected a leader that lacked committed changes. Hosts that restarted answered `TRYAGAIN`, or `WRONGPASS` for a later database.
If the lost change was a failover, the old primary recruited a fresh host and served its old values, and the newer replicas gave up acknowledged writes.
A member that went back while its leader stayed panicked at every start.

**Wrong guess.** At first this was taken to cost only changes of the catalog, and to have no cure, since to the member it looks like a plain restart.

**Fix.** A member with data waits until the others show that it is safe to start. [The decision](../etcd-old-folders.md) has the rule, its cost, and 26.93 to 26.95, which were found in it.
An only member has nobody to ask. So `init` takes one only for a cluster on one machine, `doctor` names any other, and `init` now adds members.

A lone member that adds a second has no quorum until that one starts. The join used to read the members from a quorum, so it would have hung there.
It now takes the lone member's word, if all others are heard to be empty.

**Why it was missed.** The simulation has no members of etcd, and the tests emptied folders but never put one back.

**Tests.** `test_a_member_on_an_old_folder_does_not_elect_one_that_is_behind`, `test_four_of_five_start_though_one_is_old_and_two_are_behind`,
`test_a_member_that_goes_back_beside_its_leader_does_not_stay_down` and `test_init_adds_members` fail without the fix.
