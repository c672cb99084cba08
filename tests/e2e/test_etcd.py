"""Members of etcd that die, come back with empty folders, or are replaced."""

import contextlib
import json
import os
import shutil
import socket
import ssl
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import NEAP, Cluster, neap, refusal, split_address
from test_serve import MACHINES, all_ready, all_up, init, serving
from tools.local_cluster import wait_until

MEMBERS = ["etcd-0", "etcd-1", "etcd-2"]


@pytest.fixture
def cluster(start_cluster, request):
    return start_cluster("--etcd-members", getattr(request, "param", 3), "--workers", 0)


@pytest.fixture
def serve(cluster):
    """Starts one member as systemd would, whatever the others are doing."""
    with contextlib.ExitStack() as running:
        def start(name, **options):
            log = running.enter_context((cluster.dir / "logs" / f"{name}.log").open("a"))
            config = cluster.dir / "config" / f"{name}.toml"
            process = running.enter_context(subprocess.Popen(
                [NEAP, "serve", "etcd", "--config", config], stdout=log, stderr=log, **options))
            running.callback(process.kill)
            return process
        yield start


def stop(process):
    process.kill()
    process.wait()


def empty(cluster, *members):
    cluster.kill(*members)
    for member in members:
        shutil.rmtree(cluster.node(member)["dir"])


def catalog_state(cluster):
    return cluster.json("status")["catalog"]


def test_an_empty_member_does_not_elect_one_that_is_behind(cluster, serve):
    cluster.kill("etcd-2")
    cluster.create("acme")
    cluster.kill("etcd-0", "etcd-1")
    shutil.rmtree(cluster.node("etcd-0")["dir"])
    serve("etcd-0")
    wait_until(lambda: "etcd-0 has no data" in cluster.log("etcd-0"))
    serve("etcd-2")
    assert "cannot read the catalog" in catalog_state(cluster)

    serve("etcd-1")
    wait_until(lambda: "cannot read" not in catalog_state(cluster))
    cluster.run("db", "set", "acme", "--interval", "1h")


def test_members_that_are_all_empty_begin_an_etcd_that_hosts_can_tell(cluster, serve):
    cluster.create("acme")
    cluster.kill(*MEMBERS)
    for member in MEMBERS:
        shutil.rmtree(cluster.node(member)["dir"])
        serve(member)
    wait_until(lambda: "its cluster id was" in cluster.log("host-0"))
    assert cluster.json("catalog", "rebuild")["databases"] == 1


def members_up(cluster):
    return sum(member["up"] for member in cluster.json("status")["etcd"])


def test_etcd_begins_though_a_member_is_emptied_again_while_the_others_wait(cluster, serve):
    """Bug 20.36."""
    empty(cluster, *MEMBERS)
    serve("etcd-0")
    first = serve("etcd-1")
    wait_until(lambda: "start etcd-2 with an empty" in cluster.log("etcd-1"))
    stop(first)
    shutil.rmtree(cluster.node("etcd-1")["dir"])
    serve("etcd-2")
    wait_until(lambda: "start etcd-1 with an empty" in cluster.log("etcd-2"))
    serve("etcd-1")
    wait_until(lambda: members_up(cluster) == 3)


# Stands before etcd, and fails as a member would that was killed as it began.
STILLBORN = """#!/bin/sh
[ "$1" = --version ] && exec %s --version
"""


def test_etcd_begins_though_most_members_restart_once_one_has_begun(cluster, serve, tmp_path):
    """Bug 20.36."""
    (tmp_path / "etcd").write_text(STILLBORN % shutil.which("etcd"))
    (tmp_path / "etcd").chmod(0o700)
    empty(cluster, *MEMBERS)
    serve("etcd-0")
    with socket.socket() as closed:
        # The others answer etcd-0 but can't call it, so it is the first to begin.
        closed.bind(("127.0.0.1", 0))
        config = cluster.dir / "config"
        settings = {name: (config / f"{name}.toml").read_text() for name in MEMBERS[1:]}
        for name, text in settings.items():
            (config / f"{name}.toml").write_text(text.replace(
                cluster.node("etcd-0")["peer"], f"127.0.0.1:{closed.getsockname()[1]}"))
        others = [serve(name, env=os.environ | {"PATH": str(tmp_path)}) for name in settings]
        wait_until(lambda: Path(cluster.node("etcd-0")["dir"], "member/wal").exists())
        for other in others:
            stop(other)
    for name, text in settings.items():
        (config / f"{name}.toml").write_text(text)
        serve(name)
    wait_until(lambda: members_up(cluster) == 3)


