# 9.103: a script that passed a limit was left half done

Found by a tester of clients. It is [bug 7.1](7.1-half-a-block.md) by other ways in.

**How it showed.** A script took 10 from one key, added a member of 64 KB, and never gave the 10 to the other key. Inside `MULTI`, a long pattern or a deeply nested result left half of the block.

**The cause.** The refusal of a command that a script had called was raised in Lua like any error, which keeps the writes so far. And some refusals were not marked as being for a limit.

**The fix.** Such a refusal stops the script, as its limit on time does, and `pcall` can't catch it. That includes the 16 MiB of a string. The other refusals are marked. A client's own words in an error no longer pass for the mark.

**The tests.** `RightAnswers.AScriptThatPassesAnyLimitChangesNothing` and `OrIfALimitThatRedisLacksRefusesOne`.

**The cost.** A script can no longer handle such a refusal itself.
