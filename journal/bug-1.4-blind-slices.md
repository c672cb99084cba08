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
