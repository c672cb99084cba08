# A quick CI

CI took 52 minutes, and had refused four of eight submissions: for a full disk, and for tests that failed by chance.

## What changed

| change | what it gained |
| --- | --- |
| The preset sets ccache's `base_dir` to the checkout, and turns `hash_dir` off | A second checkout compiles nothing, where it took 112 CPU-minutes |
| An old release is built once on a machine, and kept in `~/.cache/neap` | Five builds, about 5 minutes, in every later run |
| A test's folders go when it passes, after all of its teardowns | A run of the end-to-end tests leaves 247 MB, from 12 GB. `.ci/run` clears that between stages |
| Under the sanitizers, only a fault run and a flood use real processes | The rest moved to `make soak` |
| clang-tidy reads what has changed since the last release, and each changed header through one source | All of it is in `make soak` |
| clang-tidy remembers each source that has passed, by its command and all that it reads | With the growth work it reads over 600 sources, for about 300 CPU-minutes. A second run reads only what has changed |
| Style runs beside the build, and clang-tidy and the sanitizers' builds beside each other | |

An earlier try removed `tmp_path` in a fixture, which ran before the teardowns of two others that read it. The report of the teardown comes after all of them.

The tests of real processes in the release build still run alone. They judge time, and compilers beside them would share their disk and caches whatever their priority.

## A disk that is nearly full

A host calls its disk nearly full by the share that is free, so tests depended on what else the machine stored. Three ways were weighed.

- **A tmpfs** has a known size, but its syncs are free. It would have hidden 24.121.
- **A file system in a file** needs root and a loop device, and doubles each sync.
- **A preloaded `statvfs`** keeps the real disk and its real free bytes, and reports it as at least half empty. That was chosen: `tests/e2e/roomy_disk.c`.

It covers `tests/e2e`. The known issues, which are expected to fail, don't have it.

## Tests that failed by chance

| test | cause | fix |
| --- | --- | --- |
| `test_ten_thousand_connections` | A request in flight cost 17 KiB, and the test's figure depended on how many were in flight at once: 6 KiB for each connection as a rule, and 20 if a backup paused. The router's coroutines kept a whole catalog record in each temporary | That record is on the heap. The test now pauses a backup, so it always sees the worst case, and has the same limit |
| two floods | Probably [24.121](bugs/24.121-parts-outran-the-disk.md) | See that page |
| `test_a_tenant_that_hoards...`, and other floods whose databases changed their primary | [Three bugs](bugs/29.60-a-flood-passed-for-a-slow-host.md): a flood passed for a slow network or processor, and a quiet tenant was told that it asks for too much | See that page |
| The same test, with no `OOM` | It allowed 5 s, of which a request waits for 3. So the host had 2 s to take in 128 MiB, 4 KiB at a time | The flood goes on until the first refusal. A simulated test times the wait |
| `test_clients_that_never_read_or_finish...` | It expected the last of 200 large requests to be refused. But clients that never read are closed after 10 s, and whichever requests come just then get their room. In four runs those were 4 to 7, anywhere from the 66th to the 159th | All must be refused but as many as fit. Six runs of the old test on a starved machine passed, so that this is what CI met is likely, and not proved |
| `test_a_flood_of_jobs_on_large_values` | `db set --interval 1s` asks first if the pool seems too slow for that | `--yes`, there and in three tests like it. Another test is about the question |
| The fault runs: "no markers seen on disk" | A fifth of the markers were searched for before their deletion, and a starved run plants few | Each is searched for, until one has been seen |
| `test_the_authority_and_secret_are_replaced...` | It began once the hosts were ready, which takes only two members of etcd. The first step was then rightly refused. A script that holds one member back shows it every time | It waits for all three, as do two tests of etcd |
| `EtcdTest.ACallToAFrozenMemberEnds...` | It froze each member in turn, to find one that did not lead. The lead could pass to the next one every time: 3 runs of 240 failed | It and two like it freeze the same member again. None of 240 failed |

