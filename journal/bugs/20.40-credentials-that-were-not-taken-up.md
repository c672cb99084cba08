# 20.40 and 22.40: new credentials that were never taken up

**Found by** a check of what the code assumes (20.40), and a test of rotations (22.40), each by a model that had not written the code.

| id | how it showed | cause | fix |
| --- | --- | --- | --- |
| 20.40 | After one failed read, a node kept its old certificate until it restarted | `Keyring::Follow` loaded the files only when their text had changed, and had already noted the new text | It also loads them whenever the last try failed, and logs each trouble once |
| 22.40 | After a rotation, a running `dashboard` or `status --watch` said that no host answers. After a renewal, browsers were shown the old certificate | Only `neap serve` followed its credentials | So does every command that operates a cluster |

**Why they were missed.** The simulation has no keyring, and the tests of rotations ran only short commands.

**Tests.** `test_new_credentials_are_taken_up_though_one_read_of_them_failed`, and `test_it_takes_up_new_credentials` in `test_dashboard_deployed.py`.
