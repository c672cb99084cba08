# 7.8: five ways to be kept from etcd

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After a power cut in the first `neap up`, etcd never became ready | Some members had a log and some had none, so neither kind could go on | A file marks the first start until etcd has the settings. While it is there and no host's folder has anything, `up` begins etcd again | `test_a_first_start_that_was_cut_off_in_etcds_begins_again` |
| One frozen member slowed a failover to 4 s | A call on an idle line to it waited out its whole limit | After 0.4 s the member and the next are dialled. If only the next answers within 0.4 s more, the call ends | `EtcdTest.ACallToAFrozenMemberEndsOnceAnotherAnswers` |
| A name whose first address was silent was never reached | That address took the whole 10 s | Each address but the last gets 1.5 s | `test_a_name_whose_first_address_is_silent_is_reached_at_its_second` |
| With one member frozen, `db create` took 13 to 17 s | The hosts' watches were on it, and moved only after 15 s of silence | A host that a command asks about a database or the directory checks its watches' member, if that has been quiet for a second. It now takes 2 to 4.4 s | `EtcdTest.AWatchThatIsCheckedLeavesAFrozenMember` |
| etcd crashed while it compacted, and the catalog froze until a rebuild | Compaction erases a revision that only deleted. If that was the latest, etcd before 3.4.32 and 3.5.14 can restart at an earlier one ([issue 17780](https://github.com/etcd-io/etcd/issues/17780)), which looks like a restored snapshot | Such a change also puts `neap/anchor`. The latest put of a key outlasts any compaction | `EtcdTest.ACrashWhileADeleteIsCompactedTakesBackNoRevision`, which makes etcd 3.4.23 do it |

**Cost.** A slow call to etcd opens two more connections, once. A watch that has been checked keeps one more.

**Rejected.** Checking every watch every second. When etcd is merely busy, each slow check dials it twice, and a whole fleet would do that at once.

**Wrong guess.** A shorter limit for every call would give up large transactions on a busy etcd, again and again.
