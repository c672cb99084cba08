"""`status`, `why`, `doctor` and `forecast`, on real clusters that are well and unwell."""

import contextlib
import json
import os
import resource
import subprocess
import signal
import time
from pathlib import Path

import pytest
import redis

from harness import NEAP, PASSWORD, neap, refusal
from tenants import fill, in_background
from tools.local_cluster import wait_until


def findings(cluster, *command):
    """By topic, from `doctor` or from `why NAME`."""
    output = cluster.run(*command, "--json", check=False).stdout
    return {finding["topic"]: finding for finding in json.loads(output)["findings"]}


def store(cluster, name, kib, *flags):
    """Creates a database with this much in files."""
    fill(cluster.create(name, *flags), kib, 1000)
    cluster.run("db", "purge", name, "--wait")


def test_status_never_reassures_without_evidence(start_cluster):
    cluster = start_cluster("--hosts", 4)
    assert "none yet" in cluster.run("status").stdout
    cluster.run("db", "create", *(f"tenant-{i}" for i in range(300)), "--password", PASSWORD)
    assert "every deadline is being kept" in cluster.run("status").stdout

    cluster.kill(*cluster.names("worker"))
    assert "at risk: no worker is up" in cluster.run("status").stdout

    cluster.kill(*cluster.names("host")[1:])
    wait_until(lambda: cluster.json("status")["databases"]["serving"] == 0)
    screen = cluster.run("status").stdout
    assert "0 of 300 serving" in screen and "1 of 4 up" in screen and "kept" not in screen
    assert len(screen.splitlines()) <= 24
    down = cluster.json("status")["hosts"]["down"]
    assert len(down) == 3 and not any(host["name"] in host["why"] for host in down)
    assert "Bring back host-" in findings(cluster, "why", "tenant-7")["unavailable"]["remedy"]

    cluster.kill(*cluster.names("etcd"))
    status = cluster.json("status")
    assert not status["databases"]["complete"] and status["purge"]["state"] == "at risk"
    assert "out of sight" in cluster.run("status").stdout

    cluster.kill("host-0")
    for command in ["status"], ["doctor"], ["forecast"], ["why", "tenant-7"]:
        done = cluster.run(*command, check=False)
        assert (done.returncode, done.stdout) == (1, "") and "no host answers" in done.stderr


def test_watch_follows_the_fleet_down_and_up(cluster):
    cluster.create("acme")
    with in_background(cluster, "status", "--watch", "--json") as watch:
        screens = map(json.loads, watch.stdout)

        def serving():
            return next(screens).get("databases", {}).get("serving")

        assert serving() == 1
        cluster.kill(*cluster.names())
        wait_until(lambda: "no host answers" in next(screens).get("error", ""))
        cluster.up()
        wait_until(lambda: serving() == 1)