@pytest.mark.parametrize("cluster", [5], indirect=True)
def test_an_emptied_member_of_five_rejoins_while_another_is_down(cluster, serve):
    """Bug 20.37."""
    cluster.kill("etcd-4")
    empty(cluster, "etcd-0")
    serve("etcd-0")
    wait_until(lambda: members_up(cluster) == 4)
    cluster.kill("etcd-1")
    wait_until(lambda: cluster.run("pool", "pause", check=False).returncode == 0)


@pytest.mark.parametrize("stopped", [[], MEMBERS[1:]], ids=["alone", "with_the_others"])
def test_a_member_whose_disk_was_mounted_late_starts_again(cluster, serve, stopped):
    """Bug 20.38."""
    folder = Path(cluster.node("etcd-0")["dir"])
    cluster.kill("etcd-0")
    disk = folder.rename(cluster.dir / "disk")
    on_the_mount_point = serve("etcd-0")
    wait_until(lambda: members_up(cluster) == 3)
    stop(on_the_mount_point)
    shutil.rmtree(folder)
    disk.rename(folder)
    cluster.restart(*stopped)
    wait_until(lambda: "joins as a new one" in cluster.log("etcd-0"))
    cluster.kill("etcd-1")
    wait_until(lambda: cluster.run("pool", "pause", check=False).returncode == 0)


def test_a_member_keeps_the_data_of_another_etcd_and_says_so(cluster):
    folder = Path(cluster.node("etcd-0")["dir"])
    cluster.kill("etcd-0")
    disk = folder.rename(cluster.dir / "disk")
    empty(cluster, *MEMBERS[1:])
    cluster.up()
    empty(cluster, "etcd-0")
    disk.rename(folder)
    wait_until(lambda: cluster.run("catalog", "rebuild", check=False).returncode == 0)
    assert "another etcd" in refusal("serve", "etcd", "--config",
                                     cluster.dir / "config/etcd-0.toml", timeout=60)
    assert list(folder.glob("member/wal/*.wal"))


def copy_folders(cluster, *members):
    """Returns a function that puts the copies back. The members must be stopped both times."""
    folders = {member: cluster.node(member)["dir"] for member in members}
    for member, folder in folders.items():
        shutil.copytree(folder, cluster.dir / f"old-{member}")

    def put_back():
        for member, folder in folders.items():
            shutil.rmtree(folder)
            (cluster.dir / f"old-{member}").rename(folder)
    return put_back


def reads_catalog(cluster):
    return "cannot read" not in catalog_state(cluster)


def log_since(cluster, member):
    """Returns a function that gives what the member has logged from now on."""
    before = len(cluster.log(member))
    return lambda: cluster.log(member)[before:]


def test_a_member_on_an_old_folder_does_not_elect_one_that_is_behind(cluster, serve):
    """Bug 23.60."""
    cluster.kill("etcd-0")
    put_back = copy_folders(cluster, "etcd-0")
    cluster.restart()
    cluster.kill("etcd-2")
    wait_until(lambda: catalog_state(cluster) == "ok")
    cluster.create("acme").set("kept", "yes")
    cluster.kill(*MEMBERS)
    put_back()
    said = log_since(cluster, "etcd-0")
    serve("etcd-0"), serve("etcd-2")
    wait_until(lambda: "etcd-0 waits for etcd-1" in said() or reads_catalog(cluster))
    assert not reads_catalog(cluster)

    serve("etcd-1")
    wait_until(lambda: members_up(cluster) == 3 and catalog_state(cluster) == "ok")
    cluster.run("db", "set", "acme", "--interval", "1h")


@pytest.mark.parametrize("cluster", [5], indirect=True)
def test_four_of_five_start_though_one_is_old_and_two_are_behind(cluster, serve):
    """Bug 23.60. The three that lack the database come first by name."""
    cluster.kill("etcd-0")
    put_back = copy_folders(cluster, "etcd-0")
    cluster.restart()
    cluster.kill("etcd-1", "etcd-2")
    wait_until(lambda: catalog_state(cluster) == "ok")
    cluster.create("acme")
    cluster.kill("etcd")
    put_back()
    said = log_since(cluster, "etcd-0")
    for member in MEMBERS:
        serve(member)
    wait_until(lambda: "waits for etcd-3 and etcd-4" in said() or reads_catalog(cluster))
    assert not reads_catalog(cluster)

    serve("etcd-3")
    wait_until(lambda: members_up(cluster) == 4 and catalog_state(cluster) == "ok")
    cluster.run("db", "set", "acme", "--interval", "1h")


