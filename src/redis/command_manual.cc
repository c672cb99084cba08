// The text behind COMMAND DOCS. See redis/command_docs.h for its notation.
#include "redis/command_docs.h"

namespace neap::redis {
namespace {

constexpr std::string_view kManual = R"(
# string
append key value: Adds bytes to the end of a string, and gives its new length.
decr key: Takes one from a counter.
decrby key amount: Takes a whole number from a counter.
delifeq key value: Deletes a string if it has just this value.
get key: Reads a string.
getdel key: Reads a string, and deletes it.
getex key [EX seconds|PX milliseconds|EXAT unix-seconds|PXAT unix-milliseconds|PERSIST]: Reads a string, and changes when it expires.
getrange key start end: Reads a string's bytes from one offset through another.
getset key value: Stores a string, and gives the one that it replaces.
incr key: Adds one to a counter.
incrby key amount: Adds a whole number to a counter.
incrbyfloat key amount: Adds a number that may have a fraction to a counter.
lcs key other-key [LEN] [IDX] [MINMATCHLEN length] [WITHMATCHLEN]: Gives the most bytes that two strings have in the same order.
mget key...: Reads several strings at one moment.
mset (key value)...: Stores several strings at one moment.
msetnx (key value)...: Stores several strings, unless any of the keys exists.
psetex key milliseconds value: Stores a string for so many milliseconds.
set key value [NX|XX|IFEQ old-value] [GET] [EX seconds|PX milliseconds|EXAT unix-seconds|PXAT unix-milliseconds|KEEPTTL]: Stores a string in place of whatever the key held.
setex key seconds value: Stores a string for so many seconds.
setnx key value: Stores a string, unless the key exists.
setrange key offset value: Writes over a string's bytes from an offset on.
strlen key: Counts a string's bytes.
substr key start end: An old name for GETRANGE.

# bitmap
bitcount key [start end [BYTE|BIT]]: Counts the ones in a string.
bitfield key [GET encoding offset|SET encoding offset value|INCRBY encoding offset amount|OVERFLOW (WRAP|SAT|FAIL)]...: Reads and changes integers that are packed in a string.
bitfield_ro key [GET encoding offset]...: Reads integers that are packed in a string.
bitop (AND|OR|XOR|NOT) destination key...: Combines strings bit by bit, into another.
bitpos key bit [start [end [BYTE|BIT]]]: Says where a string has its first zero or one.
getbit key offset: Reads one bit of a string.
setbit key offset bit: Writes one bit of a string, and gives the old one.

# generic
copy source destination [DB family] [REPLACE]: Gives another key the same value and expiry.
del key...: Deletes keys, and says how many there were.
delrange start end: Deletes the keys from start up to end, at one cost however many there are.
dump key: Gives a value in the form that RESTORE takes.
exists key...: Counts those of the keys that have a value.
expire key seconds [NX|XX|GT|LT]: Has a key expire in so many seconds.
expireat key unix-seconds [NX|XX|GT|LT]: Has a key expire at a given second.
expiretime key: Gives the second at which a key expires.
keys pattern: Lists the matching keys in order, all from one moment.
move key family: Takes a key to another column family.
object: Tells of how a value is held.
object|encoding key: Names a value's encoding, in Redis's terms.
persist key: Takes away a key's expiry.
pexpire key milliseconds [NX|XX|GT|LT]: Has a key expire in so many milliseconds.
pexpireat key unix-milliseconds [NX|XX|GT|LT]: Has a key expire at a given millisecond.
pexpiretime key: Gives the millisecond at which a key expires.
pttl key: Says how many milliseconds a key has left.
randomkey: Picks some key.
range start end [LIMIT count]: Lists the strings from start up to end with their values, all from one moment.
rename key new-key: Gives a value another key, in place of whatever that held.
renamenx key new-key: Gives a value another key, unless that exists.
restore key ttl payload [REPLACE] [ABSTTL] [IDLETIME seconds] [FREQ frequency]: Stores what DUMP gave.
restore-asking key ttl payload [REPLACE] [ABSTTL] [IDLETIME seconds] [FREQ frequency]: The same as RESTORE. A Redis cluster sends it for MIGRATE.
scan cursor [MATCH pattern] [COUNT count] [TYPE type]: Lists the next few keys, in order.
sort key [BY pattern] [LIMIT offset count] [GET pattern]... [ASC|DESC] [ALPHA] [STORE destination]: Puts a collection's items in order, and gives or stores them.
sort_ro key [BY pattern] [LIMIT offset count] [GET pattern]... [ASC|DESC] [ALPHA]: As SORT, but never stores.
touch key...: The same as EXISTS, since no key is ever evicted.
ttl key: Says how many seconds a key has left.
type key: Says what kind of value a key has.
unlink key...: The same as DEL.
wait replicas timeout: Counts the followers that are in sync. They have every answered write already.
waitaof local replicas timeout: As WAIT. Every answered write is on their disks, and on the primary's.

# hash
hdel key field...: Deletes fields of a hash.
hexists key field: Says whether a hash has a field.
hexpire key seconds [NX|XX|GT|LT] FIELDS count field...: Has fields expire in so many seconds.
hexpireat key unix-seconds [NX|XX|GT|LT] FIELDS count field...: Has fields expire at a given second.
hexpiretime key FIELDS count field...: Gives the second at which each field expires.
hget key field: Reads a field of a hash.
hgetall key: Reads a whole hash.
hgetdel key FIELDS count field...: Reads fields of a hash, and deletes them.
hgetex key [EX seconds|PX milliseconds|EXAT unix-seconds|PXAT unix-milliseconds|PERSIST] FIELDS count field...: Reads fields of a hash, and changes when they expire.
hincrby key field amount: Adds a whole number to a field.
hincrbyfloat key field amount: Adds a number that may have a fraction to a field.
hkeys key: Lists the names of a hash's fields.
hlen key: Counts a hash's fields.
hmget key field...: Reads several fields of a hash.
hmset key (field value)...: As HSET, but answers OK.
hpersist key FIELDS count field...: Takes away fields' expiries.
hpexpire key milliseconds [NX|XX|GT|LT] FIELDS count field...: Has fields expire in so many milliseconds.
hpexpireat key unix-milliseconds [NX|XX|GT|LT] FIELDS count field...: Has fields expire at a given millisecond.
hpexpiretime key FIELDS count field...: Gives the millisecond at which each field expires.
hpttl key FIELDS count field...: Says how many milliseconds each field has left.
hrandfield key [count [WITHVALUES]]: Picks fields of a hash by chance.
hscan key cursor [MATCH pattern] [COUNT count] [NOVALUES]: Lists the next few fields of a hash.
hset key (field value)...: Stores fields in a hash, and says how many are new.
hsetex key [NX|XX] [FNX|FXX] [EX seconds|PX milliseconds|EXAT unix-seconds|PXAT unix-milliseconds|KEEPTTL] FIELDS count (field value)...: Stores fields in a hash, with an expiry.
hsetnx key field value: Stores a field, unless the hash has it.
hstrlen key field: Counts the bytes of a field's value.
httl key FIELDS count field...: Says how many seconds each field has left.
hvals key: Lists the values of a hash's fields.

# list
blmove source destination (LEFT|RIGHT) (LEFT|RIGHT) timeout: As LMOVE, but waits for an item.
blmpop timeout numkeys key... (LEFT|RIGHT) [COUNT count]: As LMPOP, but waits for an item.
blpop key... timeout: Takes the head of the first list that has one, or waits for that.
brpop key... timeout: Takes the tail of the first list that has one, or waits for that.
brpoplpush source destination timeout: As RPOPLPUSH, but waits for an item.
lindex key index: Reads the item at a place in a list.
linsert key (BEFORE|AFTER) pivot item: Puts an item next to another.
llen key: Counts a list's items.
lmove source destination (LEFT|RIGHT) (LEFT|RIGHT): Takes an item from an end of one list to an end of another.
lmpop numkeys key... (LEFT|RIGHT) [COUNT count]: Takes items from an end of the first list that has any.
lpop key [count]: Takes items from a list's head.
lpos key item [RANK rank] [COUNT count] [MAXLEN length]: Says where a list has an item.
lpush key item...: Puts items at a list's head.
lpushx key item...: As LPUSH, but only if the list exists.
lrange key start stop: Reads a list from one place through another.
lrem key count item: Deletes copies of an item from a list.
lset key index item: Replaces the item at a place in a list.
ltrim key start stop: Keeps only a list's items from one place through another.
rpop key [count]: Takes items from a list's tail.
rpoplpush source destination: Takes an item from one list's tail to another's head.
rpush key item...: Puts items at a list's tail.
rpushx key item...: As RPUSH, but only if the list exists.

# set
sadd key member...: Puts members in a set, and says how many are new.
scard key: Counts a set's members.
sdiff key...: Lists the members of the first set that no other has.
sdiffstore destination key...: Stores what SDIFF would list.
sinter key...: Lists the members that all the sets have.
sintercard numkeys key... [LIMIT limit]: Counts what SINTER would list.
sinterstore destination key...: Stores what SINTER would list.
sismember key member: Says whether a set has a member.
smembers key: Reads a whole set.
smismember key member...: Says of each member whether a set has it.
smove source destination member: Takes a member out of one set, and puts it in another.
spop key [count]: Takes members out of a set by chance.
srandmember key [count]: Picks members of a set by chance.
srem key member...: Deletes members of a set.
sscan key cursor [MATCH pattern] [COUNT count]: Lists the next few members of a set.
sunion key...: Lists the members that any of the sets has.
sunionstore destination key...: Stores what SUNION would list.

# sorted-set
bzmpop timeout numkeys key... (MIN|MAX) [COUNT count]: As ZMPOP, but waits for a member.
bzpopmax key... timeout: Takes the highest member of the first sorted set that has one, or waits for that.
bzpopmin key... timeout: Takes the lowest member of the first sorted set that has one, or waits for that.
zadd key [NX|XX] [GT|LT] [CH] [INCR] (score member)...: Gives members their scores in a sorted set.
zcard key: Counts a sorted set's members.
zcount key min max: Counts the members between two scores.
zdiff numkeys key... [WITHSCORES]: Lists the members of the first sorted set that no other has.
zdiffstore destination numkeys key...: Stores what ZDIFF would list.
zincrby key amount member: Adds to a member's score.
zinter numkeys key... [WEIGHTS weight...] [AGGREGATE (SUM|MIN|MAX)] [WITHSCORES]: Lists the members that all the sorted sets have.
zintercard numkeys key... [LIMIT limit]: Counts what ZINTER would list.
zinterstore destination numkeys key... [WEIGHTS weight...] [AGGREGATE (SUM|MIN|MAX)]: Stores what ZINTER would list.
zlexcount key min max: Counts the members between two names.
zmpop numkeys key... (MIN|MAX) [COUNT count]: Takes members from an end of the first sorted set that has any.
zmscore key member...: Reads several members' scores.
zpopmax key [count]: Takes a sorted set's highest members.
zpopmin key [count]: Takes a sorted set's lowest members.
zrandmember key [count [WITHSCORES]]: Picks members of a sorted set by chance.
zrange key start stop [BYSCORE|BYLEX] [REV] [LIMIT offset count] [WITHSCORES]: Lists the members between two ranks, scores or names.
zrangebylex key min max [LIMIT offset count]: Lists the members between two names.
zrangebyscore key min max [WITHSCORES] [LIMIT offset count]: Lists the members between two scores.
zrangestore destination source start stop [BYSCORE|BYLEX] [REV] [LIMIT offset count]: Stores what ZRANGE would list.
zrank key member [WITHSCORE]: Counts the members below this one.
zrem key member...: Deletes members of a sorted set.
zremrangebylex key min max: Deletes the members between two names.
zremrangebyrank key start stop: Deletes the members between two ranks.
zremrangebyscore key min max: Deletes the members between two scores.
zrevrange key start stop [WITHSCORES]: Lists the members between two ranks, from the top down.
zrevrangebylex key max min [LIMIT offset count]: Lists the members between two names, from the top down.
zrevrangebyscore key max min [WITHSCORES] [LIMIT offset count]: Lists the members between two scores, from the top down.
zrevrank key member [WITHSCORE]: Counts the members above this one.
zscan key cursor [MATCH pattern] [COUNT count]: Lists the next few members of a sorted set.
zscore key member: Reads a member's score.
zunion numkeys key... [WEIGHTS weight...] [AGGREGATE (SUM|MIN|MAX)] [WITHSCORES]: Lists the members that any of the sorted sets has.
zunionstore destination numkeys key... [WEIGHTS weight...] [AGGREGATE (SUM|MIN|MAX)]: Stores what ZUNION would list.

# stream
xack key group id...: Tells a group that these entries are done with.
xadd key [NOMKSTREAM] [(MAXLEN|MINID) [=|~] threshold [LIMIT count]] (*|id) (field value)...: Puts an entry at a stream's end, and gives its id.
xautoclaim key group consumer min-idle-time start [COUNT count] [JUSTID]: Finds entries that have long been pending, and hands them to a consumer.
xclaim key group consumer min-idle-time id... [IDLE milliseconds] [TIME unix-milliseconds] [RETRYCOUNT count] [FORCE] [JUSTID] [LASTID id]: Hands these pending entries to a consumer.
xdel key id...: Deletes entries of a stream.
xgroup: Manages a stream's groups.
xgroup|create key group (id|$) [MKSTREAM] [ENTRIESREAD count]: Adds a group, which reads what comes after an id.
xgroup|createconsumer key group consumer: Adds a consumer to a group.
xgroup|delconsumer key group consumer: Forgets a consumer, and what is pending for it.
xgroup|destroy key group: Forgets a group.
xgroup|setid key group (id|$) [ENTRIESREAD count]: Has a group read on from another id.
xinfo: Describes a stream and its readers.
xinfo|consumers key group: Describes each consumer of a group.
xinfo|groups key: Describes each group, with its exact lag.
xinfo|stream key: Describes a stream.
xlen key: Counts a stream's entries.
xpending key group [[IDLE min-idle-time] start end count [consumer]]: Tells of what a group has read and not acknowledged.
xrange key start end [COUNT count]: Lists the entries between two ids.
xread [COUNT count] [BLOCK milliseconds] STREAMS key... id...: Lists what streams have after these ids, and may wait for some.
xreadgroup GROUP group consumer [COUNT count] [BLOCK milliseconds] [NOACK] STREAMS key... id...: As XREAD, but each new entry goes to only one of a group's consumers.
xrevrange key end start [COUNT count]: Lists the entries between two ids, newest first.
xsetid key id [ENTRIESADDED count] [MAXDELETEDID id]: Changes the id that a stream takes for its last.
xtrim key (MAXLEN|MINID) [=|~] threshold [LIMIT count]: Deletes a stream's oldest entries.

# hyperloglog
pfadd key [item...]: Shows items to an estimate of how many different ones there are.
pfcount key...: Estimates how many different items these keys were shown.
pfmerge destination [source...]: Adds what other estimates were shown to one.

# geo
geoadd key [NX|XX] [CH] (longitude latitude member)...: Stores places in a sorted set.
geodist key member other-member [M|KM|FT|MI]: Says how far apart two places are.
geohash key [member...]: Gives each place's geohash.
geopos key [member...]: Says where each place is.
georadius key longitude latitude radius (M|KM|FT|MI) [WITHCOORD] [WITHDIST] [WITHHASH] [COUNT count [ANY]] [ASC|DESC] [STORE key|STOREDIST key]: Lists or stores the places near a point.
georadius_ro key longitude latitude radius (M|KM|FT|MI) [WITHCOORD] [WITHDIST] [WITHHASH] [COUNT count [ANY]] [ASC|DESC]: Lists the places near a point.
georadiusbymember key member radius (M|KM|FT|MI) [WITHCOORD] [WITHDIST] [WITHHASH] [COUNT count [ANY]] [ASC|DESC] [STORE key|STOREDIST key]: Lists or stores the places near another.
georadiusbymember_ro key member radius (M|KM|FT|MI) [WITHCOORD] [WITHDIST] [WITHHASH] [COUNT count [ANY]] [ASC|DESC]: Lists the places near another.
geosearch key (FROMMEMBER member|FROMLONLAT longitude latitude) (BYRADIUS radius|BYBOX width height) (M|KM|FT|MI) [ASC|DESC] [COUNT count [ANY]] [WITHCOORD] [WITHDIST] [WITHHASH]: Lists the places in a circle or a box.
geosearchstore destination source (FROMMEMBER member|FROMLONLAT longitude latitude) (BYRADIUS radius|BYBOX width height) (M|KM|FT|MI) [ASC|DESC] [COUNT count [ANY]] [STOREDIST]: Stores what GEOSEARCH would list.

# pubsub
psubscribe pattern...: Hears the channels that match.
publish channel message: Sends a message, and counts those who will hear it.
pubsub: Tells who is listening.
pubsub|channels [pattern]: Lists the channels that have subscribers.
pubsub|numpat: Counts the patterns that have subscribers.
pubsub|numsub [channel...]: Counts each channel's subscribers.
pubsub|shardchannels [pattern]: Lists the shard channels that have subscribers.
pubsub|shardnumsub [channel...]: Counts each shard channel's subscribers.
punsubscribe [pattern...]: Undoes PSUBSCRIBE.
spublish channel message: As PUBLISH, on a shard channel.
ssubscribe channel...: Hears these shard channels.
subscribe channel...: Hears these channels.
sunsubscribe [channel...]: Undoes SSUBSCRIBE.
unsubscribe [channel...]: Undoes SUBSCRIBE.

# scripting
eval script numkeys [key...] [argument...]: Runs Lua as one transaction.
eval_ro script numkeys [key...] [argument...]: As EVAL, but the script may not write.
evalsha sha1 numkeys [key...] [argument...]: As EVAL, for a script that the database knows.
evalsha_ro sha1 numkeys [key...] [argument...]: As EVALSHA, but the script may not write.
script: Manages the scripts that the database knows.
script|exists sha1...: Says of each script whether it is known.
script|flush [ASYNC|SYNC]: Forgets every script.
script|kill: Stops nothing, since a script that runs too long is stopped anyway.
script|load script: Keeps a script for EVALSHA, and gives its digest.

# transactions
discard: Drops the commands since MULTI.
exec: Runs the commands since MULTI, as one transaction.
multi: Holds the next commands back until EXEC.
unwatch: Undoes WATCH.
watch key...: Has the next EXEC do nothing if any of these keys changes first.

# connection
auth [database] password: Logs in to a database.
client: Tells of this database's connections, and manages them.
client|getname: Gives this connection's name.
client|id: Gives this connection's number.
client|info: Describes this connection.
client|kill (ID id|TYPE type|USER database|SKIPME (YES|NO))...: Closes connections of this database, on any host.
client|list: Describes this database's connections to every host.
client|setinfo (LIB-NAME name|LIB-VER version): Accepts a client library's name or version.
client|setname name: Names this connection.
echo message: Answers with the message.
hello [protocol [AUTH database password] [SETNAME name]]: Chooses RESP2 or RESP3, may log in, and describes the server.
ping [message]: Shows that the host answers.
quit: Has the host hang up.
reset: Makes this connection as it was when new, and logs it out.
select family: Chooses a column family by its number.

# server
command: Describes the commands that there are.
command|count: Counts the commands.
command|docs [command...]: Gives commands' summaries and arguments.
command|getkeys command [argument...]: Picks out the arguments that are keys.
command|info [command...]: Gives commands' arities, flags and places of keys.
command|list: Names every command.
config: Tells of settings. Only operators can change them.
config|get pattern...: Gives the settings that match, under Redis's names.
dbsize: Counts this column family's keys at one moment, which takes time.
flushall [ASYNC|SYNC]: Empties every column family of this database.
flushdb [ASYNC|SYNC]: Empties this column family.
info [section...]: Gives this database's own figures.
latency: Tells of slow requests.
latency|latest: Gives the last and the longest time in the slow log.
memory: Tells of sizes.
memory|usage key [SAMPLES count]: Estimates a key's bytes before compression.
psync id offset: Is refused, since no other server can follow a database.
replconf [option value]...: Takes what redis-cli --rdb says before SYNC.
role: Answers master, since every host takes writes.
slowlog: Tells of this database's slow batches on this host.
slowlog|get [count]: Lists the latest slow batches.
slowlog|len: Counts the slow batches that are remembered.
slowlog|reset: Forgets the slow batches.
sync: Sends a small database as an RDB file, for redis-cli --rdb.
time: Gives the database's time, by which its keys expire.

# cluster
asking: Changes nothing. Cluster clients send it.
cluster: Tells cluster clients which hosts lead this database's partitions.
cluster|info: Sums up the map of slots.
cluster|keyslot name: Says which slot a key of this name is in.
cluster|nodes: Gives the map as text, with a line for each host.
cluster|shards: Gives each host with its slots.
cluster|slots: Gives each range of slots with its host.
readonly: Changes nothing. Reads always go to the primary.
readwrite: Changes nothing. Cluster clients send it.

# sentinel
sentinel: Tells clients that expect a sentinel where this database is.
sentinel|get-master-addr-by-name database: Gives the primary's address.
sentinel|master database: Describes the primary.
sentinel|masters: Describes the primary, in a list of one.
sentinel|replicas database: Describes the followers.
sentinel|sentinels database: Lists other hosts to ask.
sentinel|slaves database: An old name for SENTINEL REPLICAS.
)";

}  // namespace

std::string_view CommandManual() { return kManual; }

}  // namespace neap::redis
