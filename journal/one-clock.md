# A database with one clock

Bugs 12.4 and [9.303](bugs/9.303-a-time-that-is-ahead.md). A database's time could not fall, so after a fast clock it stood still until the clock caught up.
With the clock ten minutes fast for a moment, `EX 1` then lasted ten minutes, and a key with `EXAT` five minutes ahead was confirmed and gone.
The simulation missed that because it gives no database a wrong clock as its only one. `AWanderingClock` in `tests/admin/one_machine_test.cc` now does, at random.

## Expiries

Say that the time has reached H, and the clock is set back by S. Keys that ended by H must stay gone. A new key may end before H and must live. An old key that ends after H should keep its end.

| option | why not |
| --- | --- |
| one time, the clock plus an offset, with times of day translated as they come and go | The first plan. Every older key then ends S early with all clocks right: one set for noon goes at 11:50. Version 0.3 kept those |
| let the time run slowly until the clock catches up | Old keys just after H still go early, and expiries lose their precision |
| do not follow a step forward | A machine that was paused with its clocks would serve expired keys. A step during a reboot can't be seen at all |
| refuse short lives until the clock catches up | Right, and all that format 3 can do. But a clock that was a year fast costs a year |
| set the whole time back after a purge | Log segments, loose files and replicas that are away still bear the late times, and would claim too much |
| **two times** | Chosen |

No one threshold can order the three kinds of key, so the first kind has to go. The keys' time is held at H until no run has an expiry by then, which the manifest's counts show, and then falls to the clock.
That takes a flush, and a purge only if something had expired. Meanwhile a life that ends by H is refused. Expiries, stream ids and `TIME` are never translated.

The log's time never falls, and takes the offset. It is translated for `purged_through`, forecasts, the record of rewrites, a backup's moment and office hours.
A step of up to 10 s is waited out, so that a time daemon's corrections cost no rewrite.

## Claims

A clock that was 5 minutes fast and a stop of 6 leave the same disk as a right clock and a stop of 1. So a figure that rests on one clock holds only within one boot, and while a holder answers.

| where the clock's last reading is kept | |
| --- | --- |
| a file on each host, as in 0.3 | It came up to a second after the times that it covered, needed a watcher on every replica and a wait before handovers, and could leave a `clock.part` behind |
| **an edit in the database's log** | Chosen. It precedes whatever bears the time, and reaches every replica, clone and backup by itself |

It is logged only when the clock has gained 50 ms on it, or after a step. An idle database follows nothing, as [10.48](bugs/10.48-a-look-moved-the-time.md) requires.

A slew moves the time since boot too, so it is measured against `CLOCK_MONOTONIC_RAW`. That differs from a right clock by the oscillator's error, for which 200 parts in a million are allowed.

**Cost.** After a reboot the figure is unknown for up to an interval, even if the clock was right. Format 3 has no room for the mark, so there each new primary has that effect.
A primary with one clock looks at it once a second. Not measured.

**What is left.** While the only clock is still wrong, nothing can know that. A slew of under 0.02% passes for a right clock.
