# An end is an end

## The problem

Five rounds of fixes had made [a write's age](late-writes.md) an upper bound. Five more scenes were then found on real processes, and none was about age.

| scenes | what was trusted |
| --- | --- |
| [30.124, 30.127, 30.128](bugs/30.128-a-reply-proved-nothing.md) | That a client which takes a reply after its end has only stopped sending. A load balancer takes it too, and a machine that has gone sends no reset |
| [30.60, 30.61](bugs/30.60-a-look-that-was-too-old.md) | A look for the client that was made before a newer write passed |

A sixth, [30.20](bugs/30.20-closes-by-the-host.md), was a close that no primary was told of.

## The rule

It is `KeepingFence::Judge`, for local and forwarded writes alike. The look is the one of before: at once for a local write, and by the call back for a forwarded one.

1. **A late write of a client that had ended by the look** runs only if it takes nothing, and no other connection has written one of its keys since that client was last known to be there.
2. **A late write that was passed on one of its keys needs a newer look.** A local one gets that on the spot. A forwarded one is sent back, and holds its keys next time, or all keys if a script had not declared them.
3. **Every end is told to the primary,** whichever side closed, and however young the write is.

Nobody asks at the head of a line, and a write is sent back for being passed twice at most, so [25.1](bugs/25.1-late-writes-made-each-other-late.md) does not return.

It retires `AwaitEcho`'s verdict, `OnReply`, `replied_`, `replied_after_end_`, `kEndFollows`, `MayHaveGone`, `IsOnTrust`, `MustHaveClient`,
and the manual's bound about a close after a reply. A reset still counts as a close. It adds `host/write_history.*`, and more lines than it removes.

**The keys** are those of the commands that really ran, also inside scripts, and whether or not they changed anything. A script's reads count as its writes when it is the newer one.

**Last known to be there** is the later of two moments. One is when the connection's last write came to this primary, if the look then found no end. That needs no clock, and keeps the span short for a load that has run for minutes.
The other is when the write may have reached its host, if no time was lost since. With neither, or if that is before the primary's election, or the history has forgotten it, the write is dropped.

A late write that is not in a pipeline is still dropped at its own host, without asking. It has most likely been given up, and in an overload it must buy no work.

## Options that lost

None of these was built.

| option | why |
| --- | --- |
| Ask the memtable, as `WATCH` does | It knows nothing of a `DEL` of an absent key, which a late `SET` would undo. It can't tell whose write it has, and a load's own flushes make it forget |
| Any other write of the database counts as a race | No load through `nc` would finish beside a single other client |
| A table of times by hash, with no keys | With 100,000 keys in a load's tail, one chance collision is certain on a busy host |
| Treat every write as late, and read no clock | A write that is sent and closed at once would be dropped, and all writers of a key would wait for a slow forwarder |
| A late script always holds every key | A job queue on a slow host would stop its whole database |

## Wrong guesses

- **That the primary can tell lateness by itself, given the write's age as it left.** The new stories lost a write whose primary's clocks had stood still twice. The answer to the call back now says that it is late.
- **That a passed write could be sent back from the moment that it seems late.** With a forwarder 0.2 s away a write seems 0.501 s old as it is logged, of which 0.1 s is the margin for unseen stalls. Its second try held its key, and `SlowForwarder` failed.
  Stalls are now noticed from 90 ms, and the 10 ms that this frees are spent there. The edge has only moved: see the costs.
- **That over a link of 0.3 s no write can land while it is young.** One story in 2,800 failed, with one shard and with three: its client closed at 0.12 s, and its primary stood still with all clocks from 0.41 s, and logged the write as it woke.
  Nobody can tell that from a write that was logged just before the pause. Stories whose client gives up early now leave that pause out.
- **That a second try is only slower.** It counted against `--max-ops` again, so a tenant at half of its limit had writes refused, in `PartitionLimits`. It no longer counts.
- **That a slow link alone shows 30.60 and 30.61.** Over an idle one the first try lapses, and the second finds the close. The client must have just written.

[A test on real processes](bugs/31.175-what-the-rule-for-ends-missed.md) then found eight more, two of them losses.

## What it costs

- Each write command hashes its keys, and each batch adds them to a queue of at most 4 MiB for each shard.
- Where a forwarded write takes over 0.41 s and its key is busy, it crosses twice, and that key's other writers wait for one round trip. Before, that began once it took 0.4 s to arrive.
- A client whose input is backed up gets `TRYAGAIN` for a write that was passed on its key while young, and is then late. No look could show its close.
- A load that only stops sending gets `TRYAGAIN` from its first late pop, or write of a key that another client has written since its end, or after a change of primary.
  So does a short, slow one that begins within 0.4 s of another's write of its keys.
- Each late batch of such a load that is forwarded waits for another host's clock.

## What is still open

The bounds of [the earlier page](late-writes.md#what-no-rule-can-cure) stand, but for the close after a reply. A pop can still take a job while the news of its client's end is on its way to the primary.
