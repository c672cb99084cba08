# What stock tools ask, and which slot is hot

The Prometheus exporter had no figures for commands, and ignored a keyspace line without `expires`. `valkey-cli` offered help for commands that Neap lacks. `why` could not name a slot that was too hot.
Only the chosen options were built. The machine was busy, the data was in memory, and links had no TLS.

## `INFO commandstats`

| option | verdict |
| --- | --- |
| Time each command on the primary | Two looks at the clock would be several percent of a pipelined `GET`. A batch that runs again would count twice. |
| An array of all commands for each tenant | About 4 KB for each, however few it uses. |
| **Count on the client's host, and share a batch's time among its commands** | Chosen. That time is taken already. A tenant has 24 bytes for each command that it has used, and nothing on a host that it has not logged in to. |

So `usec` is a wait, with the commit, and a command that the host answers by itself has none. `failed_calls` would need the host to read each reply, and is left out.

These are the shares of a host's samples under `perf` that fell in the counting, inlined code included. Each is from one run of 3 s on 16 connections. The limit was 2%.

| `GET` | `GET`, pipelines of 16 | `SET`, likewise | `PING`, likewise |
| --- | --- | --- | --- |
| 0.19% | 0.14% | 0.13% | 0.54% |

## `expires` and `avg_ttl`

A count of keys now sums their times to live too. At format 3 the primary can't send that, so the line has only `keys`. A hash whose fields all expire counts as a key that expires.

**This has a price.** A slice with one run and no unflushed write was counted from the run's summary, if none of its keys had expired yet. A summary does not say how many keys expire, so a run that has any is now walked.
`DBSIZE` of a million such keys, just after a rewrite, took 0.4 to 1 ms and now takes 95 to 101. A slice that has been written since its rewrite was always walked. Two more numbers in each summary would win that back, but change the files' layout.

The exporter sends `INFO ALL`, which never counts, since a scrape every 15 s would keep a large tenant counting for good. It therefore shows no keys until some client has counted through that host.

## `COMMAND DOCS`

Summaries alone would have been worse than the old error, after which `valkey-cli` falls back on its own hints for arguments. So each command has one line of text, with its syntax, which is parsed on first use.
A test holds each line to its command's arity.

## A slot that is too hot

Waiting until a hot partition has only one slot, as `why` does for size, would hardly ever fire: splits for heat stop once each host leads one partition. Counting slots all the time would have the desks' threads share a counter for the hottest key.
So `why` asks each primary's host whether it is hot, and only then has it count one partition's commands by slot, for a second. A slot is named if its share would still be worth a split: 0.4 of a core.

It counts commands, not their cost, so rare heavy scripts among many cheap commands mislead it. I had guessed that a script's own commands were counted, and a quarter of a second saw only three calls.
On real processes it named the right slot under a million `INCR`s a second, and under 5,000 scripts. A million `GET`s a second of one key drew no warning, and nor did `INCR`s in shorter pipelines. Presumably the loop was not hot then; that was not measured.
