"""No command takes a catalog that is empty, or partly rebuilt, for a true one."""

import json
import re

import pytest

from harness import neap
from test_recovery import lose_catalog
from tools.local_cluster import wait_until

# Each is refused until a rebuild, and still while that has left `acme` frozen and hosts unheard.
REFUSED = ["db create fresh", "db create fresh --from acme", "db clone acme twin",
           "db backup acme --to {folder}/again", "db restore back --from {folder}/backup",
           "db set acme --max-ttl 9d", "db set --all --max-ttl 9d", "db move acme --to host-1",
           "db purge acme", "db drop acme --yes", "db verify acme", "db salvage acme --yes",
           "db accept-loss acme --yes", "host drain host-1 --yes", "host remove host-2 --yes",
           "cluster set --replace-after 1h", "pool set --worker-rate 1MiB", "pool pause",
           "pool resume", "db set acme --partitions 2 --yes", "db rewind acme --to 1s --yes",
           "db import fresh --from {folder}/dump.rdb", "db export acme --to {folder}/again.rdb",
           "archive set --keep 2d", "archive show",
           "archive restore --all --from {folder}/archive --key-file {folder}/key"]
REFUSED_UNTIL_ANY_REBUILD = ["host undrain host-1", "host remove worker-1 --yes",
                             "upgrade --finish"]
# Each tells what the hosts know, or that the catalog is in trouble.
TOLD = {"db list": "acme", "db show acme": "acme", "purges": "acme", "why acme": "acme",
        "host list": "host-2", "cluster show": "2h", "pool show": "64MiB/s",
        "status": "catalog rebuild", "doctor": "catalog rebuild", "forecast": "3d",
        "rewrites": "rewrite", "upgrade": "format", "usage": "REQUESTS", "top": "host-0"}
OTHERS = ["catalog rebuild", "dashboard"]


def commands(*group):
    """Those that take a cluster."""
    text = neap(*group, "--help").stdout
    below = re.findall(r"^  ([a-z-]+) ", text.partition("Subcommands:")[2], re.M)
    if not below:
        return [" ".join(group)] if "NEAP_CLUSTER" in text and "--json" in text else []
    return [command for name in below for command in commands(*group, name)]


def test_every_command_is_tried():
    tried = [*REFUSED, *REFUSED_UNTIL_ANY_REBUILD, *TOLD, *OTHERS]
    known = commands()
    assert "db set" in known
    assert [one for one in known if not any(line.startswith(one) for line in tried)] == []


def check(cluster, refused, folder):
    for line in refused:
        done = cluster.run(*line.format(folder=folder).split(), check=False)
        assert done.returncode == 1 and "catalog rebuild" in done.stdout + done.stderr, (line, done)
    for line, words in TOLD.items():
        done = cluster.run(*line.split(), check=False)
        assert words in done.stdout, (line, done)


@pytest.mark.parametrize("restarted", [[], ["host", "worker"]], ids=["running", "restarted"])
def test_commands_are_refused_or_go_by_the_hosts(start_cluster, tmp_path, restarted):
    cluster = start_cluster("--interval", "3d")
    cluster.create("acme").set("k", "v")
    cluster.run("db", "backup", "acme", "--to", tmp_path / "backup")
    cluster.run("db", "export", "acme", "--to", tmp_path / "dump.rdb")
    (tmp_path / "key").write_text("5a" * 32 + "\n")
    cluster.run("cluster", "set", "--replace-after", "2h")
    # A change is confirmed once one host has it, and this is to be the one that stays.
    cluster.kill("host-1", "host-2")
    cluster.run("pool", "set", "--worker-rate", "64MiB")
    cluster.up()
    lose_catalog(cluster)
    for role in restarted:
        cluster.kill(role)
    cluster.up()
    check(cluster, REFUSED + REFUSED_UNTIL_ANY_REBUILD, tmp_path)

    cluster.kill("host-1", "host-2")
    assert "acme stays frozen" in cluster.run("catalog", "rebuild", check=False).stdout
    check(cluster, REFUSED, tmp_path)

    cluster.up()
    cluster.run("catalog", "rebuild")
    assert cluster.json("db", "set", "--all", "--max-ttl", "9d")["changed"] == 1


def test_a_rebuild_finds_running_hosts_that_its_cluster_file_lacks(cluster):
    cluster.create("acme")
    known = json.loads(cluster.file.read_text())
    known["nodes"] = [node for node in known["nodes"] if node["role"] != "host"]
    older = cluster.dir / "older.json"
    older.write_text(json.dumps(known))
    lose_catalog(cluster)
    cluster.up()
    wait_until(lambda: neap("catalog", "rebuild", "--cluster", older, check=False).returncode == 0)
    assert cluster.json("db", "set", "--all", "--max-ttl", "9d")["changed"] == 1
