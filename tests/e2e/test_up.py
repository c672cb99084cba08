"""`neap up` and `neap down`."""

import json
import os
import shutil
import signal
import socket
import stat
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import NEAP, Cluster, neap, refusal, split_address
from tools.local_cluster import is_running, wait_until


def pids(cluster):
    return {node["name"]: node["pid"] for node in cluster.nodes()}


def test_cluster_json_describes_the_nodes(shared_cluster):
    assert stat.S_IMODE(shared_cluster.file.stat().st_mode) == 0o600
    assert shared_cluster.names() == [
        "host-0", "host-1", "host-2", "worker-0", "worker-1", "etcd-0"]
    for node in shared_cluster.nodes():
        assert node["name"].startswith(node["role"])
        assert node["dir"] == str(shared_cluster.dir / node["name"])
        assert os.path.isdir(node["dir"]) and is_running(node["pid"])


def test_nodes_serve_metrics_and_log_json(shared_cluster):
    assert "\nneap_host_replicas " in shared_cluster.get("host-0")
    assert "\nneap_worker_slots " in shared_cluster.get("worker-0")
    for name in ("host-0", "worker-0"):
        lines = [json.loads(line) for line in shared_cluster.log(name).splitlines()]
        assert {line["node"] for line in lines} == {name}
        assert all({"time", "level", "message"} <= line.keys() for line in lines)


def test_up_starts_only_what_is_down_even_without_its_folder(cluster):
    cluster.create("acme").set("key", "value")
    before = pids(cluster)
    cluster.send_signal(signal.SIGKILL, "host-1", "worker-0", "etcd-0")
    wait_until(lambda: not is_running(before["host-1"]))
    shutil.rmtree(cluster.node("host-1")["dir"])
    cluster.up()
    after = pids(cluster)
    assert {name for name in after if after[name] != before[name]} == {
        "host-1", "worker-0", "etcd-0"}
    assert cluster.redis("acme", "host-1").get("key") == b"value"


def test_two_ups_at_once_take_turns(cluster):
    cluster.kill(*cluster.names())
    with ThreadPoolExecutor() as threads:
        for up in [threads.submit(cluster.up) for _ in range(2)]:
            up.result()
    assert all(map(is_running, pids(cluster).values()))


def test_data_and_settings_survive_down_and_a_move(start_cluster, tmp_path):
    cluster = start_cluster("--worker-rate", "3MiB")
    cluster.create("acme").set("key", "value")
    cluster.pause("host-2")
    before = pids(cluster)
    cluster.down()
    assert not any(map(is_running, before.values()))

    cluster.dir.rename(tmp_path / "moved here")
    cluster.dir = tmp_path / "moved here"
    cluster.up()
    assert cluster.redis("acme").get("key") == b"value"
    assert "neap_worker_rate_limit_bytes 3145728" in cluster.get("worker-0")


def test_down_is_no_death(cluster):
    for _ in range(3):
        wait_until(lambda: os.path.exists(cluster.node("host-0")["dir"] + "/starts"))
        cluster.down()
        cluster.up()
    assert "has died" not in cluster.run("doctor", check=False).stdout


def test_up_adds_nodes_but_takes_none_away(cluster):
    before = pids(cluster)
    cluster.up("--hosts", 4, "--workers", 3)
    assert before.items() < pids(cluster).items()
    assert len(cluster.json("host", "list")) == 4
    assert "has 4 hosts" in refusal("up", "--dir", cluster.dir, "--detach", "--hosts", 3)


def test_an_etcd_member_that_lost_its_folder_rejoins(start_cluster):
    cluster = start_cluster("--etcd-members", 3)
    cluster.create("acme")
    cluster.kill("etcd-1")
    shutil.rmtree(cluster.node("etcd-1")["dir"])
    cluster.up()
    cluster.kill("etcd-0")  # Now there is no quorum without the new member.
    listed = wait_until(lambda: cluster.run("db", "list", "--json", check=False).stdout)
    assert [database["name"] for database in json.loads(listed)] == ["acme"]


