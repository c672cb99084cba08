"""`neap init` and `neap serve`, with addresses on loopback standing in for machines."""

import contextlib
import shutil
import subprocess
import tomllib

import pytest

from forwarder import forwarding
from harness import NEAP, ROOT, Cluster, neap, refusal
from tools.local_cluster import wait_until

MACHINES = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]


def init(folder, port, *flags, hosts=MACHINES, run=neap):
    return run("init", "--dir", folder, "--port", port, "--data", "data",
               "--etcd", ",".join(MACHINES), "--hosts", ",".join(hosts), "--workers", MACHINES[0],
               *flags)


@contextlib.contextmanager
def serving(config, *flags, **options):
    role = config.name.partition("-")[0]
    with subprocess.Popen([NEAP, "serve", role, "--config", config, *flags], **options) as process:
        try:
            yield process
        finally:
            process.kill()


def all_ready(cluster):
    with contextlib.suppress(OSError):
        return all(cluster.get(host, "/ready") for host in cluster.names("host"))


def all_up(cluster):
    """Hosts are ready as soon as etcd has a quorum, which is before its last member is up."""
    return all_ready(cluster) and {one["up"] for one in cluster.json("status")["etcd"]} == {True}


def test_machines_set_up_by_init_form_a_cluster_that_can_grow(tmp_path, port):
    init(tmp_path, port)
    cluster = Cluster(tmp_path)
    with contextlib.ExitStack() as nodes:
        for config in tmp_path.glob("machines/*/*.toml"):
            nodes.enter_context(serving(config))
        wait_until(lambda: all_ready(cluster))
        assert cluster.create("acme").incr("count") == 1

        init(tmp_path, port, hosts=[*MACHINES, "127.0.0.4@b"])
        nodes.enter_context(serving(tmp_path / "machines/127.0.0.4/host-3.toml"))
        wait_until(lambda: all_ready(cluster))
        assert Cluster(tmp_path / "machines/127.0.0.4").json("db", "list")[0]["name"] == "acme"
        assert cluster.redis("acme", "host-3").incr("count") == 2


def test_nodes_listen_on_other_addresses_than_they_advertise(tmp_path, port):
    init(tmp_path, port)
    cluster = Cluster(tmp_path)
    with contextlib.ExitStack() as nodes:
        for config in tmp_path.glob("machines/*/*.toml"):
            settings, flags = tomllib.loads(config.read_text()), []
            for key in ("peer", "client", "http"):
                if key in settings and not config.name.startswith("etcd"):
                    inside = settings[key].replace("127.0.0.", "127.0.1.")
                    nodes.enter_context(forwarding(settings[key], inside))
                    flags += [f"--{key}-listen", inside]
            nodes.enter_context(serving(config, *flags))
        wait_until(lambda: all_ready(cluster))
        client = cluster.create("acme")
        assert client.incr("count") == 1
        primary = cluster.json("db", "show", "acme")["primary"]
        settings = tomllib.loads(next(tmp_path.glob(f"machines/*/{primary}.toml")).read_text())
        named = client.execute_command("SENTINEL", "GET-MASTER-ADDR-BY-NAME", "acme")
        assert b":".join(named).decode() == settings["client"]
        assert "every copy" in cluster.neap("db", "purge", "acme", "--wait")

    config = tmp_path / "machines/127.0.0.1/host-0.toml"
    assert "Set 'client_tls'" in refusal("serve", "host", "--config", config,
                                         "--client-listen", f"0.0.0.0:{port}")


def test_init_keeps_secrets_private_and_nodes_where_they_are(tmp_path, port):
    init(tmp_path / "new", port)
    assert [path.parent.name for path in tmp_path.rglob("ca-key.pem")] == ["authority"]
    assert [path for path in tmp_path.rglob("*") if path.stat().st_mode & 0o077] == []
    assert "host-0 is on 127.0.0.1" in init(tmp_path / "new", port, hosts=MACHINES[::-1],
                                            run=refusal)
    assert "'../up'" in init(tmp_path / "other", port, hosts=["../up"], run=refusal)
    assert "name the machine" in init(tmp_path / "other", port, hosts=["0.0.0.0"], run=refusal)


def test_init_refuses_hosts_on_one_machine_with_other_nodes_on_another(tmp_path):
    here, there = MACHINES[:2]
    for workers, etcd in (([there], [here] * 3), ([here], MACHINES)):
        said = refusal("init", "--dir", tmp_path, "--hosts", f"{here},{here},{here}",
                       "--workers", ",".join(workers), "--etcd", ",".join(etcd))
        assert f"add a host on a second machine, such as {there}" in said
        assert not list(tmp_path.iterdir())


