"""Members of etcd that wait after a power loss, though a sound majority is up.

Each test then does what the README advises, which must work.
"""

import contextlib
import json
import os
import shutil
import subprocess
import time

from cluster import Cluster, binary, neap, wait_for
from open_bugs import open_bug
from rig import within

CONTROL = bool(os.environ.get("CONTROL"))
MACHINES = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
MEMBERS = ["etcd-0", "etcd-1", "etcd-2"]


class Site(Cluster):
    """Three machines, whose members each have their own copy of what `neap init` wrote."""

    def __enter__(self):
        self.members = {}
        machines = ",".join(MACHINES)
        neap("init", "--dir", self.dir, "--port", self.port, "--data", "data", "--etcd", machines,
             "--hosts", machines, "--workers", MACHINES[0])
        for number, machine in enumerate(MACHINES):
            self.copy_files(MEMBERS[number], machine)
            self.serve("host", f"{self.dir}/machines/{machine}/host-{number}.toml")
        return self

    def serve(self, role, config):
        with open(f"{self.scratch}/{os.path.basename(config)}.log", "a") as log:
            return subprocess.Popen([binary(), "serve", role, "--config", config], stdout=log,
                                    stderr=log)

    def copy_files(self, member, machine):
        shutil.copytree(f"{self.dir}/machines/{machine}", f"{self.scratch}/{member}",
                        dirs_exist_ok=True)

    def data(self, member):
        return f"{self.scratch}/{member}/data/{member}"

    def stop(self, *members):
        for member in members:
            self.members[member].kill()
        for member in members:
            self.members[member].wait()

    def members_up(self):
        """Also starts each member that is not running, as systemd would."""
        for member in MEMBERS:
            if member not in self.members or self.members[member].poll() is not None:
                self.members[member] = self.serve("etcd", f"{self.scratch}/{member}/{member}.toml")
        with contextlib.suppress(ValueError, KeyError):
            status = json.loads(self.neap("status", "--json", check=False).stdout)
            return sum(member["up"] for member in status["etcd"])
        return 0

    def takes_a_change(self):
        return self.members_up() >= 2 and not self.neap("pool", "pause", check=False).returncode


@open_bug("26.95")
def test_two_sound_members_start_beside_one_that_keeps_exiting():
    with Site() as c:
        wait_for(lambda: c.members_up() == 3 and c.takes_a_change(), 60, "etcd begins")
        # So etcd-2 has the shortest log, and lets the others start first.
        c.stop("etcd-2"), time.sleep(1)
        wait_for(lambda: not c.neap("pool", "resume", check=False).returncode, 60,
                 "two members take a change")
        c.stop(*MEMBERS)
        if not CONTROL:
            with open(c.data("etcd-0") + "/member/snap/db", "r+b") as file:
                file.write(b"x" * 8192)

        by_themselves = within(15, c.takes_a_change)
        if not by_themselves:
            c.stop("etcd-0"), shutil.rmtree(c.data("etcd-0"))
            wait_for(c.takes_a_change, 60, "an empty folder helps")
        assert by_themselves, "two sound members are up, and make no quorum"
