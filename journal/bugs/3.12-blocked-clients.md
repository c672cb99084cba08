# 3.12: blocked clients took a host past its memory

**How it showed.** 3,000 connections that waited in a `BLPOP` of 1,900 short keys took a host to 1.1 GiB, against a bound of 755 MiB.

**Cause.** The client's host kept several copies of the keys for the whole wait, and claimed none. The primary claimed their bytes, but not
what it keeps for each key.

**Fix.** Both claim it before they wait. A wait that does not fit in its tenant's share gets `OOM`. One for a few keys always fits.

**Test.** `tests/host/blocked_memory_test.cc`, and the floods of long waits in `test_floods.py`.

**Cost.** A tenant can have about 400 clients waiting for 1,900 keys each, on an idle host.
