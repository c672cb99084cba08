# 21.26: small differences from Redis that were not listed

**Found by.** A test of clients and applications, by a model that had not written them.

| how it showed | cause and fix |
| --- | --- |
| `SORT ... BY ... ALPHA` put a list's elements with equal weights in their own order | Redis does that only for numbers. They now keep the list's order |
| `math.randomseed` gave other numbers, so seeded buckets moved | another generator. It is now that of `lrand48` |
| no `table.foreach`, `table.foreachi`, `cjson.new` or `redis.acl_check_cmd` | they were left out. The first two pay for each call, so a script can still be stopped |
| `cjson.decode` took `.5` | `strtod` saw it first |
| `OBJECT ENCODING` never said `intset` | it did not look at the members. It now reads up to 512 |

**Why it was missed.** The comparison with Redis draws none of these.

**Tests.** `test_sort_by_equal_texts`, `test_less_used_parts_of_lua` and `test_encodings_of_sets`, each against `redis-server`.
