# 21.42: `up` and `down` on a copied folder acted on the original

**Found by** a test of the operator's tools, by a model that had not written them.

**How it showed.** A running local cluster's folder was copied. `neap up` on the copy started nothing and said that it was up, so a `db drop` there erased the original's database. `neap down` stopped the original.

**Cause.** Both trusted the pids in `cluster.json`.

**Fix.** `up` notes the folder's place (`os::PlaceOf`) in `.neap-place` whenever it starts a node. `up`, `down` and `upgrade --offline` refuse a folder whose listed processes run and were started from another place. A rename keeps the place. For a cluster that 0.4 started they go by the path in `cluster.json`.

The path alone is not enough, since a copy may be moved to where the original was. The processes' open files can't be asked either: nodes forbid dumps, which hides those from all but root.

**Why it was missed.** `up` is not simulated, and tests copied only clusters that were down.

**Tests.** `test_up_and_down_on_a_copied_folder_leave_the_original_alone`, `test_a_folder_that_is_renamed_keeps_its_nodes_though_a_copy_takes_its_path`.

**Cost.** One more small file.
