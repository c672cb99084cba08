# 31.130, 31.131 and 31.132: Who has left etcd was a setting of the new member

**Found by** a test of [the new start rule](../etcd-terms-and-lists.md) by a model that had not written it. That rule caused all three, and no release had them.

`etcd replace` wrote the old address into the new member's config, as `replaces`, and that member told it while it was empty.

| id | how it showed |
| --- | --- |
| 31.130 | The mended machine later took another member, at the same address. An emptied successor then gave that live member up, and with one old folder an acknowledged write was lost. |
| 31.131 | A member that was down during the replacement waited for the old machine for ever, since the successor had data by then and no longer told. |
| 31.132 | Version 0.6 refused the config, so that member could not go back. |

**Fix.** The command writes the addresses to `etcd-left`, beside every member's config, and takes out one that is used again. A member goes by its own file, and never gives up an address that its config has.
It believes an empty member's list, as it must if its own files are old, unless its config gives that address to a third member.

**What stays.** A member whose files are from between the two replacements of 31.130 still takes that address for left. Copying the files is step 2 of the runbook.

**Tests.** `EtcdLeft.AMemberGivesUpNoAddressThatAnotherHasTakenSince`, and `test_every_member_is_told_which_machines_were_left_and_gets_no_new_setting`. The rule's model now copies the list with the config.
