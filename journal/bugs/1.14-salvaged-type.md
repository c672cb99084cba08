# 1.14: salvage turned a hash into a string

**How it showed.** A hash was in the row cache when its block was given up. `GET` then gave its encoding.

**Cause.** The salvager saved the cached value without its `typed` flag.

**Fix.** It keeps the flag. It also stops on an error that is not damage, where it used to give the key up.

**Test.** `SalvageWithAFullCache.AHeadThatIsSavedFromTheCacheKeepsItsType`. Earlier tests of salvage had only strings.

**Cost.** None.
