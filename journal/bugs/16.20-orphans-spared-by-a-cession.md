# 16.20: a search for orphans that straddled a split spared some

**The problem.** A rewrite of collections' members purges through the time when its search for orphans began. From a cession on, that search spares every ceded collection,
since the child needs them. If the cession came in the middle, it also spared those that had ended long before, and the rewrite still claimed its time.
So `purged_through` claimed too much until that slice's next rewrite. One seed in 900 showed it.

**The fix.** A search during which the slots have changed is done again, once the cession has ended.

Reading a ceded collection's head would have let the search finish. But the engine hides those keys from every reader of its own, and an exception would save one rewrite about 0.1 s.
