# One machine or several

Bugs [22.100](bugs/22.100-a-lone-replicas-clock.md), [24.81](bugs/24.81-hosts-on-one-machine-ask-no-worker.md) and [12.64](bugs/12.64-a-fast-clock-that-stood-still.md).
Version 0.5 had four answers to "whose clock does a database go by?": several machines' hosts, one machine's hosts, a worker's, and its own host's. Each fix had added a case,
and in two of them a single wrong clock still expired keys for good, though right clocks were running on other machines.

## The rule

A cluster is wholly on one machine, or it is not. If it is not, a reply that rests on the time needs the clock of a host on a second machine, or gets `TRYAGAIN`.

Which it is follows from the addresses of the hosts, the workers that have not stopped, and etcd (`catalog/machines.h`). The refusals in `init`, a worker's registration, `host drain` and
`upgrade --finish` only keep operators out of the layout in which that rule would refuse for good. No right answer depends on them.

| option | verdict |
| --- | --- |
| Declare the kind at the founding, and store it in the catalog | The first plan. It needs a new record, a way back after the catalog is lost, and a command to change it. Each node's list of etcd's members already is such a declaration, and outlasts the catalog |
| Refuse a host's registration that leaves a mixed layout | Every fleet is mixed while only its first host has started |
| Count only hosts, as before | That is 24.81. A fleet whose other hosts have yet to start, or were removed, passes for one machine |
| Let a worker's clock bear out replies, as for a lone replica in 0.5 | It keeps those commands served on a last machine. But it is a second way to confirm a time, with its own sampling, leads and outvoting, and still needs this rule when no worker answers. It caused [22.80](bugs/22.80-a-dead-neighbours-fast-clock.md) and [23.84](bugs/23.84-the-only-host-asked-no-worker.md)'s refusals |
| **Derive the kind, and refuse replies** | Chosen |

A mixed cluster of 0.5 goes by its hosts alone until its upgrade is finished, or its first restart on 0.6 would refuse every command that needs the time.

## A hole that the plan did not name

Removing databases with one replica does not end 22.100. Two replicas on one machine, with the hosts of all others away, went by that machine's clock in just the same way.
On real processes, 0.5 lost a key with 600 s to live when two such hosts came back with their clock an hour fast, beside a worker and etcd with the right time ([26.30](bugs/26.30-two-replicas-on-the-last-machine.md)). The rule refuses the read, and serves the key once the third host is back. With `reads_by_lease` no time was checked at all, so a lease now counts only while a second clock is heard.

The refusal comes at once after 3 s. If each such command waited out its 4 s, a write that holds the writers' turn would stall the commands that need no time.

## The database's time meanwhile

With no second clock, the only safe time is the reckoning, which runs at 8/9 of the time since boot. That would make every rewrite late by a ninth of the outage, and after a restart by as long as the database had been idle.
The arbiter already reads workers and etcd twice a second when clocks are too few. So the time goes on to the earlier of this clock and one of those (`Arbiter::passed`). That shows what has passed, and never how late it may be, so it bears out no reply.

## Growing

A time that went by one machine's clock used to be believed for good once another machine agreed with that clock. That shows nothing of the past: 12.64's clock is right by then.
Such times are now unknown, as after a reboot, until the next rewrite. This also removed the three places that vouched for a clock.

## Cost

- A cluster on two machines that loses one serves no command that needs the time, and no pub/sub, until a host runs on a second again. Version 0.5 served them by one clock. Where each replica has its own machine nothing changes.
- One machine under two names, such as `localhost` for etcd and an IP address for the hosts, counts as two. `upgrade --finish` names both.
- In a cluster whose etcd is on one machine, a worker lists the nodes as it registers.

Nothing new runs for a request, but for one look at the links for each read by lease. That was not measured.

## What went

`Arbiter::AskWorker`, `AwaitFirstHearing` and `WorkersLead`; `Neighbours::Await` and `LastLead`; `Source::kOneHost`; `OwnClock`'s error; `DatabaseTime::Vouch`; and the steps of a clock that counted only until another agreed.

**Tests.** `TheLastMachine`, `ReplicasOnOneMachine`, `StandstillOfAllReplicas` and `RandomStandstillsOfAllReplicas` in `tests/host/standstill_test.cc`, and `tests/admin/machines_test.cc`.
