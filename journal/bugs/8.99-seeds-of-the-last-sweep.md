# 8.99 and 8.104: seeds in which the simulation was wrong

A sweep of the simulation found each. The seeds are those of ba63e99, and with the corrected checks they pass on the same product.

| bug | seed | what it reported | why that was wrong | the check now |
| --- | --- | --- | --- | --- |
| 8.99 | 704517 | A host that restarted with one of its two disks stuck kept a deleted value on the other. | The deadline passed in the 10 s that a start waits for a label. A host that is away [purges when it returns](../../docs/promises.md#purging), and this one did, and claimed nothing before. | The host has 2 s from its return, and only if it is back within 15 s. |
| 8.104 | 803995 | A database lacked a copy beside a host with a slow processor. | All three copies worked. That host ran for 20 ms in every 291.6, which is 7/6 of the 250 ms between checks, so every check found it paused. | A slow host's pauses don't count against its copy. It must still be in sync. |
| | 2317 | Writes stopped beside a disk that was not mounted. | The simulated operator set a quota, with an unknown outcome, and that swap applied after it had seen that there was none. | It changes the record, so that no such swap can apply. |

`Folders.WhatCameDueWhileOneHeldUpTheStartIsPurgedFromTheOtherAtOnce` tells the story of 8.99 directly. The wait itself is a bug: [10.22](10.22-a-start-beside-a-stuck-disk.md).

**Wrong guess.** 8.99 was first read as a claim of too much. The trial prints each replica's state when it gives its verdict, which was 4 s after it had found the value.
