# 12.64: a fast clock that stands still until it is right

**Open.** The only clock is 15 s fast, a rewrite runs, and a key is deleted. The machine is then paused for 15 s with all of its clocks standing still.
Its clock is now right, and no step was ever made. `purged_through` passes the delete, while the value is still on disk. The next rewrite or `db purge` removes it.

## Why no program can tell

Take a run with a right clock and no fault, in which a value that was deleted at `D` is still on disk. For any `d`, make a second run: everything up to the delete happens `d` earlier,
under a clock that is `d` fast, and the machine then stands still for `d`. The program gets the same requests, and the same readings of every clock, in the same order. So it claims the same time `C` in both.
Whoever asks afterwards finds that clock right in both, so the asker's clock adds nothing.

In the second run the delete was at `D - d`, so the claim is true only if `C <= D - d`. No `C` meets that for every `d`. So any figure at all can be false, and a margin only raises the `d` that it takes.

| idea | why not |
| --- | --- |
| Say "unknown" | It would have to be said in the first run too: always, on one machine, for any database that deletes or overwrites. That breaks the promise that there is a figure, with no fault. |
| Claim the rewrite before the last | That is a margin of one interval. |
| Ask etcd, or a worker | On one machine they stand still too. With a replica on a second machine there is a second clock already. |
| Note the operator's clock at `db purge` | Periodic rewrites have no operator. |
| Claim nothing past a delete that the log has after the rewrite | That holds already, by the clock that dated both. The delete's own date is 15 s too late, and nothing shows by how much. |

## What holds

The claim is true by that machine's own clock, so it is wrong by no more than that clock was. `db purge --wait` still removes all that was deleted before it.

The proof needs the whole cluster on one machine. A lone replica in a fleet of several makes the same claim, though other hosts' clocks could have shown the error.
Its rewrites would have to be dated by those too, and it keeps no link to them. That has not been built.

**Test.** `OneMachine.ShouldClaimNothingFalseIfAFastClockStandsStillUntilItIsRight` is expected to fail.