@pytest.mark.release_only
def test_a_catch_up_is_explained_and_its_end_foretold(start_cluster):
    cluster = start_cluster("--interval", "20s", "--slice-size", "16KiB", "--worker-rate", "1MiB")
    store(cluster, "acme", 1000)
    status = cluster.json("status")
    assert status["pool"]["capacity_bytes_per_s"] == 2 << 20
    kinds = status["pool"]["load_by_kind"]
    assert kinds["periodic"] == pytest.approx(status["databases"]["bytes"] / 20, rel=0.1)
    load = sum(kinds.values())
    assert status["pool"]["fullness"] == pytest.approx(load / (2 << 20))
    assert status["purge"]["catch_up_ends"] is None

    # Twice the load, since an idle pool would call the last turns forward.
    cluster.run("pool", "set", "--worker-rate", status["databases"]["bytes"] // 20)
    cluster.kill(*cluster.names())
    time.sleep(27)  # Past every deadline, and the lateness that is allowed.
    cluster.up()
    status = wait_until(lambda: (now := cluster.json("status"))["purge"]["catching_up"] and now)
    assert status["purge"]["state"] == "catching up"
    assert "ends by about" in cluster.run("status").stdout
    why = cluster.json("why", "acme")
    topics = {finding["topic"] for finding in why["findings"]}
    # A replica or a worker may still be starting.
    assert topics - {"degraded", "waiting"} == {"catching_up"}
    assert why["families"][0]["why"] == "its turn in the catch-up"

    wait_until(lambda: cluster.json("status")["purge"]["overdue_bytes"] == 0)
    last_ask = max(ask for ask, before in rewrites(cluster) if before < status["time"] - 27)
    assert last_ask == pytest.approx(status["purge"]["catch_up_ends"], abs=2)


def rewrites(cluster):
    """Pairs of when each was asked for, and its slice's purged_through before that."""
    cluster.run("rewrites", "--events", cluster.dir / "events.csv")
    rows = [line.split(",") for line in (cluster.dir / "events.csv").read_text().split()[1:]]
    return [(float(row[5]), float(row[4])) for row in rows]


@pytest.mark.release_only
def test_the_forecast_comes_true(start_cluster):
    cluster = start_cluster("--interval", "15s", "--slice-size", "64KiB")
    assert "No rewrite is known" in cluster.run("forecast").stdout
    for number in range(4):
        store(cluster, f"tenant-{number}", 200 << number)
    store(cluster, "weekly", 100, "--interval", "7d")

    def file_bytes():
        databases = cluster.json("status")["databases"]
        return databases["bytes"] - databases["unflushed_bytes"]

    def at_one_size():
        """A rewrite between two commands can change a file's size by a few bytes."""
        before, forecast = file_bytes(), cluster.json("forecast")
        return (before, forecast) if file_bytes() == before else None

    size, forecast = wait_until(at_one_size)
    assert forecast["interval_s"] == 15 and "in the next 15s" in cluster.run("forecast").stdout
    assert sum(forecast["phases"]) == size

    wait_until(lambda: time.time() > forecast["start"] + 17)
    happened = cluster.json("rewrites", "--since", forecast["start"])["demand"]
    for quarter in range(25, 101, 25):
        assert sum(happened[:quarter]) == pytest.approx(sum(forecast["demand"][:quarter]),
                                                        abs=0.15 * forecast["bytes"])


def test_a_pool_with_no_cap_measures_itself(cluster):
    assert cluster.json("status")["pool"]["capacity_bytes_per_s"] is None
    assert "size was not checked" in cluster.run("doctor", check=False).stdout
    store(cluster, "acme", 6000)
    assert 0 < cluster.json("status")["pool"]["fullness"] < 0.01


def test_why_names_the_cause_and_the_cure(start_cluster):
    cluster = start_cluster("--interval", "2s")
    store(cluster, "acme", 10, "--families", "used,unused")
    store(cluster, "weekly", 10, "--interval", "7d")
    assert "no database named 'acne'" in refusal("why", "acne", "--cluster", cluster.file)
    assert list(findings(cluster, "why", "weekly")) == ["ok"]
    used, unused = cluster.json("why", "acme")["families"]
    assert used["next_rewrite"] <= used["deadline"] and unused["why"] == "it has no files yet"

    cluster.run("pool", "pause")
    late = wait_until(lambda: findings(cluster, "why", "acme").get("late"))
    assert "paused" in late["what"] and "neap pool resume" in late["remedy"]
    assert "no end in sight: the pool is paused" in cluster.run("status").stdout
    cluster.run("pool", "resume")
    wait_until(lambda: list(findings(cluster, "why", "acme")) == ["ok"])

    cluster.kill("host-2")
    late = wait_until(lambda: findings(cluster, "why", "acme").get("late"))
    assert "host-2 is away" in late["what"] and "Bring back host-2" in late["remedy"]
    wait_until(lambda: "unavailable" not in findings(cluster, "why", "weekly"))  # A failover.
    assert "2 of 3 copies" in cluster.run("why", "weekly").stdout


def test_why_explains_writes_that_are_held_back(start_cluster):
    cluster = start_cluster("--memory", "16MiB")
    store(cluster, "full", 100)
    cluster.run("db", "set", "full", "--max-bytes", "64KiB")
    assert "--max-bytes" in findings(cluster, "why", "full")["quota"]["remedy"]

    client = cluster.create("acme")
    cluster.kill(*cluster.names("worker"))

    def stalled():
        with contextlib.suppress(redis.ResponseError):
            fill(client, 50, 100_000)
        stall = findings(cluster, "why", "acme").get("stalled")
        return stall if stall and "compaction pool" in stall["what"] else None

    assert "No worker is up" in wait_until(stalled, timeout=120)["remedy"]
    assert [slowed["name"] for slowed in cluster.json("status")["databases"]["slowed"]] == ["acme"]
    cluster.up()
    wait_until(lambda: list(findings(cluster, "why", "acme")) == ["ok"])


def test_doctor_finds_an_unfinished_upgrade(cluster, tmp_path):
    version = neap("--version").stdout.split()[1]
    newer = "9" + version[1:]
    program = tmp_path / "neap"
    program.write_bytes(Path(NEAP).read_bytes().replace(f"{version}\0".encode(),
                                                        f"{newer}\0".encode()))
    program.chmod(0o700)
    cluster.terminate("host-2", "worker-1")
    subprocess.run([program, "up", "--dir", cluster.dir, "--detach"], check=True)
    versions = findings(cluster, "doctor")["versions"]
    assert versions["names"] == ["host-2", "worker-1"] and newer in versions["what"]


@pytest.mark.release_only  # A sanitizer's runtime must come before any preloaded library.
def test_doctor_finds_a_sick_host(cluster, tmp_path):
    client = cluster.create("acme")
    library = tmp_path / "sickness.so"
    source = Path(__file__).with_name("sickness.c")
    subprocess.run(["clang-19", "-shared", "-fPIC", "-o", library, source], check=True)
    cluster.terminate("host-1")
    neap("up", "--dir", cluster.dir, "--detach", env={**os.environ, "LD_PRELOAD": str(library)},
         preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024)))
    wait_until(lambda: cluster.json("db", "show", "acme")["state"] == "serving")
    for _ in range(25):
        client.incr("count")

    found = findings(cluster, "doctor")
    for topic in "clock", "fsync", "disk", "files":
        assert "host-1" in found[topic]["names"], topic
    assert found["clock"]["what"] == "The clock of host-1 is 1.5h ahead of the others."
    assert found["clock"]["names"] == found["files"]["names"] == ["host-1"]
    assert "1 problem" in refusal("doctor", "--cluster", cluster.file)
    assert "clock" in cluster.run("status").stdout


