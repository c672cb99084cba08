# 8.3: a key expired 0.207 s early

**How it showed.** Once in about 1,600 simulated trials, after a pause and with no clock fault. The promise is 0.2 s.

**Cause.** Three errors added to the 100 ms by which right clocks may differ.

| error | size |
| --- | --- |
| A peer's clock was carried forward by the primary's time since boot, as if that were exact. A primary that was paused wakes with links that seem up | a tenth of the pause: 1.26 s in the test |
| A lag of under 100 ms counted as none when a life began | 100 ms |
| A primary's clock was believed up to 100 ms past its peers' | 100 ms |

**Fix.** A peer's clock is carried forward as a range, with the allowance that leases make. Each of the other two gets 49 ms.

**Tests.** `ALife.IsNotCutShort*`, which failed with 279, 267 and 1,263 ms. The simulation now also steps clocks by 140 ms.

**Cost.** `PTTL` can pass what was set once clocks differ, or a heartbeat takes, over 37 ms on a link in use, or 12 ms on an idle one. It was 100 ms. Reads then also
leave the desks for the loop. The excess now grows from nothing, where it began at 100 ms.

**Wrong guess.** Starting a life by the whole lag is not enough, and would make `PTTL` pass what was set on every idle link.
