# 8.70: `neap init` replaced private keys that were not its own

**How it showed.** `neap init --dir .` replaced a `credentials/key.pem` and an `authority/ca-key.pem` that were there already. `neap up` took any
folder with a `credentials/cert.pem` for its own, and replaced a file in `config/`.

**Cause.** The fix for 1.21 left `init` out, and `up` went by one common file name.

**Fix.** Both begin a cluster through `BeginCluster`, which looks before its first write. A folder counts as begun only if it has an authority and a secret.

**Tests.** `test_init_leaves_a_strangers_keys_alone` and `test_up_takes_no_strangers_certificate_for_its_own`.

**Cost.** To make a new cluster in an old one's folder, `credentials/` and `machines/` must be removed too. No wrong guesses.
