# 23.21: the runbook's OpenSSL check passed a receipt with claims added

**Found by** a test of purges and receipts, by a model that had not written them.

**How it showed.** A sentence was added after a receipt. `neap receipt verify` refused it, and the command that the runbook called "the same" exited 0.

**Cause.** S/MIME ignores what lies outside its signed part. Only Neap's verifier refuses that (4.6).

**Fix.** The recipe writes the signed text to a file, which is what the auditor reads. OpenSSL still exits 0 on such a receipt. An opaque signature would leave nothing to misread, but a receipt would no longer be text.

**Why it was missed.** OpenSSL was only given an unaltered receipt.

**Test.** `test_the_runbooks_openssl_check_gives_the_auditor_only_what_was_signed` runs the runbook's own line.
