# An ideal scheduler

**The problem.** Several misses had been excused by arguments that no scheduler could do better. [A review](bugs/7.13-weakened-promises.md#bounds-that-were-proposed) found that those were about other workloads than the ones that missed.

**The check.** `tests/e2e/ideal_scheduler.py` takes over the very run that a test judges, at an outage or the first wave. It gets each slice's size and age as Neap left them, and the same outages, and waves on the same tenants.
It has one queue, which it serves at a fixed rate, most urgent first. So its peak is that rate. Only a wave's slices go before their deadlines, by up to a lead that was found by bisection. Each expected failure first asserts that it meets the aim.

It meets every one: [the manual](left-the-manual.md#open-bugs-of-the-scheduler) has the figures. So nothing there is forced by its workload, and 10.61, which had been closed as impossible, is open again.

| its result | by arithmetic |
| --- | --- |
| a peak of 1.668 for a whole fleet in 0.6 | 1 / 0.6 = 1.667 |
| 2.05 through twelve outages, each a little longer for the restart | 1 / 0.49 = 2.04 |
| a lead of 0.238 for a wave on `w` = 0.443 | `(w - 0.1) / (1 + w)` = 0.238 |
| 0.043 and 0.199 for about a tenth and 30% of the hosts | `(s - 0.05 (1 - s)) / (1 + s)` = 0.050 and 0.204 |

**Where its room ends.**

- The wave on 44.3% costs it 4.55%, against 4.6%. A wave on 30% of the tenants that held 45% of the data could not be on time within that promise, on a pool of 2.
- Five waves on 30% of the tenants cost it 1.5 to 1.8%, on seeds 1 to 6. On 40% they cost it 2.6%, on seed 1.
- The twelve outages need 2.05, so on the test's pool of 2 some refusals are forced. A peak of 3.3 is not.

**What it does not show.**

- That engines which don't talk to each other can do as well. It sees every deadline, and its rate and lead are chosen with hindsight.
- What it costs to be flat again afterwards. It leaves herds as they are. On mixed intervals Neap flattens those of short intervals within the judged span, which is some of the gap between 0.33% and 2.06%.
- The time that one job takes, about 0.0001 of an interval on 500 databases and 0.0006 on 24,000. It divides work freely.

When part of the fleet returns, it lets the other tenants use the 0.05 of lateness that they are allowed.
