# 23.60: A member of etcd votes on an old folder

**Found by** a test of old disks by a model that had not written the code.

**Open,** and in 0.4 too. An old folder and a member that was away elect a leader that lacks committed changes. Hosts that stay up notice, and answer rightly. Hosts that restart answer `TRYAGAIN`, or `WRONGPASS` for a later database.

No fix was tried. To the member this looks like a plain restart, and waiting for every member would keep two of three from restarting. A rollback across a failover, which might lose writes, was not tried.

**Test.** `test_a_member_on_an_old_folder_does_not_elect_one_that_is_behind` is expected to fail.