def test_running_hosts_fail_over_again_once_a_lost_etcd_is_rebuilt(cluster):
    cluster.create("acme").set("key", "value")
    shown = wait_until(lambda: (s := cluster.json("db", "show", "acme"))["in_sync"][2:] and s)
    cluster.kill("etcd-0")
    shutil.rmtree(cluster.node("etcd-0")["dir"])
    cluster.up()
    wait_until(lambda: all("etcd was replaced" in cluster.log(h) for h in cluster.names("host")))
    wait_until(lambda: "\nneap_host_catalog_frozen 1\n" in cluster.get("host-0"))
    cluster.run("catalog", "rebuild")
    cluster.kill(shown["primary"])
    survivor = next(host for host in shown["in_sync"] if host != shown["primary"])
    assert cluster.redis("acme", survivor).getset("key", "new") == b"value"
    wait_until(lambda: "\nneap_host_catalog_frozen 0\n" in cluster.get(survivor))


def test_a_first_start_that_was_cut_off_in_etcds_begins_again(tmp_path, port):
    # Only etcd-0 gets as far as its log.
    (tmp_path / "etcd").write_text(
        '#!/bin/sh\ncase "$1" in --name=etcd-[12]) exec sleep 600;; esac\n'
        f'exec {shutil.which("etcd")} "$@"\n')
    (tmp_path / "etcd").chmod(0o700)
    cluster = Cluster(tmp_path / "cluster")
    up = [NEAP, "up", "--dir", cluster.dir, "--port", str(port), "--etcd-members", "3", "--detach"]
    try:
        with subprocess.Popen(up, env=os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
                              ) as first:
            wait_until(lambda: list(cluster.dir.glob("*/member/wal")))
            first.kill()
        cluster.kill(*cluster.names("etcd"))
        cluster.up()
        assert cluster.create("acme").incr("count") == 1
    finally:
        cluster.down()


def test_a_reused_pid_is_left_alone(cluster):
    cluster.kill("worker-0")
    with subprocess.Popen(["sleep", "120"]) as bystander:
        record = json.loads(cluster.file.read_text())
        record["nodes"][3]["pid"] = bystander.pid
        cluster.file.write_text(json.dumps(record))
        cluster.down()
        cluster.up()
        assert bystander.poll() is None
        bystander.kill()
    assert cluster.get("worker-0", "/ready") == "ready\n"


def test_ctrl_c_stops_a_cluster_in_the_foreground(tmp_path, port):
    with subprocess.Popen([NEAP, "up", "--dir", tmp_path, "--port", str(port)],
                          stdout=subprocess.PIPE, text=True) as up:
        try:
            assert any("Ctrl-C" in line for line in up.stdout)
        finally:
            up.send_signal(signal.SIGINT)
        assert up.wait(60) == 0
    assert not any(map(is_running, pids(Cluster(tmp_path)).values()))


def test_sigterm_hands_over(cluster):
    cluster.create("acme").set("key", "value")
    shown = wait_until(lambda: (s := cluster.json("db", "show", "acme"))["in_sync"][2:] and s)
    cluster.terminate(shown["primary"], "worker-0")
    successor = cluster.json("db", "show", "acme")["primary"]
    assert successor != shown["primary"]
    assert cluster.redis("acme", successor).get("key") == b"value"
    for name in (shown["primary"], "worker-0"):
        assert json.loads(cluster.log(name).splitlines()[-1])["message"] == "stopped"


