# Bursts on many tenants at once

Sizing the pool through each failure left one bad row: two waves of writes, each on 30% of the tenants, took a pool of
6.31x, against 1.50x under RocksDB's rule. The aim was 2x with waste still under 2%. It came to 3.75x on
the same five seeds, and 4.03x on five new ones (`--first-seed 301`), where every target still held.

Figures are from seed 1: 6,000 databases, sigma 1.5, 8 GiB slices. Times are in intervals.

## Where the 6.31 came from

A wave on a share `w`, spread over `s`, needs a pool of `(w + (1 - w) s) / (s + L)` to be at most `L` late. With `w` = 0.35,
the runs below fit `L` = 0.033; the rest of 0.05 is probably the wait between retries. So 2x takes `s` = 0.2, which
wastes 10% of each slice, and drift gave 0.03.

Most of the gap is the model's. Its bursts rewrite their slices in an instant, for nothing. A real burst's rewrites go through
the pool, so they can lie no closer together than that pool can do them again. With `charge_bursts`, the old rule and every
row of the table below need 2.33, and RocksDB's needs 2.13. The table of pools now has both rows.

## Saving up

The idea was to tell rare bursts from habitual ones by a budget. A drifting slice earns a little in each cycle, keeps it up to
a limit, and spends it in the cycle after a burst. In the long run it wastes half of what it earns, whatever the bursts.

"Scattered" is bursts every 1.5 on average, from the start. "Onset" is the worst interval when they begin on a converged fleet.

| earns, keeps | pool | waste: scattered | onset | waves | peak: scattered | one wave |
| --- | --- | --- | --- | --- | --- | --- |
| 0.03, nothing (the old rule) | 5.87 | 1.45% | 1.46% | 0.98% | 1.38 | 10.6 |
| 0.075, nothing | 3.55 | 3.50% | | 2.04% | 1.18 | 4.8 |
| 0.036, 0.06 | 4.11 | 1.65% | 1.61% | 0.72% | 1.30 | 5.8 |
| **0.03, 0.075** | 3.59 | 1.42% | 1.88% | 0.63% | 1.31 | 4.8 |
| 0.03, 0.09 | 3.35 | 1.44% | 2.25% | 0.67% | 1.34 | 4.2 |
| 0.024, 0.12 | 2.95 | 1.19% | 3.01% | 0.74% | 1.34 | 3.2 |
| 0.036, 0.3, spending three quarters (e87053f) | 2.13 | 1.76% | 5.63% | 1.51% | 1.25 | 2.5 |
| 0.038, 0.3, spending four fifths | 2.03 | 1.88% | 5.9% | 1.96% | 1.24 | 2.3 |

In these runs a slice's first savings came from its time at rest. The shipped rule starts it full, which at 0.075 is simpler and nearly the same.

The last two rows reach the aim and pass the targets' rows for waste, and one nearly shipped. But those rows start their bursts on a fleet too young
to have saved anything. On a converged fleet the waste stayed over 2% for eight intervals. That case is now a row of `targets`, and a test.
Deep savings had two more faults. A wave that no longer floods the pool never sends its slices home, so a peak of 1.8 to 2.5 was still there
eight intervals on, where the shipped rule is flat after five. And under waves that keep coming, rules of this kind still needed 2.6 to 3.5, against 6.8 for the old one.

Leaving a quarter of a herd at its deadline, to spread the rest further for the same waste, looked better on paper.
With 0.2 kept, it raised the pool from about 2.5 to 3.4, and a wave's peak from 2.4 to over 8.

## Why the rest is inherent

The first burst after a long calm looks the same to a slice whether it hit one tenant or a third of them. When scattered bursts begin,
49% of the next interval's rewrites follow such a burst, so a spread of `s` wastes `0.49 s / 2`. Under 2%, `s` is at most 0.08, and the pool about 3.5.
No rule that sees only the slice's own history can spread further.

Only the pool could tell the two apart: a slice would ask early, and a worker would accept only while such asks were unusually many.
That was not built or measured. It needs a new kind of claim, a long memory in each worker, and a second ask from the engine, all for a
herd that a real pool can't make.
