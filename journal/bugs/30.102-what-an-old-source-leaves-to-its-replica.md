# 30.102 and 30.105: Scripts and times to live from Redis 5 and 6

**Found by** a model that had not written the import, with a stand-in for Redis 6.2. 30.105 came from reading.

**30.102.** Under `lua-replicate-commands no`, those versions pass on a script's text. They can, since for a script they sort some replies and begin `math.random` at one seed. Neap ran the text, did neither, and stored other data.
The import now stops there and says so. Copying those versions' rules was not tried: each one that was missed would be a silent difference, and the setting is off by default.

**30.105.** They pass on a time to live as a duration. It counted from when it was applied, which is after the whole snapshot has been imported, so a key outlived its end by that long.
`SourceTimes` now asks such a source for its offset five times a second. Each command's duration counts from the first answer that covers it, and is stored as a moment.

| not built | why |
| --- | --- |
| Date a command by its arrival | The source holds commands back while it sends its snapshot, and while the import lags. |
| Ask the source for each key's `PTTL` | It needs another right, and a round trip for each command. A key that was renamed since gives the wrong answer. |

**What stays.** A key can end 0.2 s late, or later by any time in which nobody could ask the source, as in a failover. The source does not say more, and its own replicas have the same lag.

**Cost.** One more connection to an old source, with five `INFO`s a second.

**Tests.** `LiveImport.StopsAtAScriptThatIsPassedOnAsText` and `AnOldSourcesTimesToLiveCountFromWhenItSetThem`.

## 31.140: the first fix made keys end early

**Found by** a test of that fix against Redis 6.2.6, by a model that had not written it. With one of two clocks 25 s behind, 100 of 100 keys ended that much early.
The duration counted from the database's time, which is the slower clock. It now counts from `LifeStart`, as a tenant's does, and the import waits while that is refused.

**Test.** `LiveImport.NorDoTheyEndEarlyBesideAClockThatIsBehind`.
