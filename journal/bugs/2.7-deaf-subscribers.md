# Subscribers went deaf, and stayed connected

**How it showed.** After a drop and a restore, after `upgrade --finish` from format 1, after a minute of refused writes, or with a pattern
past the limit.

**The cause.** A listener retried every failure for ever, and a subscription was confirmed whether or not it could work.

**The fix.** A listener cuts its subscribers off when their database has gone, or when it has not renewed them for 48 s of the 60 that they
last. Those from format 1 are closed when the format rises. A pattern that does not compile is refused.

**The test.** The four tests of `Subscribers` that end in a closed connection, and `APatternThatCouldNeverMatchIsRefused`.

**The cost.** An outage of over 33 to 48 s closes subscribers' connections, even if nothing was published. Renewals come every 15 s, not 20.
