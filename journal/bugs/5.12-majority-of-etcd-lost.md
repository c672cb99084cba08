# 5.12: two of etcd's three machines could not be replaced

**How it showed.** `etcd replace` could not reach etcd, and `init` refused other machines.

**Cause.** The command always removed the old member first, which takes a quorum.

**Fix.** `--majority-lost` only rewrites the files, and prints the steps for a fresh etcd. It is refused while etcd has a quorum, and the plain command's error names it.

**Test.** `test_most_members_are_given_other_machines`.

**Cost.** One flag. No wrong guesses.