On two cores beside 4 programs that never rest, the test of hoarding failed 6 times of 6 before these changes, and in none of 6 after. Beside 12 it was the same.
The new test of clients that never read passed 10 times of 10 on a loaded machine, in both of its forms.

The other end-to-end tests were then run once at a load of 60 to 90 on 32 cores, but for those of the model, the package, credentials and faults: 619 passed, and none failed.
That load was mostly in a few groups of processes, so it starved them less than the figure says. These still go by the clock, and are the first to suspect:

- `test_insight.py` expects a catch-up to end within 2 s of its forecast, and rewrites to come within 15% of theirs.
- `test_rewrites_settle_on_the_phase...` needs three rewrites in a row that are within 60 ms of their phase.
- `test_closed_clients.py` sleeps to set its scene, and the case of 23.171 to let etcd start.

## Every run

| commit | the machine | result |
| --- | --- | --- |
| 56bcfb77 | load of 80 to 100 from other work | Failed after 12 minutes, in two end-to-end tests. The journal's index named two pages that were not yet merged. And a test's set-up removed a host's `files` folder, which purges now rightly name (26.91); it now deletes the note, as the manual says |
| e26de46f | the same | The stages after `make test`, by hand. The known issues and ThreadSanitizer passed. clang-tidy had one finding. AddressSanitizer's stage met [26.140](bugs/26.140-a-readers-reply-lost-in-a-failover.md), and so did not reach its fault run |
| e26de46f | the same | Parts of the soak. Seeds 26000001 to 26002000 passed. Under each sanitizer, 492 end-to-end tests passed and two failed: a first mending of that set-up, which kept the folder, broke them. It was undone |
| 1cbb4481 | quiet, with the sanitizers' caches cold | **Passed,** in 29.5 minutes. It passed again on a new machine, in 21 |
| 92a4dc99, with the growth work | load of 60 to 80 | Failed in one end-to-end test: a link to a journal page that was not yet written |
| 0c4174f1 | the same | Failed in 13 simulated tests. Eleven came from [a try at 8.52](bugs/8.52-long-jobs.md), which was taken out. Two set their scene by the cluster's number of replicas, which a clone no longer takes |
| 22d6468d | the same | Failed in seed 53, whose check expected that number too |
| 3b6089a5 | the same | Failed in one test of the audit's verdicts, which named a bug that had left the list of promises |
| 15587574 | light load | `make test` and the known issues passed. It was stopped there, since the new memory of clang-tidy had failed beside it on a source that is built only on request |
| the next commit | light load | Failed among the known issues: [the first fix of 14.5](bugs/14.1-queues-groups-and-dead-members.md) did not always meet its bound, so that bug is open again |
| bba654b7 | quiet, with warm caches | **Passed,** in 21 minutes, and again in 22 |
| [work that was lost](work-that-was-lost.md) | its own sanitizers and clang-tidy beside it, and a quarter of the processor taken | Failed in three end-to-end tests, and in AddressSanitizer's fault run |
| the tree of bba654b7 | slow: the end-to-end tests took 14 minutes | Failed in three of them, [by chance](#tests-that-failed-by-chance) |
| d0d60c3b | load of 45 to 70 | `make test` and the known issues passed. It was stopped there, since headers had changed |
| 67d2eb0a | the same | Failed in `EtcdTest.ACallToAFrozenMemberEnds...`, by chance |
| the next commit | load of 50 to 110 | Failed in one end-to-end test: a link to a journal page that was not yet committed |
| 1c360849, with later docs and tests | load of 60 to 70 | The later stages, by hand. Both sanitizers and clang-tidy passed |
| c376f85d | load of about 50 | The simulated tests passed. It was stopped there, to add a figure to the docs |

The outside cases of known bugs ran on e26de46f too, at a load of about 120. All 17 of lost data and wrong answers hold, and 263 of the 268 of earlier bugs.
Two of the rest need [a mode that has gone](tests-changed-for-0.6.md), two judge the length of a pause (13.2 and 13.3), and that of 4.5 could not set its scene.
