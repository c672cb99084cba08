# 20.52: some mistakes exited 1, and some commands refused `--json`

**Found by** a check of the manual's promises, by a model that had not written the commands.

**How it showed.** `db set --interval 1d`, `host drain` and `pool set` exited 1, which a script takes for a failure of the cluster. `receipt verify`, `credentials` and `etcd replace` refused `--json`.

**Cause.** Only the parser could exit 2. What it could not express was checked inside the operation, after connecting. `--json` came with `--cluster`, which those commands lack.

**Fix.** A mistake is what the command line alone shows. A command's options say so in `Check`, which runs before anything is done. What depends on the cluster, such as a name that is taken, is still a failure.
Exiting 2 for every `kInvalid` was passed over: hosts use that kind for taken names too.

A test of this fix found the same in `up`, `init`, `serve`, and two more places (22.93).

**Why it was missed.** The tests' `refusal` accepts any exit code but 0.

**Tests.** `test_command_line.py`, which reads the list of commands from the manual.
