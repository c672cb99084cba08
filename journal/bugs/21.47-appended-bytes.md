# 21.47: `db verify` passed a file with bytes appended

**Found by** a test of the operator's tools, by a model that had not written them.

**How it showed.** 100 bytes were appended to a run file. `db verify` succeeded, and after a restart the file counted as damaged.

**Cause.** `FileStore::Check` read only as far as the size that the store remembered.

**Fix.** It also reads one byte past the end. The file is then repaired like any other.

**Why it was missed.** Simulated damage flips bits and cuts files short, but never lengthens one.

**Tests.** `test_verify_finds_bytes_that_were_appended`.

**Cost.** One read for each file that is checked.
