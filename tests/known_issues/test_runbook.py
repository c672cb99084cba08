"""The manual's steps for recovery, followed as they are written."""

import contextlib
import os
import shutil
import subprocess
import time

from cluster import files
from open_bugs import open_bug
from rig import Rig

CONTROL = bool(os.environ.get("CONTROL"))


@open_bug("20.43")
def test_putting_a_folder_together_as_written_ruins_a_log_that_was_whole():
    """The six steps of disks.md, A folder that is incomplete, work. An only replica's host starts
    in the middle of an `mv`, when all but `files` has come. Nothing is set aside, so step 2 keeps
    the span, which the host has renamed, and step 3 deletes segments that it names. The database
    then needs `accept-loss`. Cause: the steps assume a log that was set aside. If the page
    changes, change them here. The control leaves out steps 2 to 5."""
    with Rig(hosts=1, workers=1, replicas=1, interval="7d") as c:
        c.create("acme")
        data, folder = c.fill("acme", 300), c.folder("host-0")
        c.flush("acme")
        data.update(c.fill("acme", 300, prefix="n"))
        c.kill("host-0")
        os.rename(folder, old := folder + "-old")
        shutil.copytree(old, folder, ignore=shutil.ignore_patterns("files"))
        time.sleep(0.1)
        started = time.time()
        time.sleep(0.1)
        c.serve("host-0")
        time.sleep(4)

        def listed(part):
            return sorted(files(f"{folder}/{part}"))

        def spans(part):
            return [path for path in listed(part) if "-" in os.path.basename(path)]

        def later(part):
            return [path for path in listed(part) if os.path.getmtime(path) > started]

        c.kill("host-0")
        shutil.copytree(old + "/files", folder + "/files", dirs_exist_ok=True)
        shutil.rmtree(old)  # 1
        with contextlib.suppress(FileNotFoundError):
            os.remove(folder + "/files-were-copied-in")
        if not CONTROL:
            for path in {
                *(spans("log") if spans("log-set-aside") else ()),
                *later("log"),
            }:  # 2 and 3
                os.remove(path)
            for part, flag in (("log", "-n"), ("checkpoints", "-f")):  # 4
                for path in listed(part + "-set-aside"):
                    subprocess.run(["mv", flag, path, f"{folder}/{part}/"])
            for path in filter(os.path.getsize, later("checkpoints")):  # 5
                os.remove(path)
        c.serve("host-0")  # 6
        if c.kept("acme", data) != len(data):
            c.neap("db", "accept-loss", "acme", "--yes", "--timeout", "15s", check=False)
            raise AssertionError(
                "after the six steps it does not serve. After `db accept-loss` it has"
                f" {c.kept('acme', data)} of {len(data)} keys"
            )
