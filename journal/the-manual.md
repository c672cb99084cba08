# Shortening the manual

**The problem.** At bba654b7 the README had 3,265 words, two thirds of them open bugs, and with `docs/` it came to 68,000 by `wc -w`. Pages had gained a sentence for each fix, and said "from format 5" where a reader only wants today.
The aim was a README of about 1,000 words, and under 55,000 in all. It came to about 1,100 and 54,750.

## What was done

| kind of text | where it went |
| --- | --- |
| open bugs | `docs/known-issues.md`, which the audit now reads. The README names the worst, and a test checks that those are open |
| steps for upgrades from old formats | the changelog, which the count leaves out |
| inner workings, rare corners and figures of earlier builds | [a page here](left-the-manual.md) |
| which format added each field | one table on that page |
| tables with a long sentence in each cell | lists. `wc` counts a table's bars as words, so part of the saving is only that |
| the same fact on two pages | one page, and a link |

`replication.md` and `promises.md` were written anew. Each begins with an example, and gives a week's figure before the rule.

**Not done.** Dropping the pages on formats would have saved 8,000 words at once, but old disks and backups can be read only with them.

## The promises, beside 0.5's

A second model compared the two pages too. Two promises had become weaker with no need, and were restored:

- A shortage of CPU had been added to the excuses for a late rewrite at short intervals. It is a known issue instead ([16.161](bugs/16.161-late-rewrites-in-the-audit.md)).
- One wrong clock had become a covered fault only in a cluster of several machines. On one machine it excuses only expiries and reported times, as before.

These remain weaker than 0.5's, each as the price of a fix: [a restart of three members of etcd needs all three](etcd-old-folders.md), [the time needs a second machine](one-machine-or-several.md), and [`purged_through` is unknown while a holder is away](proved-or-unknown.md).
Three bugs [became stated limits](limits-with-no-fix.md), and so did [one scene of late writes](late-writes.md).

## A walk through it

The model that had shortened the pages ran the README and the tutorial, on a build of bba654b7. By the manual's commands it then imported a running Redis, split it, rewound it, and proved a deletion. It was no stranger to them, so this finds untrue statements, not unclear ones.

| stumble | what was done |
| --- | --- |
| The receipt named the database as a copy of itself | Fixed: [29.170](bugs/29.170-a-copy-of-itself.md) |
| `db purge --archive` destroys earlier moments without asking, though the manual said that destructive commands ask | The manual says so |
| The runbook did not say where `ca.pem` is, or that a receipt needs `--archive` to cover the archive | It does |
| `db show` calls a follower `backup` | The glossary says so. Programs read that word |
| A purge names the archive once for each partition, and again for each that a rewind replaced | Left. It is long, but true |
