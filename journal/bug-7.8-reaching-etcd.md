# 7.8: four ways to be kept from etcd

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After a power cut in the first `neap up`, etcd never became ready | Some members had a log and some had none, so neither kind could go on | A file marks the first start until etcd has the settings. While it is there and no host's folder has anything, `up` begins etcd again | `test_a_first_start_that_was_cut_off_in_etcds_begins_again` |
| One frozen member slowed a failover to 4 s | A call on an idle line to it waited out its whole limit | After 0.4 s the member and the next are dialled. If only the next answers within 0.4 s more, the call ends | `EtcdTest.ACallToAFrozenMemberEndsOnceAnotherAnswers` |
| A name whose first address was silent was never reached | That address took the whole 10 s | Each address but the last gets 1.5 s | `test_a_name_whose_first_address_is_silent_is_reached_at_its_second` |

**Cost.** A slow call to etcd opens two more connections, once.

**Not changed.** etcd before its fix for issue 17780 can take back its last revision if it crashes while compacting. Neap then takes it for a restored snapshot, says so, and
waits for `catalog rebuild`. From outside the two are the same, and going on after a real snapshot could bring a stale replica to power. Nothing is lost, and a later etcd has no such fault.

**Wrong guess.** A shorter limit for every call would give up large transactions on a busy etcd, again and again.