def test_init_run_again_keeps_every_file_and_where_data_goes(tmp_path, port):
    def again(run=neap):
        return run("init", "--dir", tmp_path, "--etcd", ",".join(MACHINES),
                   "--hosts", ",".join([*MACHINES, "127.0.0.4"]), "--workers", MACHINES[0])

    init(tmp_path, port)
    before = {path: path.read_text() for path in tmp_path.rglob("*.toml")}
    again()
    assert {path: path.read_text() for path in before} == before
    assert "data/host-3" in (tmp_path / "machines/127.0.0.4/host-3.toml").read_text()

    shutil.rmtree(tmp_path / "machines")
    assert "Give --data" in again(run=refusal)


def test_init_run_again_makes_no_second_authority(tmp_path, port):
    init(tmp_path / "site", port)
    (tmp_path / "site/authority").rename(tmp_path / "safe")
    more = [*MACHINES, "127.0.0.4"]
    assert "authority is missing" in init(tmp_path / "site", port, hosts=more, run=refusal)
    assert not (tmp_path / "site/authority").exists()
    assert not (tmp_path / "site/machines/127.0.0.4").exists()


@pytest.fixture
def config(tmp_path, port):
    init(tmp_path, port)
    return tmp_path / "machines/127.0.0.1/worker-0.toml"


def slots_of(cluster):
    with contextlib.suppress(OSError):
        return cluster.get("worker-0").partition("\nneap_worker_slots ")[2].split()[0]


def test_a_config_saved_on_windows_works_and_flags_override_it(config):
    config.write_text(config.read_text() + "slots = 7\n", encoding="utf-8-sig", newline="\r\n")
    for flags, slots in (([], "7"), (["--slots", "5"], "5")):
        with serving(config, *flags):
            assert wait_until(lambda: slots_of(Cluster(config.parent))) == slots


@pytest.mark.parametrize("line, named", [
    ("slotz = 1", "line 1, key 'slotz'"),
    ("slots = 'many'", "line 1, key 'slots'"),
    ("slots = 1.5", "line 1, key 'slots'"),
    ("tls = 'perhaps'", "line 1, key 'tls'"),
    ("cache = '1GiB'", "key 'cache': there is no such setting"),
    ("config = 'other.toml'", "key 'config': there is no such setting"),
    ("zone = ['a', 'b']", "key 'zone'"),
    ("slots 1", "line 1: not valid TOML"),
])
def test_a_wrong_line_is_named(config, line, named):
    config.write_text(line + "\n" + config.read_text())
    assert named in refusal("serve", "worker", "--config", config, timeout=20)


@pytest.mark.parametrize("flags, named", [
    (["--peer", "7400"], "'7400' is not an address"),
    (["--peer", "0.0.0.0:7400"], "name the machine"),
    (["--etcd", "127.0.0.1:1"], "is not an etcd endpoint"),
    (["--credentials", "nowhere"], "nowhere/secret"),
    (["--name", "n" * 129], "up to 128"),
])
def test_a_wrong_flag_is_named(config, flags, named):
    assert named in refusal("serve", "worker", "--config", config, *flags, timeout=20)


def test_an_empty_path_is_not_the_folder_of_the_config(tmp_path):
    (tmp_path / "host.toml").write_text("dir = ''")
    assert "the path is empty" in refusal("serve", "host", "--config", tmp_path / "host.toml")


@pytest.mark.parametrize("node", ["host-0", "worker-0"])
def test_a_node_that_cannot_reach_etcd_says_so(config, node):
    log = config.with_name("log")
    with log.open("w") as out, serving(config.with_stem(node), stdout=out, stderr=out):
        wait_until(lambda: "cannot read the catalog" in log.read_text())


def test_a_missing_setting_is_named():
    assert "'peer' is not set" in refusal("serve", "host", "--name", "host-0")


@pytest.mark.parametrize("role", ["host", "worker"])
def test_the_example_configs_lack_only_credentials(tmp_path, role):
    example = shutil.copy(ROOT / "packaging/examples" / f"{role}.toml", tmp_path)
    assert f"{tmp_path}/credentials/secret" in refusal("serve", role, "--config", example)


def test_two_hosts_never_share_a_folder(shared_cluster, port):
    addresses = [f"--{use}=127.0.0.1:{port + i}"
                 for i, use in enumerate(("peer", "client", "http"))]
    config = shared_cluster.dir / "config/host-0.toml"
    assert "the port is in use" in refusal("serve", "host", "--config", config)
    assert "another process is using" in refusal("serve", "host", "--config", config, *addresses)
