# Why steering, and not jitter

## The problem
A deadline of "last rewrite plus N" preserves whatever pattern it is given. Families that were loaded
together, or that came back from a power loss together, come due together in every later interval.
Something has to move them apart, and since a purge may not be late, it can only move them earlier.
Every share of an interval that a rewrite comes early is that share of a rewrite wasted.

## Jitter pays in every cycle
Jitter draws `J` from `[0, j]` anew in each cycle and triggers at age `(1 - J) N`. The waste is the
mean of `J`, so `j / 2`: 12.5% at `j = 0.25`. The draw does not depend on where the slice is, so a
fleet that is already flat pays as much as a herd. The load is `1 / (1 - j/2)` of the ideal, 1.14.

It also spreads slowly. A slice's position is a random walk, whose deviation after `k` cycles is
`j * sqrt(k / 12)`. On a circle, the herd's first harmonic shrinks by `sinc(j)` a cycle, which is 0.90
at `j = 0.25`. To halve the waste, halve `j`, and wait four times as long.

## Steering pays once
Give each slice a phase, spread evenly over the interval, and let `g` be how far it lies after that
phase. Triggering `f * g` early leaves a gap of `(1 - f) g`, so the waste in cycle `k` is
`f (1 - f)^k g`. Those add up to `g` whatever `f` is, and `g` is a half on average. A herd starts with
every gap equally likely, so after `k` cycles it is even over `1 - (1 - f)^k` of the interval.

The simulator agrees. 4,000 databases, all created at once, a pool of 2x:

| interval | 1 | 2 | 3 | 4 | 5 | 9 |
| --- | --- | --- | --- | --- | --- | --- |
| jitter 25%: peak | 4.08 | 2.09 | 2.02 | 1.94 | 1.89 | 1.60 |
| waste | 12.5% | 8.3% | 12.1% | 12.2% | 12.6% | 12.4% |
| steering 60%: peak | 1.71 | 1.23 | 1.13 | 1.07 | 1.06 | 1.05 |
| waste | 30.0% | 12.0% | 4.8% | 1.9% | 0.8% | 0.0% |

"Once" holds only while nothing else moves the slice. Each burst of writes draws a new gap, and one
fixed fraction then wastes as much as jitter: 12.2% at 33%, with bursts every 1.5 N.
[The rules that were tried](steering-rules.md) deal with that, and with outages.

## Prior art
- **RocksDB**, [pull request 15152](https://github.com/facebook/rocksdb/pull/15152), "Preferred-phase
  scheduling for periodic (time-based) compaction", and `db/periodic_compaction_phaser.cc`. The idea is
  theirs: a phase hashed from the database's id, column families fanned out by the golden ratio, and a
  fixed share of the gap closed in each cycle. Overdue files are spread over an absolute grid of N/4,
  so that restarts can't starve them. Their comments reject snapping to the phase, because queueing
  delay can then split a fleet. `neap simulate --policy fixed` follows that rule.
- **HBase** adds up to `hbase.hregion.majorcompaction.jitter` of the period, either way, seeded from
  the store's files so that a restart draws the same (`SortedCompactionPolicy.java`; the stagger was
  proposed in [HBASE-3189](https://www.mail-archive.com/issues@hbase.apache.org/msg04721.html)). Jitter
  in both directions adds no load, but half of its compactions are late, which a purge may not be.
- **YugabyteDB** subtracts up to `scheduled_full_compaction_jitter_factor_percentage` of the period,
  33 by default, computed from the tablet's id and its last compaction
  ([pull request 15252](https://github.com/yugabyte/yugabyte-db/pull/15252)). That is never late, and
  by the sum above wastes 16.5%.
