# 10.83: a controller that alone could not reach etcd stopped the fleet's repair

**Found by** a tester of the core.

**How it showed.** No dead host was replaced, and a database with no replica on the controller was still down after a minute.

**Cause.** The controller answered its pings, so it kept its office, though it could store nothing.

**Fix.** The question of [10.82](10.82-a-controller-that-is-cut-off.md), `IsCutOff`, covers etcd too. A host in line takes over if it can reach etcd and the controller can't. It needs format 3.

**Tests.** `ControllerTest.SoDoesOneThatAloneCannotReachTheCatalog`. Another checks that the office stays where it is when etcd is down for all.

**Cost.** That of 10.82.

**Rejected.** Failing pings while etcd is out of reach. Commands would take every host for dead whenever etcd is.