@pytest.mark.parametrize("cluster", [5], indirect=True)
def test_four_of_five_start_though_the_longest_log_is_of_one_that_keeps_exiting(
        cluster, serve, tmp_path):
    (tmp_path / "etcd").write_text(STILLBORN % shutil.which("etcd"))
    (tmp_path / "etcd").chmod(0o700)
    cluster.kill("etcd-3", "etcd-4")
    wait_until(lambda: catalog_state(cluster) == "ok")
    cluster.create("acme")
    cluster.kill("etcd")
    for member in cluster.names("etcd")[1:]:
        serve(member)
    failing = []

    def others_serve():
        if not failing or failing[-1].poll() is not None:  # As systemd would.
            failing.append(serve("etcd-0", env=os.environ | {"PATH": str(tmp_path)}))
        return members_up(cluster) == 4

    wait_until(others_serve, 120)
    cluster.run("db", "set", "acme", "--interval", "1h")


@pytest.mark.parametrize("cluster", [5], indirect=True)
def test_a_member_learns_the_term_of_others_that_have_yet_to_have_a_quorum(
        cluster, serve, tmp_path):
    """Bug 30.130. Those don't serve their client addresses, and the fifth member is down."""
    (tmp_path / "etcd").write_text(STILLBORN % shutil.which("etcd"))
    (tmp_path / "etcd").chmod(0o700)
    cluster.kill("etcd-3", "etcd-4")
    wait_until(lambda: catalog_state(cluster) == "ok")
    cluster.create("acme")
    term = int(ask_member(cluster, "etcd-0", "maintenance/status")["raftTerm"])
    cluster.kill("etcd")
    early = [serve(member) for member in MEMBERS[:2]]
    serve("etcd-3")
    failing = []

    def early_ones_run():
        """They may start only while they hear etcd-2, which may exit before they have decided."""
        if failing:
            process, put_back = failing[-1]
            if process.poll() is None:
                return False
            put_back()  # The term that it has raised for itself must not count below.
        if all(Path(f"/proc/{one.pid}/comm").read_text() == "etcd\n" for one in early):
            return True
        put_back = copy_folders(cluster, "etcd-2")
        failing.append((serve("etcd-2", env=os.environ | {"PATH": str(tmp_path)}), put_back))
        return False

    wait_until(early_ones_run)
    serve("etcd-2")
    wait_until(lambda: members_up(cluster) == 4 and reads_catalog(cluster))
    # Once for those that started first, once for the third, and once for the election.
    assert int(ask_member(cluster, "etcd-0", "maintenance/status")["raftTerm"]) >= term + 3


# Stands before etcd, and takes until a second member has begun to open its data.
SLOW_TO_OPEN = """#!/bin/sh
if [ "$1" != --version ]; then
  touch {folder}/$$
  while [ "$(ls {folder} | wc -l)" -lt 2 ]; do sleep 0.1; done
fi
exec {etcd} "$@"
"""


def test_members_open_their_data_side_by_side_after_a_power_loss(cluster, serve, tmp_path):
    """Bug 27.30."""
    (opening := tmp_path / "opening").mkdir()
    (tmp_path / "etcd").write_text(SLOW_TO_OPEN.format(folder=opening, etcd=shutil.which("etcd")))
    (tmp_path / "etcd").chmod(0o700)
    cluster.kill(*MEMBERS)
    for member in MEMBERS:
        serve(member, env=os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}"})
    wait_until(lambda: members_up(cluster) == 3)


def ask_member(cluster, member, path, body=b"{}"):
    keys = cluster.dir / "credentials"
    context = ssl.create_default_context(cafile=keys / "ca.pem")
    context.load_cert_chain(keys / "cert.pem", keys / "key.pem")
    with urllib.request.urlopen(f"https://{cluster.node(member)['client']}/v3/{path}", body,
                                context=context) as reply:
        return json.load(reply)


def id_of(cluster, member):
    return ask_member(cluster, member, "maintenance/status")["header"]["member_id"]


NO_SPACE = b'{"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": "1"}'


