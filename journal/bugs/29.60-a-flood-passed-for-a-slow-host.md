# 29.60 to 29.62: A flood passed for a slow host

**Found by** CI on a slow machine. 4,000 connections of one tenant made their host step aside, and its neighbour waited for a second.
To repeat it, a cluster was given two cores, and so were 4 or 12 programs that never rest. Each of those needs a session of its own, since the kernel shares cores among sessions first.
Six in one session changed nothing.

**Wrong guesses,** checked on 0.5, which fails in the same way. There were no long turns: on a sound machine the longest took under 50 ms, and the whole flood cost the loop a second.
Sockets held under 300 MiB, and the kernel's pressure begins at 8 GiB.

## 29.60: Links waited behind a tenant's sockets

A turn of the loop takes 256 ready sockets from epoll, and the rest wait in line. With 4,000, a link to a peer waited for 16 turns.
[A host excuses](../failing-hosts.md) a round trip for two turns, so it put the other 14 down to its network. Silence is counted on the same links, and reads from the disk end in the same line.

**Fix.** After a full batch, the loop asks `poll` about members' links and the disk's ring, and serves those too. A turn that is not full does nothing new.

| not taken | why |
| --- | --- |
| Take every ready socket in one turn | Timers, and so heartbeats, would wait for all of them |
| Excuse the whole line | The neighbour's write would still wait in it at each step |
| A second epoll for members | Each of their packets would pay for it, flood or not |

A neighbour's own socket still waits in the line, once for each request.

**Test.** `StreamTest.OnlyAMemberIsReadAheadOfACrowd`: without the fix 1,823 others are served during a round trip. The simulation has no such line.

## 29.61: A quiet tenant was told that it asks for too much

Any rest of 100 ms beside a neighbour counted as a shortage of time. A write of 200 KiB rests for three turns, and on a slow machine those take that long.
Now a rest counts only if the tenant's own work went on meanwhile. The test is `ALongRest.IsAShortageOnlyBehindTheTenantsOwnWork`.
It is the likely cause of the flood test's failures with "held back", which were not met again here.

## 29.62: A lap was charged for the waits of the whole process

A host times its processor by a lap of 10 ms of work, less what its other threads ran meanwhile. But where cores are shared out by process, those threads also make it wait for other programs.
So a busy host seemed several times as slow as its idle peers, and when it stepped aside the flood did the same to the next.
The lap now counts only its own part of what was lost. The test is `ProcessTest.ALapLosesOnlyItsOwnPartOfWhatOtherProgramsTake`.

The cost: where cores are shared out by thread, a busy host on a crowded core now measures less than an idle one would.
In one run each of `limping-crowded` and `limping-busy`, on a loaded machine, the slow host still stepped aside, and no other did. Write p99 after the first 5 s was 48 ms in both, and 413 and 46 without this change.

## What each gained

Runs of `test_a_tenant_that_hoards_is_refused_and_named` in which a host stepped aside:

| programs beside the cluster, on two cores | before | with 29.60 | and 29.62 |
| --- | --- | --- | --- |
| 4 | 3 of 6, twice for its network | 0 of 6 | 0 of 6 |
| 12 | 6 of 6, four times for its network | 4 of 10, all for its processor | 0 of 6 |

With 12, the neighbour's longest wait went from 3.6 to 9.1 s, to 1.2 to 1.7 s.
With 4, the flood at the HTTP port made a host step aside in its one run with 29.60 alone, and in none of five with both.
