# 3.9: a script held up every tenant for as long as it liked

**How it showed.** Seven scripts each held the loop for 1 to 20 s, and other tenants' databases failed over: numerals that take long to
convert, keys or arguments that collide, a long condition to compile, and so on.

**Cause.** The clock was read in Lua's count hook and its allocator. Lua has many loops that reach neither.

**Fix.** While scripts run, a timer signals their thread each millisecond (`script/interrupter.h`). A script notices the tick at its next hook, and
reads the clock. One that misses a whole tick is suspended from the signal's handler, if it is in Lua's code, or in the C library outside a
`Sandbox::Shield`. It is then charged, rested or stopped like any other. A command that a script calls is limited to a request's 64 MiB.

| choice | why not |
| --- | --- |
| a thread for scripts | two switches of thread for each `redis.call`, and a stuck script still could not be stopped |
| a copy of Lua with checks in its loops | it would leave the loop that nobody has found |
| unwinding the stack, to see whether Lua called the C library | tried, in place of shields. glibc's assembly for long numbers has wrong unwind tables, and the handler crashed |

The handler is installed past the thread sanitizer, which would put the signal off. In a simulation no time passes, so a tick changes nothing.

**Test.** `tests/e2e/test_stalls.py`. The simulation can't see a held loop.

**Cost.** A stuck script runs for 2 ms at a stretch. A host that runs scripts takes up to 1,000 signals a second.
On a quiet machine, a small script was later [8 to 16% slower](../cost-of-the-fixes.md) with all the fixes. At first no cost showed above the noise, which was large. The table is also for the fixes to 3.1 to 3.7, 3.11, 3.14 and 3.15, which came
with this one. It has thousands of requests a second from `redis-benchmark`, at the primary of three hosts on one shared 32-core machine: the median
and range of five runs, taken in turn. All but the last row have 50 connections and pipelines of 16.

| | before | after |
| --- | --- | --- |
| `SET` | 307 (179 to 498) | 244 (218 to 297) |
| `GET` | 656 (622 to 852) | 660 (570 to 683) |
| `EVAL_RO "return 1"` | 234 (225 to 347) | 237 (213 to 351) |
| a script with one `GET` | 134 (130 to 191) | 145 (141 to 164) |
| `return 1`, one at a time | 4.6 (3.7 to 5.1) | 5.4 (4.0 to 5.5) |
