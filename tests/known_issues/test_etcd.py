"""etcd's members."""

import os
import shutil
import time

from open_bugs import open_bug
from rig import Rig, swap, within

CONTROL = bool(os.environ.get("CONTROL"))


class Members(dict):
    """Members of etcd that are started one by one, as on real machines."""

    def __init__(self, c):
        self.c = c

    def start(self, name):
        self[name] = self.c.serve(name, role="etcd")

    def stop(self, name):
        (process := self.pop(name)).kill()
        process.wait()

    def status(self):
        """The line of `neap status` on the catalog. It first starts those that have exited, as
        systemd would."""
        for name in [name for name, process in self.items() if process.poll() is not None]:
            self.start(name)
        done = self.c.neap("status", check=False)
        return " ".join(
            next(
                (line for line in done.stdout.splitlines() if "Catalog" in line), done.stderr
            ).split()
        )


@open_bug("20.36")
def test_etcd_never_begins_if_a_member_restarts_while_the_others_wait():
    """After etcd has lost everything, one empties the members' folders, starts them all, and
    rebuilds (deploying.md, etcd). Any process may be restarted meanwhile. Waiting::BeginAfresh
    keeps a member's random share of the token after that process has gone, and its next start
    draws another. So two members found two clusters, neither with a quorum, and the third waits
    for ever."""
    with Rig(etcd_members=3, workers=0, interval="7d") as c:
        c.create("acme")
        c.kill(*c.names("etcd"))
        for name in c.names("etcd"):
            shutil.rmtree(c.folder(name))
        members = Members(c)
        members.start("etcd-0")
        members.start("etcd-1")
        time.sleep(3)
        if not CONTROL:
            members.stop("etcd-1")
        members.start("etcd-2")
        time.sleep(4)
        if not CONTROL:
            members.start("etcd-1")

        def rebuilt():
            return members.status() and c.neap("catalog", "rebuild", check=False).returncode == 0

        assert within(
            60, rebuilt
        ), f"all three members have run for 60 s, and no rebuild works: {members.status()}"


@open_bug("20.37")
def test_an_emptied_member_of_etcd_stays_out_while_another_is_down():
    """A member that has lost its folder "rejoins as a new member once a majority of the others
    run" (deploying.md, etcd). Etcd::AdmitMember adds a voter, which etcd refuses unless all of the
    others run. So it takes the old member out, and is refused for ever."""
    with Rig(etcd_members=5, workers=0, interval="7d") as c:
        c.create("acme")
        c.kill("etcd-0")
        shutil.rmtree(c.folder("etcd-0"))
        if not CONTROL:
            c.kill("etcd-4")
        members = Members(c)
        members.start("etcd-0")
        wanted = f"{5 if CONTROL else 4} of 5 etcd members up"
        assert within(
            60, lambda: wanted in members.status()
        ), f"three of the four others run, and after 60 s: {members.status()}"


@open_bug("20.38")
def test_a_member_of_etcd_whose_disk_was_mounted_late_never_starts_again():
    """A node may be started before its disk is mounted, and no fault crashes one. Waiting::Join
    takes the empty mount point for a lost folder, and has the member removed. RunEtcd then takes
    any folder with a log for the member's own. So back on its disk, etcd panics at each start, and
    `doctor` only says to start it. It should rejoin, or refuse and say that the folder must be
    emptied."""
    with Rig(etcd_members=3, workers=0, interval="7d") as c:
        c.create("acme")
        c.kill("etcd-0")
        members, folder, log = Members(c), c.folder("etcd-0"), c.dir + "/logs/etcd-0.log"
        if not CONTROL:
            os.rename(folder, folder + ".disk")
            members.start("etcd-0")
            within(30, lambda: "3 of 3 etcd members up" in members.status())
            members.stop("etcd-0")
            os.makedirs(folder, exist_ok=True)
            swap(folder, folder + ".disk")
        os.truncate(log, 0)
        members.start("etcd-0")
        time.sleep(5)

        def serves_or_refuses():
            refusals = [
                line for line in open(log) if line.startswith("neap: ") and "empt" in line.lower()
            ]
            return refusals or all(
                "3 of 3 etcd members up" in members.status() and not time.sleep(1) for _ in range(4)
            )

        assert within(
            30, serves_or_refuses
        ), f"after {open(log).read().count('panic: ')} panics: {members.status()}"
