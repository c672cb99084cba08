# 25.33: one heavy script got a tenant refused for 14 s

**Found by** a test of the limits by a model that had not written them.

**The cause.** A request's weight is known only after it has run, and was then charged at once. A script of 0.2 s can be worth 14,000 operations, which is 14 s of `--max-ops 1000`.

**The fix.** A request that alone would get the next ones refused is on credit, and is paid from what the tenant leaves unused. There is credit for one at a time, and no request costs more than 5 s of the limit.

| option | why not |
| --- | --- |
| Only a cap | With one of 5 s, an occasional script still means an outage. With one of 0.5 s, a loop of such scripts gets 28 times the limit |
| Credit for any overweight, up to a sum | A flood of 16 KB writes would begin with that much of a burst |
| Credit, and no cap | At `--max-ops 10`, a second such script means 23 minutes of refusals |

**The cost.** A loop of requests that are each worth more than 5 s gets one every 5 s, which is more than the limit. A block or a pipeline of very many commands is charged before it runs, and still in full.

**The test.** `Rations.OneHeavyRequestIsOnCreditUntilUnusedOperationsHavePaidForIt`.
