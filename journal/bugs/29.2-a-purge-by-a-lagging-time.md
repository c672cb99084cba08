# 29.2: A purge spared a key that had just expired

**Found by** seed 29101224 on 1c360849. A model that had not written the code then showed a wider form on real processes.

A purge goes by the database's time. That lags while clocks differ, so that no key ends early. In the seed only two clocks were heard, 0.9 s apart, and `db purge --wait` left a key that had expired half a second before. After all hosts had stood still for 10 s, it left one that had expired 9 s before.

**Fix.** What must not be early goes by the earliest time, and what must not be late by the latest. The primary reports how far its time may lag. A purge waits until that much has passed, or the doubt is over, for 3 s at most. One that had to go ahead without knowing, or with no primary, asks again once it is done, and runs a second time if it fell short.

A first try waited 2 s, and still failed on real processes. A host doubts a leap of its clock for just that long, and its peers hear afterwards. Until they have, what the primary last heard from them can outvote its own clock, so that counts as a lag too.

The purge could have gone by the latest time at once. But one clock may be a year fast, and every slice would then be due for a year.

**Test.** `OneWrongClock.NorDoesItSpareAKeyThatHasJustExpired`.

**Cost.** While clocks differ, `db purge` takes up to 3 s longer. So it does while the primary's own clock is over a second fast.

**What is left.** If two clocks differ by more than that for the whole purge, nothing says which is right. The purge then covers expiries through the earlier time, which is the one that it prints. A primary of 0.6 reports no lag.
