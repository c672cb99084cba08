# 8.73: a salvage never finished beside a busy list or sorted set

**How it showed.** While a tenant pushed and popped, six tries in a row ended with "some of the key's members were given up". The collections that came
later stayed unmended, and each repeat exited with 0.

**Cause.** A transaction that a write overtakes finds pages missing. A tenant's command makes a reply of that error, so the engine checks it and runs it again.
The mender failed its transaction instead, and the engine repeats none that has failed.

**Fix.** The mender holds the error back until the engine has checked the attempt. A salvage that could not check the collections fails.

**Test.** `test_a_salvage_finishes_beside_a_busy_queue`.

**Cost.** The second attempt holds the database's writers while it goes through that collection's pages. No wrong guesses.
