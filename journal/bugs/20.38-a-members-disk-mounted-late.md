# 20.38: a member of etcd whose disk was mounted late panicked at every start

**Found by** a test of what the code assumes of etcd, by a model that had not written it.

**How it showed.** The member started on the bare mount point, and joined under a new id. Back on its disk it panicked at each start, and `doctor` only said to start it.

**Cause.** `RunEtcd` took any folder with a log for the member's own, though that id had been removed.

**Fix.** It reads the ids at the head of the log, and asks the other members whom they list. If one leaves it out, it waits up to 5 s for a quorum's word.

| a quorum says | the member |
| --- | --- |
| nothing, or that it is listed | starts on its data. The other may only be behind, and the quorum may need this one |
| that it has been removed | sets its data aside (24.100), and joins as a new member. An id is never used again, and the quorum has all that was committed |
| that theirs is another etcd | refuses to start, and keeps its data. That is the only true catalog if every disk was mounted late |

If all start together there is nobody to ask, so etcd exits once more, and the next start knows. systemd restarts it, and `neap up` now gives a member three tries.

**Weighed.** A note of the ids beside the log would spare reading etcd's own file. But folders of earlier releases have none. A log that can't be read so is started as before.

**Cost.** A member's start takes 1.5 s longer while another is frozen or its machine is off.

**Why it was missed.** The simulation has no members of etcd, and the tests never brought a folder back.

**Tests.** `test_a_member_whose_disk_was_mounted_late_starts_again` and `test_a_member_keeps_the_data_of_another_etcd_and_says_so`.
