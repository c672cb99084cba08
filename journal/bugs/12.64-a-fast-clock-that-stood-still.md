# 12.64: a fast clock that stands still until it is right

**Fixed in a cluster of several machines, and on one if the clock stepped after a host had started in this boot.** For the rest no fix is possible, so it is a stated limit, and reports say "by this machine's clock".
What this page says of lone replicas [went with them](../one-machine-or-several.md) in 0.6.

The only clock is 15 s fast, a rewrite runs, and a key is deleted. The machine is then paused for 15 s with all of its clocks standing still.
Its clock is now right, and no step was ever made. `purged_through` passes the delete, while the value is still on disk. The next rewrite or `db purge` removes it.

## The fix

The proof below had been taken to cover the whole bug. But its clock is fast from the start. In the case that was found it *became* fast, by a step that the hosts saw against their time since boot.
That step reads like a pause after which the clock was put right, so keys must go by the new time. A claim need not: a smaller one is true in both.

Each host lists its clock's steps forward (`clock::Leaps`). In a cluster on one machine it reports them, and keeps them in a file for the rest of the boot. `Account::Through` takes each off the times after it.
The first version kept only their sum, in memory, which [failed in three ways](22.82-steps-that-were-summed.md). Lateness and `db purge --wait` compare two readings of one clock, and ignore it.
A lone replica in a fleet of several machines now [goes by their clocks too](22.100-a-lone-replicas-clock.md).

**Cost.** After a true step forward on one machine, the figure is that much too early until the next reboot. A replica's report has one more field, from format 5.
Waiving the steps while nothing has been written since the rewrite would make the figure fall at the next write.

## Steps that were not counted at first

**One that came while no host ran.** Each host now writes that file at its first start in a boot, so the next start measures any step since. It dates the step right after its last entry, so that no rewrite's figure falls.
A host that was stopped for longer dates it too early. So of hosts that report the same steps, the latest dates count.
A fleet's first host is briefly on one machine, and a write that was cut off then left its `.part` for good (seed 33200594). The next start removes that.

**One of a lone replica that heard no other machine.** Such a step now counts for the times until another machine's clock agrees again (`Leap::until`). One that is agreed with at once, as after a pause, is forgotten. The first version stored that field before format 5, which seeds 33200044 and 33200217 showed.

**Both at once.** From format 5, a host in a fleet of several machines writes the file as soon as it has served an only replica. `NorIfItSteppedWhileThatHostWasStopped` shows it.
An earlier step back [used to hide such a step](23.82-a-step-back-hides-a-later-step.md).

**Cost.** One small file for each host and boot, on one machine or with an only replica. A clock that is rightly set forward while the hosts are stopped now [holds the figure back](22.190-a-slow-clock-that-is-put-right.md) too.

## What has no fix

The clock was fast before any host started in this boot, or became so by drift. So it is if every host has lost that file. Nothing then records an earlier reading.

## Why no program can tell if there was no step

Take a run with a right clock and no fault, in which a value that was deleted at `D` is still on disk. For any `d`, make a second run: everything up to the delete happens `d` earlier,
under a clock that is `d` fast, and the machine then stands still for `d`. The program gets the same requests, and the same readings of every clock, in the same order. So it claims the same time `C` in both.
Whoever asks afterwards finds that clock right in both, so the asker's clock adds nothing.

In the second run the delete was at `D - d`, so the claim is true only if `C <= D - d`. No `C` meets that for every `d`. So any figure at all can be false, and a margin only raises the `d` that it takes.

| idea | why not |
| --- | --- |
| Say "unknown" | It would have to be said in the first run too: always, on one machine, for any database that deletes or overwrites. That breaks the promise that there is a figure, with no fault. |
| Claim the rewrite before the last | That is a margin of one interval. |
| Ask etcd, or a worker | On one machine they stand still too. If they are on another, the cluster must have a host there. |
| Count the hardware clock, or ask a time server | A paused virtual machine's may stand still too, and a cluster on loopback may have no network. Where either works, the machine's time service uses it already. |
| Note the operator's clock at `db purge` | Periodic rewrites have no operator. |
| Claim nothing past a delete that the log has after the rewrite | That holds already, by the clock that dated both. The delete's own date is 15 s too late, and nothing shows by how much. |

## What holds

The claim is true by that machine's own clock, so it is wrong by no more than that clock was. `db purge --wait` still removes all that was deleted before it.

Once the cluster gains a second machine, those times are unknown, so no such claim is left without its label.

**Tests.** `AFastClockThatStandsStillUntilItIsRight`, and `AFastClockOfSeveral`.
The simulation has no cluster on one machine. `ShouldLeaveNoneIfItWasFastFromTheBoot` boots with a fast clock, and is expected to fail.
