# 10.82: a controller that could call nobody stopped the fleet's repair

**Found by** a tester of the core. [10.83](10.83-a-controller-without-etcd.md) and [10.84](10.84-a-spare-host-without-etcd.md) have the same cause.

**How it showed.** The controller could call no other host, though they could call it. No dead host was replaced, and a database with no replica on the controller was still down after a minute.

**Cause.** A host was taken to work if it answered a ping. The simulation's lasting faults strike one host, and so never need a second one replaced meanwhile.

**Fix.** One question, `IsCutOff`, which a host answers by trying. Those in line for the office put it to the controller, and take over if they can do what it can't. It needs format 3.

**Tests.** `ControllerTest.OneThatAnswersButCanCallNobodyLosesItsOffice`. Another checks that the office stays where it is when most hosts really are down.
The testers' cases for these three bugs now replace the dead host in 11 s, and in 18 to 24 s.

**Cost.** One more small call for each check on the controller, and a read of etcd every 5 s.

**Rejected.** Resigning while most hosts are silent. In a real outage the office would go round for ever, and nobody would count the databases that are down.
