# 5.1: two empty members of etcd waited for each other for ever

**How it showed.** `test_two_of_five_members_come_back_empty` failed once in 26 runs.

**Cause.** A new member opens its peer port and asks every member for its version before it answers there. etcd 3.4 puts no limit on that call.

**Fix.** Members join one at a time. One that has been admitted waits while another has yet to start, unless that one is still waiting too and has a higher
address, or has been silent for 20 s.

**Test.** `test_empty_members_that_are_admitted_together_start_one_at_a_time`.

**Cost.** The second member joins a second or two later, or 20 s later if the first dies as it starts.

**Wrong guess.** Order by name alone has a race: the higher one may have gone ahead before the lower was admitted. A lock in etcd can't be taken under `NOSPACE`.
