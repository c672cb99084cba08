# 2.22: a script in constant use was lost once a day

**How it showed.** `EVALSHA` got `NOSCRIPT` two hours after an `EVAL` of the same script.

**Cause.** The day ran from the first `EVAL`, and nothing renewed it.

**Fix.** An `EVAL` or `EVALSHA` that finds less than a day left stores the script for a day and ten minutes. Renewing at half its life
would store less often, but a script could then go 12 hours after its last use.

**Test.** `transcripts/scripts.txt`.

**Cost.** One write of the script's text every ten minutes, while it is in use.
