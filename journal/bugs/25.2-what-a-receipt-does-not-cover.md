# 25.2: a receipt did not say what it does not cover

**How it showed.** A signed receipt listed the places that might still hold the data as "none". A search of the raw disk found 200 of 200 deleted values in freed blocks.
Only the manual admitted those, and an auditor gets no manual.

**Fix.** The list is now of "copies known to the cluster". Every receipt ends with what no command can see: freed blocks, snapshots, memory and swap, what was copied out, and the names of the database and its families.
That is inside the signed text. An old receipt verifies as before, and `receipt verify` prints the same list under it, after the verdict.

**Rejected.** Overwriting files before they are removed would not make the old words true: a drive or a copy-on-write file system puts the new bytes elsewhere.

**Tests.** `test_a_receipt_says_what_it_does_not_cover`, and one with a stored receipt, in `tests/e2e/test_receipts.py`.
