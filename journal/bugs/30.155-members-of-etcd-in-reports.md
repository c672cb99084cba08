# 30.155 and 30.157: Reports that were wrong about etcd's members

**Found by** tests of operators' tools, by a model that had not written them.

| id | how it showed | fix |
| --- | --- | --- |
| 30.155 | Two of five members died, and no alert became pending. | The controller exports how many members there are, and how many are down. `NeapCatalogMemberDown` warns, and `NeapCatalogAtRisk` is critical once none can be spared. |
| 30.157 | A running dashboard called a replaced member down for good. | If a member is silent, etcd's own list is read. One that is no longer on it gives way to its successor. |

**Tests.** `test_the_metrics_count_dead_members`, `test_a_member_is_given_another_machine` and `alerts_test.yml`.

**Cost.** While it is scraped, the controller asks each member for its status every 5 s at most. While a member is silent, a report takes one more request, and up to a second more if there is no quorum.
