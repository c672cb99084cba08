# 5.4: a host whose only disk was stuck was never replaced

**How it showed.** It was evicted, and its database still had two copies a minute later, beside a spare host.

**Cause.** It answered the controller's ping as fit. Only hosts with several folders counted a stall, since one with a single folder "falls silent", which mutes replication alone.

**Fix.** Any folder that has been stuck for 20 s is not worth keeping.

**Test.** `StuckDisk.ASpareHostTakesOverItsCopy`.

**Cost.** A stall of over 20 s now has the host's replicas copied elsewhere. No wrong guesses.
