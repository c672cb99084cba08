# 1.16: the repeat of a copy claimed data, or set a password, that it should not

**How it showed.** A repeated restore said "Restored" of a database that had been emptied since. A refused `db create --from` had replaced the tenant's password.
A repeated clone kept a password that its source had replaced.

**Cause.** Each of the three commands resumed a copy in its own way, and two set the password before they looked.

**Fix.** All three end in `FinishCopy`. It compares the copy's files with the original's, and sets the password only if they are the same, in the write that marks the copy finished.
`db set` with a password marks it finished too, so no repeat undoes that. The first fix missed a clone that is held up: it got later data under the old password.
Its first primary now gives it the passwords that its source has at the export.

**Test.** `tests/admin/copies_test.cc`. One older test demanded that a refused repeat generate a password; it now demands that the password stay.

**Cost.** A copy whose repeat is refused may have a password that nobody was told; `db set --generate-password` gives it another. A new password waits until a copy has its data.
