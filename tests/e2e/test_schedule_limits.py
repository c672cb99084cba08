"""Where the scheduler's catch-ups still pass twice the average load, by `neap simulate`."""

import json
import subprocess

import pytest
from harness import NEAP


def power_loss(at, down):
    return {"at": at, "kind": "power_loss", "down": down, "restart_within": 120 / 604800}


def peak(tmp_path, events):
    """From the fourth interval on, over the fleet's even share."""
    scenario = tmp_path / "scenario.json"
    scenario.write_text(json.dumps({
        "interval_s": 604800, "intervals": 6, "events": events,
        "pool": {"workers": 10, "headroom": 2},
        "fleet": {"databases": 500, "families": 3, "bytes": "50TB", "sigma": 1, "age": 0}}))
    done = subprocess.run([NEAP, "simulate", scenario, "--json"],
                          capture_output=True, check=True)
    run = json.loads(done.stdout)
    return max(run["demand"][300:]) / (run["fleet_bytes"] / 100)


def test_a_catch_up_of_a_settled_fleet_fits_the_pool(tmp_path):
    assert peak(tmp_path, [power_loss(3, 0.8)]) <= 2.1


@pytest.mark.xfail(reason="bug 7.14: slices that are off their phases add to a catch-up",
                   strict=False)
def test_so_does_that_of_a_fleet_that_bursts_keep_displacing(tmp_path):
    bursts = {"at": 0, "kind": "scattered_bursts", "every": 1.5, "share": 1}
    assert peak(tmp_path, [bursts, power_loss(3, 0.8)]) <= 2.1


@pytest.mark.xfail(reason="bug 7.13: repeated outages peak higher than their deadline needs",
                   strict=False)
def test_twelve_long_outages_in_a_catch_up_peak_little_higher_than_they_must(tmp_path):
    """The bound leaves the pool 0.49 intervals for the whole fleet."""
    outages = [power_loss(4 + 0.05 * number, 0.03) for number in range(1, 13)]
    assert peak(tmp_path, [power_loss(3, 1), *outages]) <= 2.5
