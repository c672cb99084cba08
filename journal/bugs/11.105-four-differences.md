# 11.105: four small differences from Redis

**Found by** a tester of clients.

| how it showed | the fix | the test |
| --- | --- | --- |
| `XGROUP SETID` refused `-` and `+` | It takes them. `CREATE` does not, as in Redis | `test_a_group_can_be_set_to_either_end` |
| A client in `XREADGROUP BLOCK` heard of its stream's `DEL` up to 2 s late, as `NOGROUP` | A delete wakes the key's readers, and a consumer gets `UNBLOCKED` (format 3) | `Precedence.AConsumerHearsAtOnceThatItsStreamHasGone` |
| In a script, `tostring(tonumber(cursor))` spoiled a cursor of `HSCAN`, which may have 15 digits. It is [bug 2.14](2.14-cursors-in-scripts.md) by another way in | Cursors are multiples of ten, so Lua's 14 digits hold them, and a script may give one with an exponent. Older cursors still work | `test_a_collections_cursor_survives_being_a_number` |
| A script could not call `INFO` | It can, without the fields about connections and the database | `test_a_script_can_ask_for_info` |

**What lost.** Shorter cursors would have changed the meaning of those that clients already hold.

**The cost.** Deleting a stream costs each of its blocked readers one more try. A range delete still wakes nobody, so a consumer hears of a `FLUSHDB` within 2 s.

A tester of the fix found that under `setresp(3)` a script got `INFO` with `txt:` in front. It now gets Redis's table.
