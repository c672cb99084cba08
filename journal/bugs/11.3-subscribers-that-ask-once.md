# 11.3: an ioredis subscriber could still be deaf for good

**Found by** a tester of clients, in three ways past the fix of [10.85](10.85-a-subscriber-that-came-back-too-soon.md).

**How it showed.** Each time it heard 0 of 20 messages after its host had restarted, and said that it was ready.

- With the manual's settings against resending, it does not repeat a `SUBSCRIBE` whose connection was closed.
- Its 600 patterns counted twice, since those of the host's last start last for a minute, and so it was refused.
- Messages that were stored for that last start had used up a quota.

**Cause.** It asks once, and each of those answers was final for it, though the obstacle would have passed by itself.

**Fix.** `SUBSCRIBE` waits: for as long as there is no primary or no room on a disk, and for two minutes at a quota or beside other hosts' patterns. By then a dead host's subscriptions, and its messages, have expired.
More distinct patterns than the limit are still refused at once.

**Rejected.** Letting a host's new listener replace its old one's patterns needs a new field, and does not help a client that comes back through another host.

**Tests.** In `Subscribers`: `OneThatComesDuringAnOutageGetsNoAnswerUntilItCanHear`, `OneWaitsForThePatternsOfItsHostsLastStartToLapse`, and the end of `OneIsClosedIfItsSubscriptionCannotBeRenewed`.

**Cost.** Later commands on that connection wait too. A tenant that really is past the limit, on several hosts together, learns so after two minutes.
