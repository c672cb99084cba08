# 26.93 and 26.94: Members of etcd took whom to hear from their config

**Found by** a test of the rule for starting, by a model that had not written it. What was left of 26.93 was only argued.

**How it showed.** After `etcd replace`, members whose files had not been copied counted the old machine as heard, and could start without the only member that had an entry (26.93). If it was gone, they waited for it for ever (26.94).

**Cause.** The config can be older or newer than etcd's own list.

**Fix.** They go by the ids and addresses in their logs: see [the decision](../etcd-terms-and-lists.md). `--majority-lost` changes no log, so a file beside the config says which machines were left.

**Tests.** `test_members_whose_files_name_a_machine_that_was_left_wait_for_its_successor` fails without the fix. The model finds both in `AndAnOutageIfMembersMoveAndTheConfigIsTakenForTheList`.

**Cost.** One more setting, which `etcd replace` writes.
