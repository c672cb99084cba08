# Bug 1.5: `db accept-loss` erased what it did not show

**How it showed.** It chose a host whose folder had failed, timed out, and stayed in force. When that disk was replaced, the empty replica
led and both whole copies were erased. It also said "has nothing" of unread folders, and "It is kept" of files with no log.

**Cause.** The override was a bare host name in the record, with no terms and no end. The choice and the text did not look for a failed
folder.

**Fix.** The command looks again after the prompt, gives the override only while that shows nothing worse, and withdraws it when it ends.
The survivor honours only an override that it saw being given, for 5 s, and clears any other; the command renews it. From format 3 the
record also has the logs that were shown and an end by the survivor's clock, which it checks against the votes. `DatabaseView::Unseen` says
which holders are unknown.

**Test.** `StaleSurvivorTest` in `tests/admin/proof_test.cc`.

**Cost.** Format 3 adds `loss_terms`. Before that, one gap is left: the command is killed, the survivor hears of the override much later
without restarting, and a host with a later log has returned meanwhile.

**Rejected, and why it was missed.** A message from the command to the survivor would need no state at all, but would protect nobody before
`upgrade --finish`. The simulation missed this because it wrote the override itself, and only when it knew that to be safe.
