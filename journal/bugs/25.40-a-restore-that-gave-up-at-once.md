# 25.40: a restore gave up after 0.3 s of `503 SlowDown`

**Found by** a test of the archive by a model that had not written it.

**The cause.** Each request got three tries. That suits a host, which comes round again, but a command has no later round.

**The fix.** A command tries each request for its `--timeout`.

**The cost.** A store that is down, or an endpoint that refuses connections, is now reported only after that long.

**The test.** `Archive.AndForOneThatAsksItToSlowDown`.