def test_members_keep_their_ids_through_restarts_even_when_etcd_is_full(cluster):
    ids = [id_of(cluster, member) for member in MEMBERS]
    ask_member(cluster, "etcd-0", "maintenance/alarm", NO_SPACE)
    for stopped in (*MEMBERS, "etcd"):
        cluster.restart(stopped)
    assert [id_of(cluster, member) for member in MEMBERS] == ids


def test_members_take_snapshots_often_and_keep_their_ids_through_a_power_loss(cluster):
    """A start then finds the list of members in a snapshot, and no longer in the log."""
    ids = [id_of(cluster, member) for member in MEMBERS]
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(lambda _: ask_member(cluster, "etcd-0", "kv/put", b'{"key": "eA=="}'),
                         range(1100)))
    for member in MEMBERS:
        folder = Path(cluster.node(member)["dir"])
        wait_until(lambda: list(folder.glob("member/snap/*.snap")))
    cluster.kill(*MEMBERS)
    cluster.restart()
    assert [id_of(cluster, member) for member in MEMBERS] == ids


def test_a_member_that_goes_back_beside_its_leader_does_not_stay_down(cluster, serve):
    """etcd panics if it lacks an entry that it has acknowledged to the present leader."""
    leader = ask_member(cluster, "etcd-0", "maintenance/status")["leader"]
    member, other = [one for one in MEMBERS if id_of(cluster, one) != leader][:2]
    cluster.kill(member)
    put_back = copy_folders(cluster, member)
    cluster.restart()
    cluster.create("acme")
    ask_member(cluster, member, "kv/range", b'{"key": "AA=="}')  # It has then caught up.
    cluster.kill(member)
    put_back()
    serve(member)
    wait_until(lambda: members_up(cluster) == 3)
    cluster.kill(other)
    wait_until(lambda: cluster.run("db", "set", "acme", "--interval", "1h",
                                   check=False).returncode == 0)


@pytest.mark.parametrize("cluster", [5], indirect=True)
def test_a_majority_that_has_gone_back_does_not_erase_a_later_member(cluster, serve):
    """Bug 24.100."""
    folder = Path(cluster.node("etcd-2")["dir"])
    others = [member for member in cluster.names("etcd") if member != "etcd-2"]
    cluster.kill("etcd")
    put_back = copy_folders(cluster, *others)
    shutil.rmtree(folder)
    cluster.up()
    cluster.create("only-known-later")
    wait_until(lambda: any(b"only-known-later" in log.read_bytes()
                           for log in folder.glob("member/wal/*.wal")))
    cluster.kill("etcd")
    put_back()
    for member in others:
        serve(member)
    wait_until(lambda: members_up(cluster) == 4 and reads_catalog(cluster))
    serve("etcd-2")
    wait_until(lambda: members_up(cluster) == 5)
    assert any(b"only-known-later" in log.read_bytes() for log in folder.glob("*/wal/*.wal"))


def etcd_findings(cluster):
    return [line for line in cluster.run("doctor", check=False).stdout.splitlines()
            if "etcd's member" in line]


def test_a_dead_member_and_an_alarm_are_reported(cluster):
    assert members_up(cluster) == 3 and not etcd_findings(cluster)
    cluster.kill("etcd-1")
    wait_until(lambda: "2 of 3 etcd members up" in cluster.neap("status"))
    assert cluster.node("etcd-1")["client"] in "".join(etcd_findings(cluster))

    cluster.up()
    wait_until(lambda: members_up(cluster) == 3)
    ask_member(cluster, "etcd-0", "maintenance/alarm", NO_SPACE)
    wait_until(lambda: "NOSPACE" in "".join(etcd_findings(cluster)))


def test_the_metrics_count_dead_members(cluster):
    """Bug 30.155."""
    def gauge(name):
        pages = [cluster.get(host) for host in cluster.names("host")]
        return max(int(page.partition(f"\nneap_host_{name} ")[2].split()[0]) for page in pages)

    wait_until(lambda: gauge("etcd_members") == 3 and gauge("etcd_members_down") == 0)
    cluster.kill("etcd-1")
    wait_until(lambda: gauge("etcd_members_down") == 1)


