# 8.47: one cut link kept the controller from repairing anything

**How it showed.** In a simulated siege, two hosts that could not reach each other took the controller's office from each other every 9 s. Each start
began every host's `--replace-after` anew, so a dead host anywhere in the fleet was never replaced.

**Cause.** Each was next in line after the other, and each could reach most hosts.

**Fix.** A host that would take the office back from the one that took it gives it to a third host instead.

**Test.** `ControllerTest.TwoHostsThatMissOnlyEachOtherDoNotTakeTurnsInOfficeForEver`.

**Cost.** None.
