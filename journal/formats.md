# Formats that can change

## The problem

The first release refuses a record with a field that it doesn't know. So during a rolling upgrade no message or stored record could grow,
and nearly every one had to.

## What was chosen

One number for the cluster, in the catalog and in each folder's label, that an operator raises once every node is new.

- **A version in each record** would let old and new readers negotiate. But the released reader can't skip a field, so it would have helped
  only the upgrade after this one.
- **Writing only the first fields until the upgrade** was the first plan. Leaving out later fields *while they are at their defaults* turned
  out simpler: most code encodes without knowing the format, and a manifest has one checksum on old and new hosts. Reports and hints,
  which are always set, are marked advisory and are dropped instead.

## Wrong guesses

- At first, setting a later field at format 1 aborted, as a bug should. But nodes hear of the rise at different moments, so a sound node
  can be handed such a field and pass it on. Now the simulation counts them instead: a fifth of its trials begin at format 1, and fail on the first.
- "A new cluster begins at the newest format" looked like "an empty catalog does". A lost catalog is empty too, and may have old nodes
  around it. So `neap init` and `neap up` write the first format into a new cluster's config files, and nothing is inferred.
- A node's record can't say that it is new, since it may have gone back. `--finish` asks every node, and silence counts as old.

## Namesakes in a rebuild

A rebuild ordered databases of one name by their creators' clocks, and dropped the earlier. A slow clock made it drop the live one. A
generation number would restart at zero after a rebuild had lost the tombstones, and so would lie too. A record now lists the ids of its
predecessors, which is proof or is nothing. With no proof, the loser of the name is set aside and not erased.

## How it is checked

`make test` builds 27fa33d from the history. A loaded cluster of it is upgraded in part, taken back, upgraded whole and finished, with
purges at each stage, and its clients' history must be linearizable.

Since version 0.4, only the last release runs beside the new one: see [Old formats](old-formats.md).
