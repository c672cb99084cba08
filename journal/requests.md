# What a request costs: SET and GET

## Where it started

Both miss their targets, and no second design was tried. Shares of the primary's CPU:

| | kernel | LZ4 | expanding a block's keys | the rest |
| --- | --- | --- | --- | --- |
| SET | 59% | | | 41% |
| GET, a cache of a tenth | 57% | 9% | 4% | 30% |
| the same, pipeline 16 | 30% | 21% | 9% | 40% |

A server that only answers `+OK` costs 7 to 8 us a request ([event-loop.md](event-loop.md)), against 16
for a cached GET. With a small cache and scattered hot keys, most of a cached block is cold,
so a cache of rows is the next thing to try.
