"""Reports and replies that are wrong."""

import binascii
import contextlib
import glob
import itertools
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
import urllib.request

import resp
from cluster import Cluster, PASSWORD, binary, free_ports, neap
from open_bugs import CONTROL, open_bug
from rig import given, within

SMALL = dict(interval="20m", memory="64MiB", cache="64MiB")


def key_in(partition, prefix="k"):
    """A key of that entry of `db show`."""
    return next(
        (
            key
            for key in (f"{prefix}{n}" for n in itertools.count())
            if any(
                (
                    first <= binascii.crc_hqx(key.encode(), 0) % 16384 <= last
                    for first, last in partition["slots"]
                )
            )
        )
    )


@open_bug("30.155")
def test_no_alert_tells_that_members_of_etcd_are_dead():
    """Two of etcd's five members die. One more loss ends failover, and a power loss now leaves
    every database down until an operator comes. `doctor` calls that a problem. Critical alerts
    mean that tenants "are being harmed, or will be by the next fault" (docs/runbook.md,
    "Alerts"), but no shipped rule even becomes pending. Needs Debian's prometheus.

    Cause: hosts export only `catalog_reachable`, and etcd's members are not scraped. The
    control kills a third member."""
    with Cluster(hosts=3, etcd_members=5, **SMALL) as c:
        c.create("shop")
        with open(c.scratch + "/prometheus.yml", "w") as f:
            json.dump(
                {
                    "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
                    "rule_files": [os.path.abspath("packaging/prometheus/alerts.yml")],
                    "scrape_configs": [
                        {
                            "job_name": "neap",
                            "static_configs": [
                                {"targets": [n["http"] for n in c.nodes() if n.get("http")]}
                            ],
                        }
                    ],
                },
                f,
            )
        address = f"127.0.0.1:{c.port + 100}"
        prometheus = subprocess.Popen(
            [
                "prometheus",
                f"--config.file={c.scratch}/prometheus.yml",
                f"--storage.tsdb.path={c.scratch}/series",
                f"--web.listen-address={address}",
            ],
            stderr=subprocess.DEVNULL,
        )

        def ask(path):
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                f"http://{address}/api/v1/{path}", timeout=5
            ) as page:
                return json.load(page)["data"]

        def alerts():
            return {alert["labels"]["alertname"] for alert in ask("alerts")["alerts"]}

        try:
            given(
                within(30, lambda: len(ask("query?query=neap_host_replicas")["result"]) == 3),
                "Prometheus does not scrape the hosts",
            )
            time.sleep(3)
            usual = alerts()
            c.kill(*c.names("etcd")[:3 if CONTROL else 2])
            given(
                within(15, lambda: c.neap("doctor", check=False).returncode),
                "`doctor` finds no problem",
            )
            time.sleep(10)
            raised = within(40, lambda: alerts() - usual)
            assert raised, "`doctor` finds a problem, and 50 s later no alert is pending or firing"
            return ", ".join(raised)
        finally:
            prometheus.kill()
            prometheus.wait()


