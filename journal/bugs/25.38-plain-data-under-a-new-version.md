# 25.38: plain data from Redis 8.10 and Valkey 9.2 was refused as too new

**The cause.** The reader refused any version above the newest that it knew. These servers raise the version when they add a type, and write the older types as before.

**The fix.** Files and `RESTORE` payloads are judged by their types alone. An unknown one is still refused, by its number and key. Raising the limit would have lasted until the next release of either.

**The risk.** A version that changed the layout of an old type would be misread, most likely as damage. From Redis 5 to 8.8, each new layout has had a new number.

**The test.** `Rdb.ReadsKnownTypesUnderANewVersion`, on files made by hand. Those two servers were not tried.
