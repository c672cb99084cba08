# 30.170, 30.178: A subscriber with a replaced password went on hearing messages

**Found by** a test of the guards on real processes, by a model that had not written them.

The primary checks the password of each batch. But a host fetches messages for all of its subscribers at once, with no login, so only its own patrol stood between an old password and the messages. That failed in two ways.

- **30.170.** An overlap is not taken for ended before other clocks have been asked. That was noted by the record's version, and renewed every 2 s. In a split the record changes more often, so the patrol never saw it noted: 13 to 22 s, where 5 are promised.
- **30.178.** A host asked for the record with a limit of 0.5 s, and dropped a late answer. One that was over 0.25 s away never heard of the change while etcd was down.

The directed tests showed a third: a host that woke from a pause passed on what had been published meanwhile, before its next patrol.

**Fix.** Nothing is delivered to a login unless its password is known to be good.

- The answer to a read with no login is held back until the host that served it has shown its record, within the last 3 s (`Logins::Vouch`). The usual poll has nearly always done that.
- Each delivery asks whether its connection must close, and does not wait for the patrol.
- That clocks were asked is noted for the password, which no change of the record undoes.
- If the quick questions go unanswered, the primary gets a patient one, so a far host closes its idle connections too.

Giving each fetch its members' logins would have needed a new format, and would not have closed idle connections.

**Tests.** `ChangedPassword.EndsThemThoughTheRecordKeepsChanging` and `ChangedUnderSubscribers.*`.

**Cost.** A look at the record's passwords for each message and subscriber. After a failover, a host's first fetch or wait for a blocked client takes one more round trip.