def test_doctor_names_a_certificate_of_etcd_that_is_ending(start_cluster, tmp_path, port):
    cluster = start_cluster("--workers", 0)
    shutil.copytree(cluster.dir / "credentials", tmp_path / "authority")
    neap("init", "--dir", tmp_path, "--etcd", MACHINES[0], "--hosts", MACHINES[0],
         "--workers", MACHINES[0], "--port", port)
    neap("credentials", "renew", "--dir", tmp_path, "--valid-for", "1d")
    cluster.kill("etcd-0")
    with serving(cluster.dir / "config/etcd-0.toml",
                 "--credentials", tmp_path / "machines" / MACHINES[0] / "credentials"):
        wait_until(lambda: "A certificate of etcd's member" in "".join(etcd_findings(cluster)))
        wait_until(lambda: "etcd_certificate_end_seconds" in cluster.get("host-0", "/metrics"))


@pytest.mark.release_only
def test_a_name_whose_first_address_is_silent_is_reached_at_its_second(start_cluster, tmp_path):
    cluster = start_cluster("--workers", 0)
    port = split_address(cluster.node("etcd-0")["client"])[1]
    settings = json.loads(cluster.file.read_text())
    (tmp_path / "cluster.json").write_text(json.dumps(settings | {
        "etcd": [f"https://twice:{port}"], "credentials": str(cluster.dir / "credentials")}))
    subprocess.run(["cc", "-shared", "-fPIC", "-o", tmp_path / "resolver.so",
                    Path(__file__).with_name("two_addresses.c")], check=True)
    # A listener whose queue is full drops whatever comes.
    with (socket.create_server(("127.0.0.9", port), backlog=0),
          socket.create_connection(("127.0.0.9", port))):
        wait_until(lambda: neap(
            "pool", "pause", "--cluster", tmp_path / "cluster.json", check=False,
            env=os.environ | {"LD_PRELOAD": str(tmp_path / "resolver.so")}).returncode == 0)


@pytest.mark.parametrize("stopped", [[], ["etcd"]], ids=["alone", "with_the_others"])
def test_two_of_five_members_come_back_empty(start_cluster, stopped):
    cluster = start_cluster("--etcd-members", 5, "--workers", 0)
    cluster.create("acme")
    cluster.kill("etcd-0", "etcd-1", *stopped)
    for member in ("etcd-0", "etcd-1"):
        shutil.rmtree(cluster.node(member)["dir"])
    cluster.up()
    wait_until(lambda: members_up(cluster) == 5)
    cluster.kill("etcd-2", "etcd-3")
    cluster.run("db", "set", "acme", "--interval", "1h")


# Stands before etcd. Members that come within 5 s of each other go on at the same moment.
TOGETHER = """#!/bin/bash
if [ "$1" != --version ]; then
  touch "$0.$$"
  until begun=("$0".*); [ ${#begun[@]} -ge 2 ] || [ $SECONDS -ge 5 ]; do sleep 0.005; done
  ls "$0".* | wc -l >>"$(dirname "$0")/arrivals"
fi
exec %s "$@"
"""


def test_empty_members_that_are_admitted_together_start_one_at_a_time(
        start_cluster, tmp_path, monkeypatch):
    # Without this check etcd always admits both at once, which is otherwise a matter of luck.
    monkeypatch.setenv("ETCD_STRICT_RECONFIG_CHECK", "false")
    cluster = start_cluster("--etcd-members", 5, "--workers", 0)
    (tmp_path / "etcd").write_text(TOGETHER % shutil.which("etcd"))
    (tmp_path / "etcd").chmod(0o700)
    empty(cluster, *MEMBERS[:2])
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    with contextlib.ExitStack() as running:
        members = {}

        def joined():
            for name in MEMBERS[:2]:
                if name not in members or members[name].poll() is not None:  # As systemd would.
                    members[name] = running.enter_context(subprocess.Popen(
                        [NEAP, "serve", "etcd", "--config", cluster.dir / f"config/{name}.toml"]))
                    running.callback(members[name].kill)
            return members_up(cluster) == 5

        wait_until(joined)
    assert (tmp_path / "arrivals").read_text().split()[0] == "1"


def test_most_members_are_given_other_machines(tmp_path, port):
    init(tmp_path, port)
    cluster = Cluster(tmp_path)
    replace = ["etcd", "replace", "--dir", tmp_path, "--port", port, "--majority-lost"]

    def start_all(running):
        for config in tmp_path.glob("machines/*/*.toml"):
            running.enter_context(serving(config))

    with contextlib.ExitStack() as running:
        start_all(running)
        wait_until(lambda: all_up(cluster))
        cluster.create("acme").set("kept", "yes")
        assert "has a majority" in refusal(*replace, "etcd-1", "--to", "127.0.0.4")
    neap(*replace, "etcd-1", "--to", "127.0.0.4")
    neap(*replace, "etcd-2", "--to", "127.0.0.5")
    shutil.rmtree(tmp_path / "machines" / MACHINES[0] / "data/etcd-0")
    with contextlib.ExitStack() as running:
        start_all(running)
        wait_until(lambda: cluster.run("catalog", "rebuild", check=False).returncode == 0)
        wait_until(lambda: all_ready(cluster) and members_up(cluster) == 3)
        wait_until(lambda: cluster.json("db", "show", "acme")["state"] == "serving")
        assert cluster.redis("acme").get("kept") == b"yes"


