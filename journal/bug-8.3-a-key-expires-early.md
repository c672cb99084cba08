# 8.3: a key expired 0.207 s early (open)

**How it showed.** Once in about 1,600 simulated trials, with no clock fault, once the simulation's clocks were as far apart as the promise allows. The promise is 0.2 s.
That simulation had further clients, which are not in the project, so no seed replays it.

**Cause.** Not traced. `Primary::Lag` counts a lag of under 100 ms as none, right clocks may differ by nearly 100 ms more, and a peer's clock is carried forward by one that may run 9% fast.

**Fix.** None has been tried. Starting a life by the whole lag is the first thing to try, but `PTTL` could then pass what was set.

**Test.** None yet.
