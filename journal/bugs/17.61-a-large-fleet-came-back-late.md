# 17.61: a large fleet came back late, or not at all

**Found by** restarting 1,200 hosts on [many machines](../where-the-time-goes.md).

**How it showed.** After a power loss 24,000 databases took 63 s to serve, where 20 are promised. Under 30,000 retrying connections they never did.

**The causes.** Members of etcd [started in turn](27.30-members-that-started-in-turn.md), and each opened ten minutes of history. [Logins bought handshakes](27.90-a-retried-login-cost-six-handshakes.md), and their lookups went ahead of elections. A third of a restart's requests were hosts reading their own start.

**The fix** of what 0.6 had left is in [Ending the waiting](../ending-the-waiting.md), with its costs. [The same run](../where-the-time-goes-0.7.md) then took 17.5 s under the clients, and 11.5 s without, once each.

**The tests** are `ManyDatabasesTest.ARestartAsksEtcdLittleButToElectEach` and `FirstVisits.AHostThatIsStartingMakesFewLookups`.

**What is left.** A link that is silent for a second is closed and dialled again, though its host is only busy: `HandshakeStorm.StallsShouldBuyNoHandshakes`. And 24 hosts with 1,000 databases each took 20 to 25 s, which has not been timed again.
