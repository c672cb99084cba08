# 8.76: past the quota, a script that only removes was refused with its pipeline

**How it showed.** Sent alone it was taken. Sent behind a `SET`, it got that one's error.

**Cause.** A refused batch was answered by its commands' kinds, but a quota judges a write by what it does.

**Fix.** A batch that is refused for space is run again one command at a time.

**Test.** `tests/e2e/test_collections_in_trouble.py`.

**Cost.** A round trip to the primary for each command of such a pipeline. Not measured.
