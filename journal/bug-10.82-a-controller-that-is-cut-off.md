# 10.82 to 10.84: one host that was partly cut off stopped the fleet's repair

**Found by** a tester of the core. 10.84 showed when the case of 10.83 was run again on its fix.

| id | the fault | how it showed |
| --- | --- | --- |
| 10.82 | The controller could call no other host, though they could call it. | No dead host was replaced, and a database with no replica on the controller was still down after a minute. |
| 10.83 | The controller alone could not reach etcd. | The same. |
| 10.84 | A spare host could not reach etcd. | It was given a replica, never heard of it, and left that database a copy short. |

**Cause.** A host was taken to work if it answered a ping. The simulation's lasting faults strike one host, and so never need a second one replaced meanwhile.

**Fix.** One question, `IsCutOff`, which a host answers by trying. Those in line for the office put it to the controller, and take over if they can do what it can't. The controller puts it to a host that leaves a new replica out of
its report, and then sends that replica elsewhere. It needs format 3.

**Tests.** `ControllerTest.OneThatAnswersButCanCallNobodyLosesItsOffice`, `SoDoesOneThatAloneCannotReachTheCatalog` and `AHostThatCannotHearOfItsNewReplicasIsPassedOverUntilItCan`. Two more check that the office stays where it is when most hosts
really are down, or etcd is down for all. The testers' cases now replace the dead host in 11 s, and in 18 to 24 s.

A tester of the fix found that a database with no files still fitted on such a host, and was given to it again and again. That is mended, with `NorDoesBalancingKeepGivingItEmptyOnes`.

**Cost.** One more small call for each check on the controller, and a read of etcd every 5 s.

| rejected | why |
| --- | --- |
| resigning while most hosts are silent | In a real outage the office would go round for ever, and nobody would count the databases that are down |
| failing pings while etcd is out of reach | Commands would take every host for dead whenever etcd is |
