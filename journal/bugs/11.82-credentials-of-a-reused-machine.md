# 11.82: a machine that was used again got revoked credentials

**Found by** a tester of the operator's tools.

**How it showed.** A member of etcd was moved off a lost machine, the credentials were rotated, and the member was moved back. It was handed the old key and secret, and never joined.

**Cause.** A rotation passes over a machine that has no node. Its folder stayed, and `etcd replace` and `init` issued credentials only where there were none.

**Fix.** They also issue them to any machine that had no node until then.

**Test.** `test_a_machine_that_is_used_again_gets_new_credentials`, in `tests/e2e/test_credentials.py`.

**Cost.** None.
