# 21.41: after a needless `--majority-lost`, the new member never joined

**Found by** a test of the operator's tools, by a model that had not written them.

**How it showed.** Two of three members were down, and one was replaced with `--majority-lost`. The other returned. The same command without the flag succeeded, but etcd never let the new member in.

**Cause.** The old member was dismissed only if the site's files still had its address.

**Fix.** A repeat without the flag dismisses any member of that name at another address. Dismissing all that the site does not list was rejected: an outdated copy of the site would remove a working member.

**Why it was missed.** The simulated etcd has no members, and no test changed its mind halfway.

**Tests.** `test_etcd_replace_works_once_the_majority_has_come_back`.

**Cost.** Such a repeat now needs etcd to answer.
