# 12.85: a transaction was refused for damage that was not there

**Found by** `test_a_salvage_finishes_beside_a_busy_queue`, in about one run of six. No release had it.

**How it showed.** Three clients pushed to and popped from one sound, large list, in `MULTI` blocks. One got `transaction changed nothing: some of the key's members may have been given up`.

**Cause.** A transaction read the list's head, another client's pop removed a page, and the first then found that page missing. Such a reply used to be harmless: the engine saw that the reads were
outdated, and ran it again. The fix of [12.82](12.82-half-a-script-in-a-salvage.md) made it a failure of the whole block, and the engine returned a body's failure without that check. The salvage had no part in it.

**Fix.** A body's refusal is told only if its reads still hold. Otherwise it is run again with writers held off. That covers limits too, which could be met on reads from two moments.

**Why the simulation missed it.** A refused transaction changes nothing, so the history stays linearizable.

**Test.** `Refusals.OneThatRestsOnTwoMomentsIsRunAgain` fails without the fix.