def test_a_member_is_given_another_machine(tmp_path, port):
    init(tmp_path, port)
    cluster = Cluster(tmp_path)
    replace = ["etcd", "replace", "--dir", tmp_path, "--port", port]
    with contextlib.ExitStack() as running:
        nodes = {config.stem: running.enter_context(serving(config))
                 for config in tmp_path.glob("machines/*/*.toml")}
        wait_until(lambda: all_up(cluster))
        tenant = cluster.create("acme")
        earlier = shutil.copy(cluster.file, tmp_path / "earlier.json")
        nodes["etcd-1"].kill()
        assert "no member named 'host-0'" in refusal(*replace, "host-0", "--to", "127.0.0.4")
        for _ in range(2):
            neap(*replace, "etcd-1", "--to", "127.0.0.4")
        running.enter_context(serving(tmp_path / "machines/127.0.0.4/etcd-1.toml"))
        wait_until(lambda: members_up(cluster) == 3)
        # Bug 30.157. A dashboard that is running has the earlier addresses too.
        wait_until(lambda: "3 of 3 etcd" in neap("status", "--cluster", earlier).stdout)

        nodes["etcd-0"].kill()
        cluster.run("db", "set", "acme", "--interval", "1h")
        assert tenant.incr("count") == 1
    assert "127.0.0.4" in (tmp_path / "machines" / MACHINES[0] / "host-0.toml").read_text()
    assert not (tmp_path / "machines" / MACHINES[1] / "etcd-1.toml").exists()


class Site:
    """Runs the nodes of a folder that `neap init` made."""

    def __init__(self, folder, running):
        self.folder, self.running, self.nodes = folder, running, {}
        self.cluster = Cluster(folder)

    def stop(self, *names):
        for name in names:
            stop(self.nodes.pop(name))

    def start(self, *names):
        """With no names, all that aren't running."""
        for config in self.folder.glob("machines/*/*.toml"):
            if config.stem in names or (not names and config.stem not in self.nodes):
                self.nodes[config.stem] = self.running.enter_context(serving(config))


@pytest.fixture
def site(tmp_path, port):
    with contextlib.ExitStack() as running:
        yield Site(tmp_path, running)


def test_two_members_stop_waiting_once_the_third_has_another_machine(site, port):
    replace = ["etcd", "replace", "etcd-1", "--to", "127.0.0.4", "--dir", site.folder,
               "--port", port]
    init(site.folder, port)
    site.start()
    wait_until(lambda: all_ready(site.cluster) and members_up(site.cluster) == 3)
    site.cluster.create("acme")
    site.stop(*MEMBERS)
    assert "still have their data" in neap(*replace, "--majority-lost").stdout
    site.start()
    wait_until(lambda: catalog_state(site.cluster) == "ok")
    neap(*replace)
    wait_until(lambda: members_up(site.cluster) == 3)
    site.cluster.run("db", "set", "acme", "--interval", "1h")


def test_the_machine_that_a_member_has_left_no_longer_answers_for_it(site, port):
    """Bug 26.93."""
    init(site.folder, port)
    site.start()
    wait_until(lambda: all_ready(site.cluster) and members_up(site.cluster) == 3)
    config = site.folder / "machines" / MACHINES[1] / "etcd-1.toml"
    old = shutil.copy(config, config.with_suffix(".old"))
    site.stop("etcd-1")
    neap("etcd", "replace", "etcd-1", "--to", "127.0.0.4", "--dir", site.folder, "--port", port)
    site.start()
    wait_until(lambda: members_up(site.cluster) == 3)
    assert "was given another machine" in refusal("serve", "etcd", "--config", old)
    site.stop(*MEMBERS)
    assert "was given another machine" in refusal("serve", "etcd", "--config", old)


