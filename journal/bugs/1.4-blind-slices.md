# 1.4: a rewrite took its bounds at two moments

**How it showed.** Beside a file that was being repaired, a join lost a confirmed write. Or two slices took in the same key, and a deleted value came back.

**Cause.** A slice whose file can't be opened has a guessed bound, which moves up when a read opens the repaired file. `Editor::Ready` noted each slice's bounds with waits between them.

**Fix.** `Ready` only waits. All bounds are taken as the memtable is cut. For the kind, `Tree::Commit` refuses any edit that would make two neighbours overlap.

An overlap that version 0.2 has stored is undone when it first matters. The earlier slice's copies are *strays*: no read reaches them while the later slice's bound stands.
So any edit that moves that bound, and any flush to the earlier slice or rewrite of it, folds that slice into one run without them. `Tree::Commit` refuses an edit that would lay them bare.
Opening every slice at the start to look for them would cost too much. A key that had already come back can't be told from a live one.

**Test.** `tests/engine/blind_slice_test.cc`: both stories, and a random run with a model. No earlier test ever repaired a blind slice under load.
`tests/engine/overlap_test.cc` opens such slices, and purges, flushes and joins them.

**Cost.** A few comparisons for each changed slice, and an edit that moves a bound opens the neighbour. Pulling two apart copies one slice on the host, once, while flushes wait. Not measured.

## Beside a file that can't be opened

**Found by** a review of that fix. A file that can't be opened may hide an overlap. If it was the later slice's, the guessed bound sent reads and writes to the strays: a deleted key came back, and a write was lost
once the file was repaired. If it was the earlier slice's, a rewrite could move the bound over strays that nobody had seen.

**Fix.** From format 3 each edit notes in a slice that it is `apart` from the next, if both were open and it was so before or is seen to be. Without that note nothing is guessed: reads of either slice, and edits that could move their bound, wait for the file.

**Test.** `HiddenOverlap`, in the same file.

**Cost.** A byte for each slice. Until format 3, and for up to an interval after it, such a file stops the reads of one more slice, and any flush to the two. Writes are held back once that has filled the database's memory.

## In a salvage

A salvage must go on without the file. If it was the later slice's, and no part of it can be put together, the bound moves up, over any strays. No bound is stored, and a stray looks like any other key. So a database with an overlap
and one without can have the very same files left, and only giving up all of the earlier slice would be right for both. Version 0.3 kept that slice, and so could bring a deleted key back.

**Fix.** Salvage gives up both slices in one edit, unless the earlier is noted as `apart`. Neither could be read before, and the operator is warned that more than the file may go.
It takes one edit because the slice before them is unchecked too: in two, it would next be found beside the blind one, and so on to the start of the family. Its own strays can be seen, and are folded away.

**Cost.** One more slice is lost, but only if 0.2 wrote it and nothing has since. That ends within an interval of the upgrade.

**Test.** `HiddenOverlap.ASalvageGivesUpTheFirstRatherThanBringAKeyBack`, and the two after it for what must be kept.
