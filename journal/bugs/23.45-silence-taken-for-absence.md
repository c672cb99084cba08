# 23.45: "no host has" a database whose hosts were silent

**Found by** a test of the operator's tools, by a model that had not written them.

**How it showed.** With etcd and a database's hosts down, and another host up, `why` and `db show` said "no host has 'acme'".

**Cause.** `SurveyDatabase` had a message of its own for a catalog that is down, which ignored `Blindness`.

**Fix.** It speaks only of the hosts that answer, and names the others. It costs nothing.

**Why it was missed.** It takes both faults and a spare host, and the exit status was right.

**Test.** `OutcomesTest.SilentHostsAreNotSaidToLackADatabase`.
