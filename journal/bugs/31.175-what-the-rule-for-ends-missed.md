# 31.170 to 31.175: what the rule for ends missed

**Found by.** A test of [that rule](../an-end-is-an-end.md) on real processes, by a model that had not written it. None of these was released.

| bug | how it showed | cause | fix |
| --- | --- | --- | --- |
| 31.175 | A closed client's late `SET` undid a newer `MULTI; DEL k; TIME; EXEC` of an absent key | A run that writes nothing and uses the time is answered without `OnOrdered`, so it never entered the history | Each run that writes nothing is recorded as it ends. It keeps its keys, since it may be run again |
| 31.170 | A half-closed load lost its tail to another tenant's writes | They pushed its part of the history out, and what was forgotten counted as written | The history keeps, for each database, whose writes it last forgot |
| 31.171 | So did one of `HEXPIRE`s, or of scripts that return nothing | Any reply but a number or a status counted as something taken | Only a reply with a string does |
| 31.172 | So did one beside a `DEL` of 5,000 other keys | Over 4,096 keys counted as all | The limit is 131,072 |

**Still open.** The load is refused with a true `TRYAGAIN` in each.

- 31.172 also has a key of the same name in another family. The hashes leave the family out, for `MOVE` and `COPY`.
- 31.173: a new primary, or a split's child, has no history. A planned handover could pass it on.
- 31.174: until format 7 a forwarder can't know that its primary keeps a history.

**Cost.** One more coroutine for each run of a write.

**Tests.** `EndedClients` and `WriteHistory` in `host_test`.
