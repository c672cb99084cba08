"""When a host can no longer be asked, `purged_through` is unknown, and `last_proved` stands."""

import json
import time

import pytest

from tenants import in_background
from tools.local_cluster import wait_until


def shown(cluster, *report):
    answer = json.loads(cluster.run(*report, "--json", check=False).stdout)
    return answer[0] if isinstance(answer, list) else answer


def purged_through(cluster, *report):
    return shown(cluster, *report)["purged_through"] or 0


def request_a_purge(start_cluster):
    """It can't be carried out until the worker is resumed."""
    cluster = start_cluster("--hosts", 3, "--workers", 1)
    cluster.create("acme").set("key", "value")
    cluster.run("db", "purge", "acme", "--wait")
    cluster.pause("worker-0")
    requested = time.time()
    cluster.run("db", "purge", "acme")
    return cluster, requested


@pytest.mark.release_only
@pytest.mark.parametrize("report", ["purges", "db list", "why acme"])
def test_a_figure_that_was_shown_is_not_taken_back(start_cluster, report):
    cluster, requested = request_a_purge(start_cluster)
    cluster.resume("worker-0")
    figure = wait_until(
        lambda: (now := purged_through(cluster, *report.split())) >= requested and now)
    cluster.kill("host-1")
    after = shown(cluster, *report.split())
    assert after["purged_through"] is None and after["last_proved"]["purged_through"] >= figure


@pytest.mark.release_only
@pytest.mark.parametrize("page", ["search", "why"])
def test_nor_is_one_that_only_the_dashboard_showed(start_cluster, port, page):
    cluster, requested = request_a_purge(start_cluster)
    with in_background(cluster, "dashboard", "--listen", f"127.0.0.1:{port}", "--json") as process:
        url = json.loads(process.stdout.readline())["url"]

        def ask(path):
            with cluster.opener.open(url + path, timeout=30) as response:
                return json.load(response)

        def purged():
            looked = ask("fleet")["status"]["time"]
            if page == "why":
                return (ask("why?name=acme")["purged_through"] or 0) >= requested
            age = ask("search")["databases"][0]["purge_age_s"]
            return age is not None and looked - age >= requested

        cluster.resume("worker-0")
        wait_until(purged)
    cluster.kill("host-1")
    assert shown(cluster, "purges")["last_proved"]["purged_through"] >= requested


@pytest.mark.release_only
def test_no_figure_falls_though_etcd_is_down_for_a_purge(start_cluster):
    """Bug 4.10."""
    cluster, requested = request_a_purge(start_cluster)
    proof = shown(cluster, "purges")["last_proved"]
    cluster.kill("etcd")
    cluster.resume("worker-0")
    wait_until(lambda: purged_through(cluster, "purges") >= requested)
    cluster.kill("host-1")
    after = shown(cluster, "purges")
    assert (after["purged_through"], after["last_proved"]) == (None, proof)


@pytest.mark.release_only
def test_the_dashboard_gives_no_age_for_a_figure_that_is_late_and_unknown(start_cluster, port):
    cluster = start_cluster("--hosts", 3, "--workers", 1, "--interval", "2s")
    cluster.create("acme").set("key", "value")
    cluster.run("db", "purge", "acme", "--wait")
    cluster.kill("host-1")
    wait_until(lambda: '"late"' in cluster.run("purges", "--json", check=False).stdout)
    cluster.kill("etcd")
    with in_background(cluster, "dashboard", "--listen", f"127.0.0.1:{port}", "--json") as process:
        url = json.loads(process.stdout.readline())["url"]
        with cluster.opener.open(url + "search", timeout=60) as response:
            assert json.load(response)["databases"][0]["purge_age_s"] is None
