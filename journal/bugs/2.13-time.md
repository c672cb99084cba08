# `TIME` told a host's wrong clock

**How it showed.** Through a host that was an hour behind, `EXPIREAT` at `TIME` plus ten minutes deleted the key at once.

**The cause.** The client's host answered from its own clock.

**The fix.** It is a read on the primary, and gives the latest that the database's time may be. At format 2 it is sent as a script, which a
primary of that release understands.

**The test.** `RightAnswers.TimeIsTheDatabasesAndNotAHostsWrongClock`.

**The cost.** `TIME` needs a primary, and counts as an operation. Its step is new in format 3.
