# A newcomer's walk-through

A model that had not seen Neap followed the manual of 0.4 on a fresh clone. It ran the README's example and the tutorial.
It then imported a tenant from a running Redis and from a file, split it, restored it to a moment, rewound it, undid that, and restored a lost site.

| stumble | what changed |
| --- | --- |
| The tutorial reuses the README's folder, so `db create` failed and `--compression none` had no effect | It says to remove the folder first |
| The README needs `redis-cli`, which `make` does not install | It names the package |
| Just after `archive set`, `archive show` said that no primary was archiving | The archive's page says so |
| A partitioned database was restored to a mark, without a write from 2 s before `--at` | That rule is now at the top of the page too |
| `db show` calls a follower `backup` | Nothing yet |

The package was unpacked with `dpkg-deb -x`, and ran the README's example from another folder. Its dependencies cover every library that it links.
etcd is only recommended, and without it `neap up` says what to install. The package has no journal, so its manual's links to that lead nowhere.

## A second reading

Four statements were untrue: the order of `log` and `table`, that each part has a folder of tests, that a job goes to two workers, and how long a failed worker is left out.

These promises were tried once each, on an idle cluster, and held: purges of values and names, the sizes of keys and values, phases through a clone and a restore, the refusal of a damaged backup,
a killed host (0.03 s), a frozen one (1.0 s), a frozen etcd, and a kill of every node.

For the stories of failures, constants were compared with the code, and some steps matched to tests by name. No story was traced step by step.
The promises about clocks, disks, zones, load and the archive's deadline were not tried.
