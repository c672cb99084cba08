# 10.46 and 10.47: a repeated copy said that it was done too readily

**Found by** a tester of the operator's tools, in reading.

| bug | how it showed | cause | fix |
| --- | --- | --- | --- |
| 10.46 | A clone was cut off, and its source was given a family or a TTL. The repeat succeeded, and the clone had neither. | It compared only the files. | It compares the families and their TTLs too, and fails as for any other change. |
| 10.47 | A repeat set a password and succeeded, while a primary that could not reach etcd took only the old one. | The outcome of the wait was ignored. | It fails, as `db set` does. A password that it generated is still printed. |

**Tests.** `ARepeatedCloneSeesThatItsSourceHasGainedAFamilyOrATtl` and `ARepeatFailsIfThePasswordThatItSetsIsNotInForce`, in `tests/admin/copies_test.cc`.

**Cost.** A repeat now also fails if the copy itself was given a family or a TTL meanwhile.
