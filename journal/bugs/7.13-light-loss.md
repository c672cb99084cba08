# 7.13: a host that lost few packets did not step aside

**How it showed.** With one packet in 20 lost, write p99 stayed at 365 ms, against 13 without. The host stayed, or left late and came back.

**Cause.** Loss was inferred from timed round trips that stalled. TCP mends most light loss within milliseconds, so too few of them stall, though one write in a hundred does.

**Fix.** The kernel counts the packets that each link sends again, less those that turn out to have arrived. While two or more links keep losing a hundredth, one stall is enough.
A peer's reply carries its count for the other direction (format 3). The host then stays aside until the loss is under a third of that. A peer that loses as much says so, so a fleet that loses packets all over evicts nobody.

**Tests.** `LightLossTest`. On links with next to no traffic, 400 seeds took 3.3 s in the median and 7.1 s at most; without the fix none stepped aside and stayed there.
With real processes, `limping-light-loss` stepped aside once in each of nine runs, and p99 was as usual after 5 s. Loss on the way in has only been simulated.

**Cost.** A system call at each end of a timed round trip, and a field in its reply. The host comes back about 10 s after its cure.

**Wrong guess.** One threshold for leaving and for coming back. On quiet links the count fell below it by chance, in 15 seeds of 400.