@open_bug("30.157")
def test_the_dashboard_calls_a_replaced_member_of_etcd_down_for_good():
    """A member of etcd gets another machine, by every step of the runbook ("Mend etcd").
    `status` then counts all five. A dashboard that was running goes on counting four, and
    advises `neap etcd replace` again. It never looks at the new member. Its figures should be
    those of `status` and `doctor`, or grey (docs/monitoring.md, "dashboard").

    Cause: the members are those of cluster.json as the dashboard read it at its start, not
    etcd's own list. The control starts it afterwards."""
    port, claim = free_ports()
    with claim, tempfile.TemporaryDirectory() as scratch, contextlib.ExitStack() as running:
        folder, nodes, machine = (scratch + "/harbor", {}, "127.0.0.{}".format)
        cluster = ("--cluster", folder + "/cluster.json")

        def start(*words, **options):
            process = subprocess.Popen(
                [binary(), *words], stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL, **options
            )
            running.callback(process.wait)
            running.callback(process.kill)
            return process

        def serve(name):
            nodes[name] = start(
                "serve",
                name.split("-")[0],
                "--config",
                *glob.glob(f"{folder}/machines/*/{name}.toml"),
                stdout=subprocess.DEVNULL,
            )

        def all_up():
            given(
                within(30, lambda: "5 of 5 etcd" in neap("status", *cluster, check=False).stdout),
                "`status` does not count five members",
            )

        def dashboard():
            return (
                start(
                    "dashboard",
                    *cluster,
                    "--listen",
                    f"127.0.0.1:{port + 100}",
                    stdout=subprocess.PIPE,
                    text=True,
                )
                .stdout.readline()
                .strip()
            )

        neap(
            "init",
            "--dir",
            folder,
            "--etcd",
            ",".join(map(machine, range(11, 16))),
            "--hosts",
            ",".join(map(machine, range(21, 24))),
            "--workers",
            machine(31),
            "--port",
            port,
            "--data",
            scratch + "/data",
            "--memory",
            "64MiB",
            "--cache",
            "64MiB",
        )
        for path in glob.glob(folder + "/machines/*/*.toml"):
            serve(os.path.basename(path)[:-5])
        all_up()
        link = None if CONTROL else dashboard()
        nodes["etcd-1"].kill()
        nodes.pop("etcd-1").wait()
        shutil.rmtree(scratch + "/data/etcd-1")
        time.sleep(3)
        neap("etcd", "replace", "etcd-1", "--to", machine(16), "--port", port, "--dir", folder)
        others = list(nodes)
        serve("etcd-1")
        all_up()
        for name in others:
            nodes[name].terminate()
            nodes[name].wait()
            serve(name)
            all_up()
        link = link or dashboard()

        def counted():
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                link + "fleet", timeout=10
            ) as page:
                return (
                    re.findall("\\d of \\d etcd members up", page.read().decode()) or ["nothing"]
                )[0]

        assert within(
            15, lambda: counted().startswith("5 of 5")
        ), f"`status` counts 5 of 5, and the dashboard says `{counted()}`"
        return counted()


@open_bug("30.27", every_time=False)
def test_after_a_move_a_cluster_client_hears_each_sharded_message_twice():
    """This client does what ioredis 6.2 does with `shardedSubscribers: true`, which
    docs/partitions.md recommends. It sends SSUBSCRIBE to the shard that has the channel's slot,
    and again to the new one when the map changes. Redis Cluster ends the old subscription, with
    a `sunsubscribe`. A message is heard once. After a move it hears every message twice, for as
    long as it stays connected. The real ioredis does too. It and node-redis send SUNSUBSCRIBE
    to the new shard only, and so go on hearing. CONTROL=1 moves nothing.

    Cause: Subscribe, in redis/subscription_commands.cc, treats a cluster client as any other.
    Nothing ends its subscription when the slot leaves this host, though CLUSTER SLOTS has it
    subscribe elsewhere."""
    with Cluster(hosts=3, workers=1, interval="20m") as c:
        c.create("big", flags=["--partitions", 4])
        partitions = c.show("big")["partitions"]
        for number, partition in enumerate(partitions):
            c.neap("db", "move", partition["name"], "--to", f"host-{number % 2}")
        channel = key_in(partitions[2], "news")
        slot, subscribers = (binascii.crc_hqx(channel.encode(), 0) % 16384, {})

        def follow_the_map():
            entry = next(
                (
                    each
                    for each in c.ask("big/cluster", [("CLUSTER", "SLOTS")])[0]
                    if each[0] <= slot <= each[1]
                )
            )
            if (address := "%s:%d" % (entry[2][0].decode(), entry[2][1])) not in subscribers:
                subscribers[address] = resp.Client(address, "big/cluster", PASSWORD, timeout=1)
                subscribers[address].call("SSUBSCRIBE", channel)

        follow_the_map()
        if not CONTROL:
            c.neap("db", "move", partitions[2]["name"], "--to", "host-1")
        time.sleep(5)
        follow_the_map()
        given(CONTROL or len(subscribers) == 2, "the map did not change")
        c.ask("big", [("SPUBLISH", channel, n) for n in range(20)])
        heard = 0
        for subscriber in subscribers.values():
            with contextlib.suppress(OSError):
                while True:
                    heard += subscriber.read()[0] == b"smessage"
        assert (
            heard == 20
        ), f"20 messages were published 5 s after the move, and the client heard {heard}"
