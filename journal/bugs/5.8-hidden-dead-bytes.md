# 5.8: dead bytes that the sampler could not see were not reclaimed

**How it showed.** At its quota, a database refused writes for days after most of its data had been deleted.

**Cause.** The sampler chose evenly among a block's entries, so it missed large values among small keys. And it drew nothing from the top.

**Fix.** It chooses by size. A database that is short of space takes in its top at once. A refused write has it look again, in case a sample erred.

**Test.** `HiddenWaste.LargeValuesAmongSmallKeys` and `ValuesInTheTop`. Earlier tests had values of one size.

**Cost.** Up to 256 samples every ten seconds while writes are refused. Not measured.
