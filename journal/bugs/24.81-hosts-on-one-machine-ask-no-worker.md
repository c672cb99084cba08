# 24.81: several hosts on one machine asked no worker for the time

**Found by** a reading of the arbiter for [23.84](23.84-the-only-host-asked-no-worker.md), and then shown on real processes.

**How it showed.** Three hosts on one machine came back with its clock an hour fast. Their keys expired for good, though workers and etcd on three other machines had the right time.

**Cause.** On one machine each host counts as a clock of its own, so they bore each other out. Only hosts counted towards "one machine".

**Fix.** [Workers and etcd count too](../one-machine-or-several.md), so such hosts have one clock between them, and commands that need the time get `TRYAGAIN`. `init` refuses the layout, and `upgrade --finish` asks for another host.

Counting them as one clock had been thought not enough, since a right step forward would refuse commands for good. That is so, and it is why the layout is refused.

**Tests.** `TheLastMachine` with the other hosts removed, `Machines`, `OldExpiries.AMixedLayoutServesOnButFinishesNoUpgrade`, and `test_init_refuses_hosts_on_one_machine_with_other_nodes_on_another`.
