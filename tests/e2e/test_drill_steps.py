"""The tenants' steps of the fleet drill, on a small cluster that is killed under load."""

import json
import subprocess
from pathlib import Path

import pytest

from harness import NEAP, PASSWORD, ROOT
from tools.bench.harness import BenchmarkError
from tools.drill.fleet import report, stages
from tools.drill.fleet.plan import read_plan

FLEET = Path(NEAP).with_name("neap-fleet")
SHAPE = ["--tenants", "4", "--size", "200KiB"]
TENANTS = [f"tenant-{number}" for number in range(4)]


def test_the_steps_check_answers_and_find_what_is_on_disk(cluster):
    client = [*SHAPE, "--cluster", cluster.file, "--password", PASSWORD]

    def step(name):
        return subprocess.run([FLEET, name, *client], capture_output=True, text=True)

    def markers():
        return sum(json.loads(subprocess.check_output([FLEET, "search", *SHAPE, host["dir"]]))
                   ["markers"] for host in cluster.nodes("host"))

    cluster.run("db", "create", *TENANTS, "--families", "a,b,c", "--password", PASSWORD)
    assert step("fill").returncode == 0
    assert markers() == 3 * 3 * len(TENANTS)
    assert "WRONG ANSWER" in step("verify").stderr  # The marked values are still there.
    assert step("delete").returncode == 0

    with subprocess.Popen([FLEET, "traffic", *client], stdout=subprocess.PIPE) as traffic:
        try:
            assert json.loads(traffic.stdout.readline())["writes"] > 0
            cluster.restart(*cluster.names("host"))
            assert step("probe").returncode == 0
        finally:
            traffic.terminate()
        windows = [json.loads(line) for line in traffic.stdout]
    assert traffic.returncode == 0
    assert windows[-1]["reads"] > 0 and not any(window["wrong"] for window in windows)

    for tenant in TENANTS:
        cluster.run("db", "purge", tenant, "--wait")
    assert step("verify").returncode == 0
    assert markers() == 0


def test_a_plan_with_a_misspelt_key_is_refused_by_name(tmp_path):
    shipped = ROOT / "tools/drill/fleet/one-machine.toml"
    assert read_plan(shipped).fleet.hosts == 8
    (tmp_path / "plan.toml").write_text(shipped.read_text().replace("hosts =", "hots ="))
    with pytest.raises(BenchmarkError, match="hots"):
        read_plan(tmp_path / "plan.toml")


def test_a_plan_with_a_bucket_must_name_its_endpoint(tmp_path):
    shipped = (ROOT / "tools/drill/fleet/one-machine.toml").read_text()
    (tmp_path / "plan.toml").write_text(shipped.replace("build/rehearsal/archive", "s3://b/f"))
    with pytest.raises(BenchmarkError, match="archive_endpoint"):
        read_plan(tmp_path / "plan.toml")


def test_a_stage_counts_a_restarted_node_from_nothing():
    def host(pid, cpu_s):
        return {"pid": pid, "cpu_s": cpu_s, "heap_mib": 1, "sockets": 1}

    before = {"counted": 0, "nodes": {"host-0": host(1, 50), "host-1": host(2, 50)}}
    stage = {"began": 0, "ended": 9, "counted": 10,
             "nodes": {"host-0": host(1, 51), "host-1": host(3, 3)}}
    assert stages.costs(before, stage)["a host's cores"] == "0.200; 0.300"


def test_the_smallest_pool_lets_an_urgent_job_go_first():
    jobs = [(0, 10, 60), (1, 3, 20)]
    assert report.keeps_up(jobs, 10)
    assert not report.keeps_up(jobs, 9.9)


def test_the_p99_is_of_all_windows_together():
    calm = [{"time": time, "write_us": [[1000, 100]]} for time in range(1, 10)]
    stall = {"time": 10, "write_us": [[1000, 80], [50_000, 20]]}
    assert report.write_p99_ms([*calm, stall], 0, 9) == 1
    assert report.write_p99_ms([*calm, stall], 0, 10) == 50
