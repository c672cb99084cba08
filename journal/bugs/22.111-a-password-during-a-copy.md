# 22.111: a clone or restore failed if its copy was given a password meanwhile

**Found by** a test of the operator's tools, by a model that had not written them.

**How it showed.** `db set COPY --password` ran beside `db clone`. The clone said "there is already a database", and advised dropping the copy that it had just made.

**Cause.** `FinishCopy` had one word, `existed`, for an earlier run's copy and for its own with another's password.

**Fix.** The run that began the copy tells them apart. The result is the same as if the password had come just after it, so it succeeds, says so, and prints no password that is not in force.
`db create --from` still fails there, with a true message, since giving passwords is its job.

**Cost.** `password_from` has a new value. **Why it was missed.** The tests of two commands at once looked at the passwords alone.

**Test.** `CrossingTest.ACloneThatIsGivenAPasswordIsNotTakenForAnEarlierOne`.
