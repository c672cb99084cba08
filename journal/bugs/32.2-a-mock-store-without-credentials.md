# 32.2: the known issues' tests of the archive failed before their scenes

**Found by** running one with `--runxfail`. Their mock store set no credentials, so `archive set` was refused. Their marks accept any failure, and hid that.

**Fix.** `tests/known_issues/store.py` sets made-up ones. Those of 31.231 and 31.233 now fail at their assertions.
