# Write latency beside rewrites and floods

Figures are from otherwise idle 32-vCPU VMs, a fresh one for each comparison. The same code ran up to a
third slower on some than on others, so only large differences count. Profiles are from a busy machine.

## 1. A flood raised its neighbour's p99 tenfold

Turns were by connection, so 64 deep pipelines put 4,096 commands into each turn of the loop, and a
neighbour's write needs several turns.

A cap on a tenant's commands in flight was not built: it would cut throughput in proportion to the disk's
latency, and queue reads behind stalled writes. Instead (`host/turns.h`), a tenant that runs 64 commands
in one turn rests for a multiple of the time that the turn took, but only while another is active.

| rest | write p99, x alone | read p99, x alone | the flood, of its rate alone |
| --- | --- | --- | --- |
| none; one run | 10.7 | 18.8 | 93% |
| twice the turn; one run, with the two changes of section 3 | 2.39 | 2.30 | 44% |
| three times; three runs | 1.78 to 2.85 | 1.62 to 2.15 | 30% |

The cost is in the last column, and it is paid even if the neighbour sends one request a second.

## 3. Rewrites and write p99

The first run gave 1.29 times the p99 with none. A profile of the loop's long busy stretches had no part
of a rewrite at its top, so the guess was the disk: one queue, shared by three hosts' logs. Two designs were
tried, in the `catch-up` fleet, one run each. Write p99 in ms:

| | paused, two windows | catching up, from 5 to 10 s | the next 7 s |
| --- | --- | --- | --- |
| as it was | 3.5, 8.8 | 6.0 | 5.5 |
| one background sync or removal at a time, unless 10 ms behind | 5.3, 4.1 | 6.1 | 8.9 |
| that, and syncs and pieces of 256 KiB, not 1 MiB | 5.3, 3.9 | 5.3 | 5.2 |

Neither showed above the noise, so neither was kept. Three runs of `steady` then gave ratios of 0.77,
2.42 and 1.46. Telling 1.25 from 1.5 needs a calmer machine, and a disk for each host.

## 4. Stalls just after a restart

In all three of those runs, the first 5 s after the restart had a p99 of about 50 ms, for reads too.
Once a process has threads, Linux makes each doubling of its table of descriptors wait for an RCU grace
period: 26, 32 and 40 ms at 256, 512 and 1,024, measured with `dup2`. A restarted host opens that many
connections and files. So nodes now grow the table before they start a thread.

I took that for the cause, and the commit says so. It was at most one of them: afterwards the first 10 s
still had a p99 of 78, 38 and 23 ms.
