# 21.44: `db create` was neither whole nor repeatable

**Found by** a test of the operator's tools, by a model that had not written them.

**How it showed.** (a) A creation of 600 names was killed, and its repeat failed on the first that existed. (b) A name that was set aside failed the command only after others had been created.
(c) Of two `--if-not-exists` at once, one failed.

**Cause.** (a) Only a copy's record says that its command has not finished. (b) Reserved names were checked one by one, as each was admitted. (c) `Admitter::Admit` took a lost race for an error.

**Fix.** (b) They are checked with the other names, beforehand. (c) `Admit` returns the winner's record, and the caller decides.

**(a) is open.** `--if-not-exists` creates the rest, but generated passwords that were never printed must be replaced by hand. A repeat may set a password only if nobody has seen the first one.
These ways of knowing were weighed, and neither was built:

| way | what it needs |
| --- | --- |
| A mark in each record, as copies have | A new format, and a second write for each database |
| One note for the whole command | To be cleared after the printing, and by any change to one of the passwords |

A note can't tell a command that was killed from one that is slow. So a repeat must take it over by a swap, and a run may print only after it has removed its own note. A run that has lost the note must also be kept from setting
passwords, and one that can't reach etcd at its end would have to withhold the passwords that it prints today.

**Why it was missed.** No test gave these commands several names together with a fault.

**Tests.** `test_a_name_that_is_set_aside_creates_none_of_the_others` and `CrossingTest.IfNotExistsSkipsANameThatIsTakenMeanwhile`. `test_a_create_that_is_killed_can_be_run_again` is expected to fail.
