# 25.22: an export that Redis 8.12 would not start on

**Found by** trying faults that others have reported of Redis.

**The cause.** As in Redis 7.0, `XGROUP ... ENTRIESREAD` and `XSETID ... ENTRIESADDED` can leave a group with more entries read than its stream was given. Redis 8.12 refuses a whole file for that.

**The fix.** `Dumper` caps the count, for exports, `DUMP` and `redis-cli --rdb` alike. Capping it in the commands would change their answers from Redis 7.0's, and miss what is stored already.

**The test.** `test_no_exported_group_has_read_more_than_was_added` reads the counts back through Redis 7.0. Redis 8.12 itself was not tried.
