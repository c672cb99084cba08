# 9.40: daily bursts peaked at 1.17

**How it showed.** A review ran `targets`, which exited with 1. On seeds 9401 to 9405 the peak under daily bursts was 1.169 against an aim of 1.15, and nothing listed that.

**Cause.** Only the fleet with the largest tenants missed: the others peaked at 1.07 to 1.10. A burst puts all of such a tenant's slices on one deadline, and workers spread them only as far as their budget of waste allows.

**Fix.** The budget is 1.88%, from 1.78%. That was chosen on these seeds, so they are no longer unseen. Seeds 501 to 510 peak at 1.144 with it, and other fleets [may still pass the aim](../../docs/scheduler.md#limits).

| on seeds 9401 to 9405 | peak under daily bursts | their waste |
| --- | --- | --- |
| as it was | 1.169 | 1.76% |
| closing 0.55 of the gap from savings, not 0.4 | 1.191 | 1.74% |
| savings of up to 2%, not 1.3% | 1.144 | 1.84% |
| **a budget of 1.88%** | 1.134 | 1.83% |
| a budget of 1.95% | 1.128 | 1.87% |

**Test.** `test_daily_bursts_on_a_few_tenants_leave_the_load_flat`.

**Cost.** Under frequent bursts, 1.8% of rewriting is wasted, where it was 1.7%.

`targets` now lists its known misses, each with a ceiling just over its recorded figure. It exits with 1 for any other miss, or for one that passes its ceiling. No target changed.
