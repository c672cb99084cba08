# 20.42: a rebuild found no host once all had been moved

**Found by** a test of the runbook's steps, by a model that had not written them.

**How it showed.** The hosts were moved one by one, which changes no `cluster.json`. After etcd was lost they served on, but `catalog rebuild` said that none answered.

**Cause.** Commands knew of hosts only from that file and the catalog, and a host that has seen etcd replaced writes nothing to it.

**Fix.** Such a host stores its address under `neap/whereabouts/`, the one prefix that a replaced etcd may be given. Surveys read it until the catalog is whole.

| option | why not |
| --- | --- |
| let it register | A catalog that lacks nodes is one sign of a loss, and the only one that some commands of earlier releases go by |
| say in the error to restart a host | That takes its replicas out of service until the rebuild |

**Cost.** One write for each host after a loss, and a few reads whenever its watch of the directory is lost.

**Tests.** `CatalogLossTest.EvenIfItHasThemAllElsewhere`, `ReplacedTest.AHostsWhereaboutsAreTakenAllTheSame`, and `test_a_rebuild_finds_running_hosts_that_its_cluster_file_lacks`. The simulation's operator always knows where the hosts are.
