"""The tenants' steps of the fleet drill, on a small cluster that is killed under load."""

import json
import subprocess
from pathlib import Path

from harness import NEAP, PASSWORD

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
