# 27.90: a retried login cost six handshakes

**Found by** counting dials in a restart of 480 hosts. It is what kept the storm of 17.61 going there.

**The cause.** A host that was slow to reach a database's primary also dialled its other members, and then dialled all three again to ask for the record. That made hosts slower, so the login failed, and its client began again at another host.

**The fix.** A host that has just opened many links dials only primaries. [The counts, the cost and the tests](../large-fleets.md#who-dials-in-the-storm) are with the other loops.

## 27.91: a fleet searched itself as etcd came back

The fix of 27.32 stops searches once a lookup has been answered late. After a restart none had been yet, so every host that had logins waiting searched the fleet. A login that is refused while the host starts now has the same effect as a late answer.