def test_members_whose_files_name_a_machine_that_was_left_wait_for_its_successor(site, port):
    """Bugs 26.93 and 26.94. The old machine never sees the new one, and starts again."""
    init(site.folder, port)
    site.start()
    wait_until(lambda: all_ready(site.cluster) and members_up(site.cluster) == 3)
    stale = {config: config.read_text() for config in site.folder.glob("machines/*/etcd-*.toml")}
    site.stop("etcd-1")
    neap("etcd", "replace", "etcd-1", "--to", "127.0.0.4", "--dir", site.folder, "--port", port)
    site.start()
    wait_until(lambda: members_up(site.cluster) == 3)
    site.cluster.create("acme")
    site.stop(*MEMBERS)

    log = site.folder / "members.log"
    members = {}
    with log.open("w") as output:
        for config, text in stale.items():
            config.with_suffix(".old").write_text(text)
            members[config.stem] = site.running.enter_context(subprocess.Popen(
                [NEAP, "serve", "etcd", "--config", config.with_suffix(".old")], stdout=output))
            site.running.callback(members[config.stem].kill)
    wait_until(lambda: "waits for 127.0.0.4" in log.read_text() or reads_catalog(site.cluster))
    assert not reads_catalog(site.cluster)

    stop(members["etcd-1"])
    site.start("etcd-1")
    wait_until(lambda: members_up(site.cluster) == 3 and reads_catalog(site.cluster))


def test_every_member_is_told_which_machines_were_left_and_gets_no_new_setting(site, port):
    """Bugs 31.130 to 31.132. The machine that one member has left is given to another."""
    def settings():
        return {line.split()[0] for config in site.folder.glob("machines/*/etcd-*.toml")
                for line in config.read_text().splitlines() if line}

    def left():
        return [config.with_name("etcd-left").read_text().split(":")[0::2]
                for config in site.folder.glob("machines/*/etcd-*.toml")]

    def replace(member, machine):
        neap("etcd", "replace", member, "--to", machine, "--dir", site.folder, "--port", port,
             "--majority-lost")

    init(site.folder, port)
    before = settings()
    replace("etcd-1", "127.0.0.4")
    assert left() == [["127.0.0.2"]] * 3
    replace("etcd-2", "127.0.0.2")
    assert left() == [["127.0.0.3"]] * 3
    assert settings() == before


def test_a_member_that_goes_back_to_when_it_was_alone_joins_as_a_new_one(site, port):
    """Bugs 30.100 and 30.101."""
    def start_with(members, hosts):
        neap("init", "--dir", site.folder, "--port", port, "--data", "data", "--etcd",
             ",".join(MACHINES[:members]), "--hosts", ",".join(hosts), "--workers", MACHINES[0])
        site.start()
        wait_until(lambda: all_ready(site.cluster) and members_up(site.cluster) == members, 180)

    folder = site.folder / "machines" / MACHINES[0] / "data/etcd-0"
    start_with(1, [MACHINES[0]] * 3)
    site.stop("etcd-0")
    alone = shutil.copytree(folder, site.folder / "alone")
    site.start()
    start_with(3, [MACHINES[0]] * 3 + [MACHINES[1]])
    site.cluster.create("acme")
    site.stop(*MEMBERS)
    shutil.rmtree(folder)
    alone.rename(folder)
    site.start()
    wait_until(lambda: members_up(site.cluster) == 3)
    assert (folder / "removed-member").exists()
    wait_until(lambda: catalog_state(site.cluster) == "ok")
    site.cluster.run("db", "set", "acme", "--interval", "1h")


def test_members_start_though_one_has_missed_the_admission_of_a_fourth(site, port, tmp_path):
    init(site.folder, port)
    (stand_in := tmp_path / "bin/etcd").parent.mkdir()
    site.start()
    wait_until(lambda: all_ready(site.cluster) and members_up(site.cluster) == 3)
    folder = site.folder / "machines" / MACHINES[2] / "data/etcd-2"
    site.stop("etcd-2")
    before = shutil.copytree(folder, tmp_path / "before")
    site.start()
    neap("init", "--dir", site.folder, "--port", port, "--data", "data", "--hosts",
         ",".join(MACHINES), "--workers", MACHINES[0], "--etcd",
         ",".join([*MACHINES, "127.0.0.4", "127.0.0.5"]))
    stand_in.write_text(STILLBORN % shutil.which("etcd"))
    stand_in.chmod(0o700)
    with serving(site.folder / "machines/127.0.0.4/etcd-3.toml",
                 env=os.environ | {"PATH": str(stand_in.parent)}) as fourth:
        wait_until(lambda: fourth.poll() is not None)
    site.cluster.create("acme")
    site.stop(*MEMBERS)
    shutil.rmtree(folder)
    before.rename(folder)
    site.start()
    wait_until(lambda: members_up(site.cluster) == 5, 180)


