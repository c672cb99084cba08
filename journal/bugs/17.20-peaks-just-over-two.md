# 17.20: catch-ups that peak just over 2 (open)

**Found by** running all of `targets` on fresh seeds, with `--policies steer`. Five seeds take 56 minutes of CPU, half of it in the `pool-` experiments. `--only` runs it in parts.

| seeds | exit code | new misses | known misses |
| --- | --- | --- | --- |
| 10200001 to 10200005 | 0 | | 10.62: 0.074 |
| 10200006 to 10200010 | 1 | `second-loss`: 2.006 | 10.60: 2.08% and 2.07%. 10.62: 0.069 |
| 10200011, four experiments | 1 | `other-pauses`: 2.008 | |

No target was changed, and neither miss is excused by `targets`.

**A second power loss.** The peak is in the fourth bin after the second return. With no calls forward it is still 2.005, so it comes from the turns themselves. Seed 10200011 has 1.98 in the same bin. Which slices make that lump is not traced.

**A pause** is made up at 1.9 times the average, which leaves little room for chance. These were tried on seed 10200011:

| offers that a worker's load is averaged over; idle below; a pause's rate | `second-loss` | `other-pauses` | `third-overdue`, for 0.13 |
| --- | --- | --- | --- |
| **32; 0.6; 1.9** | 1.984 | 2.008 | 0.125 |
| 128; 0.6; 1.9 | 1.981 | 2.028 | 0.116 |
| 128; 0.52; 1.9 | 1.980 | 2.025 | 0.128 |
| 128; 0.45; 1.9 | 1.981 | 2.021 | 0.142 |
| 128; 0.52; 1.88 | 1.980 | 2.005 | 0.128 |
| 32; 0.6; 1.88 | 1.984 | 1.991 | 0.125 |

The last row also takes seeds 10200006 to 10200010 from 2.000 to 1.977. But lateness after a pause of 0.3 grows by 0.007, past what `Resume.APauseIsMadeUpOldestFirstAndLeavesNoTrace` allows. A deadline outranks a peak that costs only retries, so it was not kept.
A longer average helps 10.62, and makes pauses worse.
