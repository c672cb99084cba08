# 7.3: after a salvage, a sorted set listed a member twice

**How it showed.** It was suspected from reading, and is real: after a block of its index was given up, `ZADD` added members that the set's pages still had.

**Cause.** Salvage knew nothing of the two places that hold each member.

**Fix.** Its last step goes through each large sorted set's pages, indexes what is missing, and erases the older of two listings. `db salvage` does that even when no file is lost,
so a repeat finishes one that was cut off, or that version 0.2 made. Between the last file and that step a member can still be listed twice, until the step reaches it.

**Test.** `tests/admin/salvaged_sets_test.cc`.

**Cost.** `db salvage` reads the database once more, with a lookup for each member of a large sorted set. Not measured.