def test_a_database_has_two_replicas_or_more(start_cluster):
    cluster = start_cluster("--hosts", 2)
    client = cluster.create("acme")
    assert client.incr("count") == 1
    for command in (["up", "--dir", cluster.dir, "--detach"], ["cluster", "set"],
                    ["db", "set", "acme"], ["db", "set", "--all"]):
        done = cluster.run(*command, "--replicas", 1, check=False)
        assert done.returncode == 2 and "replicas" in done.stderr

    assert "too few" in cluster.run("db", "set", "acme", "--replicas", 3, check=False).stderr
    cluster.up("--hosts", 3)
    for replicas in (3, 2):
        changed = cluster.json("db", "set", "acme", "--replicas", replicas)
        assert len(changed["replicas"]) == replicas
    assert client.incr("count") == 2


def test_a_port_in_use_leaves_nothing_behind(tmp_path, port):
    with socket.create_server(("127.0.0.1", port + 7)):
        message = refusal("up", "--dir", tmp_path / "new", "--port", port, "--detach")
    assert f"127.0.0.1:{port + 7}: the port is in use" in message
    assert not (tmp_path / "new").exists()


def test_a_missing_etcd_leaves_nothing_behind(tmp_path, port):
    message = refusal("up", "--dir", tmp_path / "new", "--port", port, env={"PATH": str(tmp_path)})
    assert "apt install etcd-server" in message
    assert not (tmp_path / "new").exists()


def test_a_node_that_cannot_start_leaves_nothing_running(cluster):
    cluster.down()
    with open(cluster.dir / "config" / "host-1.toml", "a") as config:
        config.write("memroy = '1GiB'\n")
    message = refusal("up", "--dir", cluster.dir, "--detach")
    assert "host-1 has exited" in message and "'memroy'" in message
    assert not any(map(is_running, pids(cluster).values()))


def test_a_folder_that_cluster_json_cannot_name_leaves_nothing_running(tmp_path, port):
    folder = tmp_path / os.fsdecode(b"caf\xe9")
    assert "UTF-8" in refusal("up", "--dir", folder, "--port", port, "--detach", errors="replace")
    for used in range(port, port + 20):
        socket.create_server(("127.0.0.1", used)).close()


def test_a_host_refuses_settings_that_its_memory_cannot_hold(start_cluster):
    cluster = start_cluster()
    cluster.kill("host-0")
    half = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGESIZE") // 2
    said = refusal("serve", "host", "--config", cluster.dir / "config/host-0.toml",
                   "--memory", half)
    assert "its settings need" in said or "that it may use in all" in said


def test_memory_reaches_the_config_unrounded(start_cluster):
    cluster = start_cluster("--memory", "1500MiB", "--cache", "64MiB")
    config = tomllib.loads((cluster.dir / "config/host-0.toml").read_text())
    assert (config["memory"], config["cache"]) == (str(1500 * 2**20), "64MiB")


@pytest.mark.parametrize("flags, named", [
    (["--interval", "7 days"], "--interval"),
    (["--interval", "0"], "interval"),
    (["--slice-size", "1"], "slice"),
    (["--compression", "gzip"], "gzip"),
    (["--hots", "3"], "--hots"),
    (["--hosts", "0"], "--hosts"),
    (["--hosts", "1"], "--hosts 2"),
    (["--hosts", "1", "--replicas", "1"], "two replicas"),
    (["--replicas", "1"], "two replicas"),
    (["--replicas", "4"], "--replicas 4"),
    (["--memory", "10"], "--memory"),
    (["--port", "65530"], "--port"),
])
def test_a_wrong_flag_is_named(tmp_path, port, flags, named):
    ports = [] if "--port" in flags else ["--port", port]
    assert named in refusal("up", "--dir", tmp_path / "new", *ports, *flags, timeout=20)
    assert not (tmp_path / "new").exists()


def test_down_needs_a_cluster_and_may_be_repeated(cluster, tmp_path):
    assert "no cluster" in refusal("down", "--dir", tmp_path)
    cluster.down()
    assert "Stopped 0 nodes" in neap("down", "--dir", cluster.dir).stdout
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection(split_address(cluster.node("host-0")["client"]))