def test_doctor_finds_a_small_pool_unsafe_placement_and_a_herd(start_cluster):
    cluster = start_cluster("--interval", "100s", "--worker-rate", "1MiB", "--zones", 2)
    store(cluster, "template", 300)
    cluster.run("db", "create", *(f"tenant-{i}" for i in range(5)), "--from", "template")
    assert not {"pool", "herd", "clock", "versions", "down"} & set(findings(cluster, "doctor"))
    report = cluster.run("doctor").stdout
    assert "3 of its 3 copies in one machine, 127.0.0.1" in report
    assert "2 of its 3 copies in one zone" in report

    for number in range(5):
        cluster.run("db", "clone", "template", f"clone-{number}")
    cluster.run("pool", "set", "--worker-rate", "8KiB")
    pool = wait_until(lambda: findings(cluster, "doctor").get("pool"))
    assert pool["severity"] == "problem" and "instead of 2" in pool["remedy"]
    herd = findings(cluster, "doctor")["herd"]
    assert herd["names"] == [f"clone-{number}" for number in range(5)] + ["template"]
    assert "--from" in herd["remedy"]


def test_a_change_that_the_pool_cannot_take_is_asked_about(start_cluster):
    cluster = start_cluster("--interval", "1h", "--worker-rate", "100KiB")
    store(cluster, "acme", 1000)
    assert "% full to" in cluster.neap("db", "set", "acme", "--interval", "50m")
    for command in ("db", "set", "acme"), ("cluster", "set"):
        refused = cluster.run(*command, "--interval", "2s", check=False)
        assert refused.returncode != 0 and "--yes" in refused.stderr
    assert "That needs" in cluster.neap("db", "set", "acme", "--interval", "2s", "--yes")


def test_a_worker_that_was_stopped_leaves_the_pool_until_it_starts(start_cluster):
    cluster = start_cluster()
    cluster.kill("worker-1", number=signal.SIGTERM)
    assert cluster.json("status")["pool"]["workers"] == 1
    cluster.up()
    wait_until(lambda: cluster.json("status")["pool"]["up"] == 2)


def test_status_says_when_a_pool_that_is_large_enough_is_busy(start_cluster):
    """Bug 29.80."""
    cluster = start_cluster("--workers", 1, "--worker-rate", "64KiB", "--interval", "1h")
    names = [f"db{number}" for number in range(3 * cluster.json("status")["pool"]["slots"])]
    for name in names:
        fill(cluster.create(name), 100, size=4000)

    def busy():
        for name in names:
            cluster.run("db", "purge", name)
        return "every slot is busy now; on average" in cluster.neap("status")

    wait_until(busy)
