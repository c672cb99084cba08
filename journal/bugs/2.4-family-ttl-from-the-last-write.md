# Writes did not renew a family's TTL

**How it showed.** Under a default TTL, a queue that was never empty was wiped, with its newest job, when the TTL of its first write ended.
So were counters.

**The cause.** Commands that keep a key's TTL passed its expiry on, and nothing said whether that was the tenant's or the family's.

**The fix.** An entry has a bit for "the expiry is the family's", in the log and in runs (format 3). Such commands pass on only
`Value::own_expiry`, so the family's TTL is applied afresh.
| the same restore, run by the program of 0.3, which can't be taught to refuse | Hosts are prepared before the last look, and from then on refuse that program's uploads. They know it by a field that it left empty. Running it again with this version asks |

**The test.** `FamilyTtl.EveryWriteStartsItAgainButLeavesTheTenantsOwn` and `ANewPrimaryKnowsWhoseExpiryItIsAndAWriteEndsOneThatWasEnded`.

**The cost.** Format 3, and up to 3 bytes for each such key in a run.

**What lost.** A flag in a collection's head leaves out `INCR` and `APPEND`. Renewing every expiry would break a rate limiter's `INCR` and
`EXPIRE`. A record beside each key would double the writes.

## Expiries from format 2

Under a default TTL of an hour, `RPUSH` alone, and `RPUSH` followed by an `EXPIRE` of an hour, leave the same entry in format 2.
The next write must renew the first and must not renew the second, so any rule is wrong for one of them. Version 0.3 took them all for the tenant's, and still wiped a busy queue once.

**The fix.** The operator says which, for each family with a TTL, and the answer is stored with that TTL. If it is "the family's", an expiry with no mark is read as that.
From then on the tenant's own get a mark too, in that family alone, so no other pays for it. The answer is stored before the format rises, so a command that is cut off can't lose the question.

| option | why it lost |
| --- | --- |
| rewrite the family's keys with format 3's bit | The database could take no write until that had ended, and a disk or clone from before would need it again |
| take expiries up to some time for the family's | A tenant's new, short TTL falls before that time too |
| go by the expiry's distance from now | The time of the write is not stored, and the TTL may have been changed |

**Who is asked.** Such entries outlast an upgrade to format 3, and rewrites, clones and backups. Format 3's own unmarked expiries can't be told from them, and share their answer.
So the question comes for a database older than `neap/upgraded`; for one that was restored from another cluster's backup; for any copy of either, as its phase seed or templates show; and for all, if the catalog was rebuilt and so may have lost that mark.
A cluster that began at format 3, and has only its own data, is never asked.
The first version followed `origin`, which is cleared once a copy is whole. A test with a clone showed that.

**Three that the first fix missed.** A check of the known issues against real processes showed the first, and reading the code the others.

| who was not asked | now |
| --- | --- |
| a family whose TTL was off during the upgrade | Setting any TTL leaves an entry in `retention` for each family, for good. All of those are asked about. Asking at the next `db set` lost: by then tenants have stored new expiries that look the same, and a write with no TTL must clear an old one too |
| a restore at format 3, by any release, whose record was made after `upgrade --finish` had last looked | Hosts are prepared before that look, and from then on refuse the upload of a restore that has not asked. A repeat asks, and passes the answers on. Refusing all such restores at format 3 would not have stopped older programs |
| a clone whose record was drafted before the answers, and made after that look | Its primary takes the source's answers along with its families |

**Two guesses that were left.** Both took a family's expiries for the tenant's without asking, so a busy queue ran out once. Both are now questions.

- A family that 0.4 passed over is asked about by `upgrade --finish`. Later expiries look the same by then, but that held for format 3's too, and the operator may know.
- `family` for a whole database meant `tenant` for a family with no TTL beside one that has: see [21.60](21.60-one-answer-for-every-family.md). It now leaves that family unanswered.

Either family may have had no TTL under 0.2, so only an answer that names it makes its expiries the family's. The cost is that a script may need more flags, once.

**The test.** `OldExpiries`, and two tests in `tests/e2e/test_migration.py` on data from the real 0.2. The simulation missed it since its check of a queue began only at format 3.
