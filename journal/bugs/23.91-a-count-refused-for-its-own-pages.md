# 23.91: under a low `--max-ops`, `DBSIZE` is refused for its own earlier pages

**Open.** Version 0.4 has it too.

**Found by** a test of tenants' limits, by a model that had not written them.

**How it showed.** With 30,000 unflushed keys and `--max-ops 50`, an idle tenant got `TRYAGAIN` for every `DBSIZE`. `KEYS`, which weighs as much, was served. So was `DBSIZE` at `--max-ops 500`.

**Cause.** `CountKeys` sends a request for each page of 8,192 keys, and each is judged as a new command. A page weighs 27 operations, so `Rations::Spend` refuses a later one.

**A cure, not tried.** Send later pages as repeats, which are never refused, and mark them so that the router still settles what they read.
Without that mark they would be free, since the router takes a repeat with a short reply for a client that waits.

**Test.** `TenantsLimits.ACountShouldNotBeRefusedForItsOwnEarlierPages` is expected to fail.
