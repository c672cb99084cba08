# 31.151: reports said "serving" while logins waited for a rewind

**Found by** a test of rewinds on real processes, by a model that had not written them.

**How it showed.** The original's hosts went down at the switch, so the copy waited for its name. Every login got `TRYAGAIN`, but `why`, `db show` and `status` said that the database served.

**Cause.** From the switch on, they judge the copy, and asked only whether it had a primary.

**Fix.** A copy that has yet to get its name is unavailable, and `why` names the hosts that are silent. `status` and `doctor` list it under the database's name from the switch on, and not as a problem before that.

**Test.** `ReplacedAtTheSwitch.IsNotSaidToServeWhileLoginsWait`.

**Cost.** For the second or so of an ordinary switch, reports call the database unavailable, as it is.
