# 1.19: two damaged files blocked each other's salvage

**How it showed.** With a block of a top run and the end of a slice's file both damaged, `db salvage` failed every time.

**Cause.** Giving up the slice made its neighbours take in the top. Giving up the top's block read the slice.

**Fix.** Salvage goes in an order in which no step needs a later one: runs of slices that can be opened, then top runs, then blind slices. The first step moves no bound, so it needs no top.
The second passes over the runs that the third will drop. Blind neighbours go in one edit, since each needed the other's bound.

**Test.** `SalvageTest.ABlockOfTheTopAndTheEndOfASlicesFileDoNotBlockEachOther`, and `SalvageAtRandom`, which damages any few files at once.

**Cost.** None.
