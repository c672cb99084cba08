# 1.4: a rewrite took its bounds at two moments

**How it showed.** Beside a file that was being repaired, a join lost a confirmed write. Or two slices took in the same key, and a deleted value came back.

**Cause.** A slice whose file can't be opened has a guessed bound, which moves up when a read opens the repaired file. `Editor::Ready` noted each slice's bounds with waits between them.

**Fix.** `Ready` only waits. All bounds are taken as the memtable is cut. For the kind, `Tree::Commit` refuses any edit that would make two neighbours overlap.
An overlap that version 0.2 has already stored is not undone.

**Test.** `tests/engine/blind_slice_test.cc`: both stories, and a random run with a model. No earlier test ever repaired a blind slice under load.

**Cost.** A few comparisons for each changed slice. Not measured.
