"""Open bugs that only a benchmark shows. Each needs the whole machine, so `make soak` runs them."""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from cluster import binary, free_ports
from open_bugs import open_bug
from rig import given

ROOT = Path(__file__).parents[2]
pytestmark = pytest.mark.under_load


def measure(case, release=None):
    build = Path(binary()).parent
    port, claim = free_ports()
    with claim, tempfile.TemporaryDirectory() as folder:
        done = subprocess.run(
            [sys.executable, "-m", "tools.bench", case, "--runs", "1", "--json", "--tools", build,
             "--build", build / "release" / release if release else build, "--folder", folder,
             "--port", str(port)], cwd=ROOT, stdout=subprocess.PIPE, check=True)
    return json.loads(done.stdout)["runs"][0]


@open_bug("16.76", every_time=False)
def test_an_overloaded_host_answers_nine_tenths_of_its_capacity_in_time():
    assert measure("peak-overload")["answered within 1 s, over capacity"] >= 0.9


@open_bug("17.1", every_time=False)
def test_databases_serve_soon_after_a_zone_freezes_with_etcds_leader():
    assert measure("peak-frozen-zone")["longest write pause (ms)"] <= 2500


@open_bug("15.1 and 17.121", every_time=False)
def test_a_flood_costs_a_quiet_tenant_no_more_than_it_did_in_0_3():
    figure = "p99 of writes, beside (ms)"
    assert measure("flood")[figure] <= 1.25 * measure("flood", "0.3")[figure]


@open_bug("17.20")
def test_the_catch_up_after_a_pause_peaks_at_twice_the_average():
    done = subprocess.run([Path(binary()).with_name("targets"), "--only", "other-pauses",
                           "--policies", "steer", "--first-seed", "10200011", "--seeds", "1"])
    given(done.returncode in (0, 1), "`targets` did not run")
    assert done.returncode == 0
