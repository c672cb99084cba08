# 24.100: A member of etcd erased a newer catalog

**Found by** a test of old disks by a model that had not written the code.

Of five members, a majority that had gone back did not list one that joined later. By the fix of 20.38, that one took itself for removed and erased its data.

**Fix.** It keeps the data in `removed-member`, the latest copy only.

**Test.** `test_a_majority_that_has_gone_back_does_not_erase_a_later_member` fails without the fix.
