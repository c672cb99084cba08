# 20.43: the steps for putting a folder together ruined a log that was whole

**Found by** a test of the runbook on real processes, by a model that had not written it.

**How it showed.** An only replica's host started during an `mv`, when all but `files` had come. After the manual's six steps, the database needed `accept-loss`.

**Cause.** The steps assumed a log that was set aside. With none, step 3 deleted segments that the live span names.

**Fix.** Step 1 now skips to the last step if nothing was set aside. Having the host set aside a whole log too lost: it would hold up purges whenever a run file is missing. There is no cost.

**22.63.** A test of that fix had the labels come last. The host had gone by a new id, so the real one read as a folder that it had left. Step 6 now deletes such labels, and the host goes by its records.
The ids that it had stay listed until they are given up. The test is `test_a_folder_whose_labels_came_last_is_put_together_without_them`.

**Why it was missed.** The test of those steps held back only `log` or `checkpoints`.

**Test.** `test_a_folder_whose_log_was_whole_needs_only_the_rest_of_its_files`.
