# 2.18: scripts got other values than in Redis

| what | cause | fix |
| --- | --- | --- |
| `redis.call` with about 7,997 values wrote, and then raised an error | its arguments left no room on Lua's stack for the reply | they are dropped first |
| `big_number` and `verbatim_string` became empty arrays | they were not known | they are written as Redis writes them |
| `rawget(_G, 'cjson')` was nil, and `pairs(bit)` was empty | the libraries are empty read-only views | `rawget`, `next` and `pairs` see through a view, and never give away the table behind it |
| a set's `SORT BY nosort` was unsorted | only `STORE` forced an order | so does a script |

**Test.** `test_scripts.py` compares each with a real Redis.

**Cost.** `next`, `pairs` and `rawget` look for a metatable first. Not measured.
