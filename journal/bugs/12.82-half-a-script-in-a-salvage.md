# 12.82: an unfinished salvage left half of a script done

**Found by** the simulation: seed 4020164 at commit `f1d18c1`, as a refused write that took effect.

**Cause.** While a salvage is unfinished, a large collection refuses to be counted. A script ran `XADD` and then `XLEN`. The refusal was raised in it as an ordinary error,
and a script that raises one keeps its writes, as in Redis. So the client got an error, and its entry was stored. Likewise a `MULTI` block went on without a push that was refused.

That rule is for errors that Redis would give too, which a script's author can foresee. Neap's own limits already stopped a script and undid it, but this refusal names no limit.

| option | |
| --- | --- |
| Make it a `TRYAGAIN`, as for a damaged file | It changes the reply that the manual gives, and fails a whole block for one count |
| **Treat it as a limit** | Chosen. A script is stopped, even under `pcall`, and changes nothing. So does a block, if a write is refused |

The other refusals in `src/collections` are Redis's own, or name a limit.

The tests are `UnfinishedSalvage.AScriptThatItRefusesChangesNothing` and `NorDoesATransactionWithAWriteThatItRefuses`.
Seeds seldom get there: the reads of every copy must fail during a salvage, and a script must write to a large collection and count it just then.
