# 14.6 and 14.7: scripts that were stopped within their limits

## 14.7: garbage counted as memory

Lua 5.1 starts to collect once its memory has doubled, so a script that held 34 MiB reached 64. It has no emergency collection, and an allocator may not start one.

| option | |
| --- | --- |
| Collect from the instruction hook | 512 instructions can allocate the whole limit, and each coroutine has its own hook |
| A short pause for all scripts | Small scripts would pay for it |
| **The allocator sets the collector's pause and step** | Chosen. Above 16 MiB, a whole cycle runs when half of the room is gone. Smaller states are untouched |

The test, in `scripts.txt`, holds 36 and 56 MiB beside 60 MB of garbage.

## 14.6, which is open

Lua 5.1 hashes at most 32 bytes of a string, so long strings that differ elsewhere share one chain. The hash is internal to the library, and can't be replaced from outside.
A cure needs a patched copy of Lua, as Redis has, or another interpreter. Neither has been tried.
