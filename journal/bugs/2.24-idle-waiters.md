# Idle blocked clients used up `--max-ops`

**How it showed.** With a limit of 50, half of 250 idle `BLPOP`s ended with `TRYAGAIN`.

**The cause.** A waiting command is sent again every 2 s, and was counted each time.

**The fix.** Only its first try counts.

**The test.** `RightAnswers.IdleBlockedClientsUseUpNoOperations`.

**The cost.** None.
