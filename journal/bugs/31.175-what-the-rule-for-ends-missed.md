# 31.170 to 31.177: what the rule for ends missed

**Found by.** A test of [that rule](../an-end-is-an-end.md) on real processes, by a model that had not written it. None of these was released.

| bug | how it showed | cause | fix |
| --- | --- | --- | --- |
| 31.175 | A closed client's late `SET` undid a newer `MULTI; DEL k; TIME; EXEC` of an absent key | A run that writes nothing and uses the time is answered without `OnOrdered`, so it never entered the history | Each run that writes nothing is recorded as it ends. It keeps its keys, since it may be run again |
| 31.176 | A closed client's late `MULTI; LRANGE; LTRIM; EXEC` took jobs | Each command was judged by its own reply. And the rule had also removed the wait for a reset, which is sound evidence | A batch that both removes something and replies with data takes. A late write in a pipeline first sends the replies so far, and waits for a reset, whose lack shows nothing |
| 31.177 | A client that never closed got `TRYAGAIN` for half of a long pipeline of scripts | They were passed at an undeclared key, and can't be sent back while a close might be hidden | A pipeline with a script holds every key once it is half late |
| 31.174 | Until `upgrade --finish`, every half-closed load that was forwarded lost its tail | A forwarder can't know that its primary keeps a history, and so refused | It runs, as in 0.6, unless a reset has come or its host has stood still |
| 31.170 | A half-closed load lost its tail to another tenant's writes | They pushed its part of the history out, and what was forgotten counted as written | The history keeps, for each database, whose writes it last forgot |
| 31.171 | So did one of `HEXPIRE`s, or of scripts that return nothing | Any reply but a number or a status counted as something taken | Only a reply with a string does |
| 31.172 | So did one beside a `DEL` of 5,000 other keys, or a write of one of its names in another family | Over 4,096 keys counted as all, and hashes left the family out | The limit is 131,072, and the family counts |

**Still open: 31.173.** A new primary, or a split's child, has no history, so a half-closed load gets a true `TRYAGAIN` for its tail. A planned handover could pass the history on. The log can't stand in for it, since it lacks the writes that changed nothing.

**31.81** is what is left of 31.177: the one batch of a long pipeline that is passed on a key while young, and is late when it would be logged, still gets `TRYAGAIN`. To log it or try it again could undo a newer write.

**Cost.** One more coroutine for each run of a write. A database's writers wait for a slow host's pipelines of scripts. Until format 7, a forwarded write in a pipeline that is late without a stall can still undo a newer one behind a load balancer.

**Tests.** `EndedClients` and `WriteHistory` in `host_test`. The family in 31.172 was checked only on real processes.
