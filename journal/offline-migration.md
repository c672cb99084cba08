# Migrating a stopped cluster

**The problem.** [Formats 1 and 2 no longer run](old-formats.md), but their data must open. Every process now starts at format 3, and a node
raises the catalog's format as it registers. So one new node, started by mistake beside old ones, would have upgraded the cluster under them.

## What is migrated

| option | for | against |
| --- | --- | --- |
| a tool rewrites each folder | no old reader in a host | It must run on every machine, and takes as long as the data is large. A disk that turns up later needs it again. The readers stay anyway, for backups |
| the first new node raises the format | no command | Nothing shows that the old nodes have stopped, and nobody can be asked about [old expiries](bugs/2.4-family-ttl-from-the-last-write.md) |
| **a command raises the catalog, and each host its own folders** | three kinds of write to etcd, whatever the size. A late disk takes the same path as a prompt one | a host with an old folder waits for etcd, once |

The command stores the answers about expiries, then `neap/upgraded`, and then the format. Nodes go by the last alone, so there is no state in between to
recover from. It goes straight to format 4, since every node that can start afterwards knows that, and the answers need it.

## Who has stopped

A node answers if it greets a connection. Asking it a question would not do: 0.1 and 0.2 may drop a peer that greets in format 3's words, which looks like silence.
A refused connection proves nothing either, since a host listens only after it has replayed its log. So on real machines the operator vouches for
every node. For `neap up`'s nodes the command can see that the process is gone, and that its port and folder are free.

## Telling an old catalog from a lost one

Format 1 has no key for the format, and nor has an empty catalog. But from format 2 a node stores the format before it registers, so nodes with no format are 0.1's.

The first idea was to let an old folder in once the catalog is at format 3. That is wrong for a lost catalog, where a new worker stores a format as it starts.
The second was to ask for `neap/upgraded`, which a rebuild does not put back. So any of three things will do: that mark, a rebuild's, or a database.

A lost catalog, or one with no database, is raised only to format 3. Its databases can't be asked about until a rebuild has put them back, and `upgrade --finish` asks then.
That refuses while a host has a database that the catalog lacks.

`neap up` must refuse without starting etcd, which would change etcd's files. It goes by the hosts' labels, and by `first_format` in `cluster.json`, which the migration raises last.

## Tests

`tests/admin/migration_test.cc` cuts the command off after each write, and counts the changes to disks and catalog at each refusal.
`tests/e2e/test_migration.py` does the same to clusters of the real 0.1 and 0.2. Both found that a host made its folder `rewrites` before it had read its label.
A new host that had labelled its folder while etcd was down passed one of them only by luck of timing. It now asks first until it has joined. The stored sample `3` was 235 commits older than 0.3, and lacked `neap/tenures` and
the file `clock`, so `3-released` was added.

These cases ran the new program on an old format:

| case | replaced by |
| --- | --- |
| `a_busy_queue_from_before_the_upgrade_is_wiped` | `test_the_operator_says_whose_old_expiries_are`, and `test_finishing_asks_too_if_version_03_made_the_last_upgrade` |
| `old_release_starts_on_format_2_data` | `test_a_local_cluster_migrates_whole_and_keeps_its_old_program_out` |
| `receipt_omits_a_host_removed_before_the_upgrade` | `test_a_purge_does_not_vouch_for_a_host_that_the_old_release_removed` |
| `a_subscriber_from_before_upgrade_finish_is_deaf_for_good`, `subscriber_from_before_the_upgrade_finished_hears_nothing` | `test_until_it_is_migrated_nothing_changes_a_byte`: no connection outlasts a migration |