@pytest.mark.parametrize("before, after", [(1, 3), (1, 5), (3, 5)])
def test_init_adds_members(site, port, before, after):
    def init_with(members, hosts, run=neap):
        machines = [f"127.0.0.{number + 1}" for number in range(members)]
        return run("init", "--dir", site.folder, "--port", port, "--data", "data", "--etcd",
                   ",".join(machines), "--hosts", ",".join(hosts), "--workers", MACHINES[0])

    cluster, hosts = site.cluster, [MACHINES[0]] * 3 if before == 1 else MACHINES
    assert ("Five members" in init_with(before, hosts).stdout) == (before == 3)
    site.start()
    wait_until(lambda: all_ready(cluster) and members_up(cluster) == before)
    cluster.create("acme").set("kept", "yes")
    hosts = [*hosts, MACHINES[1]]
    if before == 1:
        assert "only for a cluster on one machine" in init_with(1, hosts, run=refusal)

    old = sorted(site.nodes)
    assert f"counts {after} members up" in init_with(after, hosts).stdout
    site.start()
    wait_until(lambda: members_up(cluster) == after, 180)
    for name in old:
        site.stop(name), site.start(name)
        wait_until(lambda: all_ready(cluster) and members_up(cluster) == after)
    site.stop(*[f"etcd-{number}" for number in range(after // 2)])
    wait_until(lambda: cluster.run("db", "set", "acme", "--interval", "1h",
                                   check=False).returncode == 0)
    wait_until(lambda: cluster.json("db", "show", "acme")["state"] == "serving")
    assert cluster.redis("acme").get("kept") == b"yes"


def test_doctor_names_a_lone_member_of_a_cluster_on_several_machines(site, port):
    init(site.folder, port)
    site.start()
    wait_until(lambda: all_ready(site.cluster))
    assert "has one member" not in site.cluster.run("doctor", check=False).stdout
    settings = json.loads(site.cluster.file.read_text())
    site.cluster.file.write_text(json.dumps(settings | {"etcd": settings["etcd"][:1]}))
    wait_until(lambda: "Run `neap init` again" in site.cluster.run("doctor", check=False).stdout)


@pytest.mark.parametrize("version, experimental", [("3.5.21", 2), ("3.6.0", 0), ("3.7.5", 0)])
def test_each_version_of_etcd_gets_the_flags_that_it_knows(tmp_path, port, version, experimental):
    neap("init", "--dir", tmp_path, "--port", port, "--data", "data", "--etcd", MACHINES[0],
         "--hosts", MACHINES[0], "--workers", MACHINES[0])
    stand_in = tmp_path / "etcd"
    stand_in.write_text(f'#!/bin/sh\necho "etcd Version: {version}" "$@"\n')
    stand_in.chmod(0o700)
    machine = tmp_path / "machines" / MACHINES[0]
    (machine / "data/etcd-0/member/wal").mkdir(parents=True)
    flags = neap("serve", "etcd", "--config", machine / "etcd-0.toml",
                 env=os.environ | {"PATH": str(tmp_path)}).stdout
    assert flags.count("--experimental-") == experimental
    assert "watch-progress-notify-interval=" in flags


def test_etcd_is_told_to_use_no_proxy(tmp_path, port):
    """Bug 30.104. Go uses none for loopback anyway, so this looks at what etcd is given."""
    neap("init", "--dir", tmp_path, "--port", port, "--data", "data", "--etcd", MACHINES[0],
         "--hosts", MACHINES[0], "--workers", MACHINES[0])
    stand_in = tmp_path / "etcd"
    stand_in.write_text('#!/bin/sh\necho "etcd Version: 3.4.23 <$NO_PROXY> <$no_proxy>"\n')
    stand_in.chmod(0o700)
    machine = tmp_path / "machines" / MACHINES[0]
    (machine / "data/etcd-0/member/wal").mkdir(parents=True)
    given = {"PATH": str(tmp_path), "NO_PROXY": "localhost"}
    assert "<*> <*>" in neap("serve", "etcd", "--config", machine / "etcd-0.toml",
                             env=os.environ | given).stdout
