# 32.180: a rotation of credentials took deputies' word

**Found by** a test of [surveys through deputies](../ending-the-waiting.md#surveys), by a model that had not written them. It was never in a release.

**How it showed.** With 130 nodes, one machine missed the files of a rotation's first step. `credentials rotate` took the next two all the same, and that host was cut off once it restarted.

**The cause.** The command proves that a node accepts the next step by shaking hands with it under a trial certificate, in a survey. Deputies had come to do that for it, with their own credentials.

**The fix.** It surveys with no deputies, and so takes a handshake for each node, as in 0.6. No other caller of a survey goes by the handshake. `status` and `doctor` still show a node as up if only the command can't dial it.

**The test** is `FleetSize.ADirectSurveyDialsEveryNode`. The rotation itself is tested only with few nodes.
