# Reading the archive back

**The problem.** The archive took its own word for what the store had. A primary remembered what it had put, and only listed its folder now and then. Commands destroyed replicas on that word.
Earlier fixes went scene by scene (25.10, 25.15, 25.16), and each left a neighbour open: see [30.120 and its kin](bugs/30.120-an-archive-that-was-never-read-back.md).

**The rule.** Nothing is destroyed for the sake of a moment until that moment has been read back. The newest moment is read back at a pace, and uploaded again if it is wrong.

## The design

- A `Scrubber` for each primary only reads. What it finds damaged, the writer's next sweep strikes from its listing. So damage and loss are mended by one path, the one that already went on from a listing.
- A rewind reads the way to its undo itself (`ProofOfPresent`), with the code that a restore uses. It reads all of it after the copy is restored, and only the new objects while writers are held.
- A drop asks the primaries (`Scrub`, format 7), since an operator who drops need not reach the store. It then stops writers in the records, as a rewind does, while the last writes are archived.

## Options

| question | chosen | what lost, and why |
| --- | --- | --- |
| How is a damaged part replaced? | under a later stamp. Readers try every copy of the file, so earlier moments are mended too | Deleting it and putting it again: a delete that got no answer may arrive after the new put. Overwriting it: a late put could bring back erased data |
| A lost segment? | shipped again if the replica still has those writes, and a snapshot in any case | Only a snapshot: the moments in between stay lost, though a small tenant's writes lie unflushed for days |
| When is the first pass? | at a point of the interval that the database's id and epoch pick | At once: every restart would download the fleet. After a whole interval: a database that fails over often is never read |
| Is each upload read back? | no | It doubles the traffic, and shows nothing of damage that comes later. The store checks each put's checksum |
| When does a rewind read? | just before its switch | Before it asks: the question and the copy may take hours |
| A drop that can't be proved? | it says so and asks, and `--yes` answers | Refusing: a store that is down would hold up the erasure of a tenant |

## Wrong guesses

- One pass an interval seemed enough. But every file is replaced once an interval too, so such a pass finds only about half of the damage before a rewrite makes it history. A database that is written to therefore also
  sweeps after 8 segments, and samples one shared part after each snapshot. A failed sample only begins a pass: the part may have been deleted by right.
- A record with an `origin` seemed to be an unfinished copy, which has nothing to prove. A partition that was split off keeps it, and was skipped. A test with three partitions showed that.
- Sweeps at other times made a test of erasures take 6.5 s, against its limit of 5. That was an older race: an erasure overtook unshipped log, and the retries of the log, the snapshot and the mark each doubled their rests.
  Such log now ends its chain at once, and a mark that someone waits for does not double its rest.

## What it costs

These are counted from the code, not timed.

- Each database is downloaded once an interval, two objects at a time for each shard. An idle one with one file takes 4 requests.
- A sweep, about 5 requests, for each 8 segments, which take 32. One get of up to 4 MiB for each snapshot that shares a file. One commit for each part that is uploaded.
- A rewind and a drop each download the database once more. With the store down, a drop takes about 12 s longer.

## What is left

- Only the newest moment is scrubbed, and only while the database has a primary.
- A drop archives the writes that came during its scrub, but does not read them back.
- Before format 7, a drop and `db verify` say that they can't ask for a scrub, and a rewind that finds damage refuses.
- `--accept-loss` goes back to before a snapshot whose file is damaged, though an earlier one and the log may lead past it. An object that the store answers with an error stops it.
