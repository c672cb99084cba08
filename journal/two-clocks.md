# Keeping time with two clocks, and fencing a forward

**Time.** With one replica away, the slower of two clocks counted. One that went back an hour stopped every time to live for an hour, and one
0.9 s slow cut lives short, because a lag under a second was taken for none. The simulation missed both: nothing watched a time to live run down,
and its smallest step was 2 s.

| option | why not |
| --- | --- |
| refuse keys that may have expired | one clock a year fast would refuse every key with a time to live |
| run on the time since boot alone | it may be a tenth off, so it must be discounted, and falls 7 minutes behind in an hour |
| **use that reckoning to say which clock is wrong** | chosen. Refusing is kept for when it can't tell |

Any other host may be a third witness. The first version of that counted a host's link to itself, so that one wrong clock seconded itself and expired keys. The
simulation found it in 2 of 8,000 seeds.

**Forwards.** A write that its forwarder had given up on could be logged after the tenant's next. Closing a host's old connection when it dials again would
order only writes through that host. A fixed deadline would fail writes that wait at a slow primary. So the forwarder's heartbeats renew a lease, which is checked as the write is logged.

The checker had let an unknown write land at any time. Treating it as a move that must be made or skipped by its reply made the search give up in 3 of 600 seeds. It is now
a spare move that lapses when a later command uses its keys, which missed under 1% of small wrong histories and blamed no sound one.

**Bug 12.5.** Refusing began only a minute past a key's end by the faster clock, so a key was served 12 s after its end when two hosts returned with clocks 19 s apart.
It now begins at 0.2 s. Only keys whose ends lie between the two clocks are refused, and only while nothing decides. The simulation's check of lives allowed for that minute.
