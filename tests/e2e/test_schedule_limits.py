"""Where the scheduler still passes its bounds, and where it no longer does, by `neap simulate`."""

import json
import statistics
import subprocess

import pytest
from harness import NEAP


def power_loss(at, down):
    return {"at": at, "kind": "power_loss", "down": down, "restart_within": 120 / 604800}


def simulate(tmp_path, events, *flags, **changes):
    scenario = tmp_path / "scenario.json"
    scenario.write_text(json.dumps({
        "interval_s": 604800, "intervals": 6, "events": events,
        "pool": {"workers": 10, "headroom": 2},
        "fleet": {"databases": 500, "families": 3, "bytes": "50TB", "sigma": 1, "age": 0},
        **changes}))
    done = subprocess.run([NEAP, "simulate", scenario, "--json", *flags],
                          capture_output=True, check=True)
    return json.loads(done.stdout)


def peak(tmp_path, events):
    """From the fourth interval on, over the fleet's even share."""
    run = simulate(tmp_path, events)
    return max(run["demand"][300:]) / (run["fleet_bytes"] / 100)


def test_a_catch_up_of_a_settled_fleet_fits_the_pool(tmp_path):
    assert peak(tmp_path, [power_loss(3, 0.8)]) <= 2.1


def test_so_does_that_of_a_fleet_that_bursts_keep_displacing(tmp_path):
    bursts = {"at": 0, "kind": "scattered_bursts", "every": 1.5, "share": 1}
    assert peak(tmp_path, [bursts, power_loss(3, 0.8)]) <= 2.1


@pytest.mark.xfail(reason="bug 7.14: a catch-up makes no room for a herd that missed nothing",
                   strict=True)
def test_and_that_of_a_fleet_that_a_wave_has_just_hit(tmp_path):
    wave = {"at": 2, "kind": "wave", "tenants": 0.3, "share": 1}
    assert peak(tmp_path, [wave, power_loss(3.3, 0.65)]) <= 2.5


@pytest.mark.xfail(reason="bug 7.14: a longer interval in a new fleet's catch-up", strict=True)
def test_and_one_in_which_the_interval_grows(tmp_path):
    pause = {"at": 0.44, "kind": "pool_pause", "for": 1.06}
    longer = {"at": 1.74, "kind": "set_interval", "factor": 1.245}
    run = simulate(tmp_path, [pause, longer])
    assert max(run["demand"]) / (run["fleet_bytes"] / 100) <= 2.1


def test_a_job_that_takes_a_tenth_of_an_interval_is_on_time(tmp_path):
    run = simulate(tmp_path, [], slice_bytes="100GB",
                   pool={"workers": 100, "slots": 1, "headroom": 2})
    assert max(run["lateness"][3:]) <= 0.05


@pytest.mark.release_only
def test_daily_bursts_on_a_few_tenants_leave_the_load_flat(tmp_path):
    daily = {"at": 6, "kind": "wave", "tenants": 0.09 / 7, "share": 1, "times": 56, "every": 1 / 7}
    run = simulate(tmp_path, [daily], "--seed", "9403", intervals=14, slice_bytes="8GiB",
                   pool={"workers": 300, "headroom": 2},
                   fleet={"databases": 24000, "families": 3, "bytes": "2PB", "sigma": 2.5})
    assert max(run["demand"][700:]) / (run["fleet_bytes"] / 100) <= 1.15


@pytest.mark.xfail(reason="bug 7.13: repeated outages peak higher than their deadline needs",
                   strict=False)
def test_twelve_long_outages_in_a_catch_up_peak_little_higher_than_they_must(tmp_path):
    """The bound leaves the pool 0.49 intervals for the whole fleet."""
    outages = [power_loss(4 + 0.05 * number, 0.03) for number in range(1, 13)]
    assert peak(tmp_path, [power_loss(3, 1), *outages]) <= 2.5


# The known misses of `targets`, on a smaller fleet.
def waves(first, times):
    return {"at": first, "kind": "wave", "tenants": 0.3, "share": 1, "times": times, "every": 1.5}


@pytest.mark.xfail(reason="bug 10.60: two waves on mixed intervals waste over 2%", strict=True)
def test_two_waves_on_tenants_with_different_intervals_waste_under_two_percent(tmp_path):
    fleet = {"databases": 500, "families": 3, "bytes": "50TB", "sigma": 1, "age": 0,
             "intervals": [1, 1, 1, 0.5, 0.25]}
    run = simulate(tmp_path, [waves(6, 2)], intervals=10, fleet=fleet, hosts={"count": 500})
    assert statistics.mean(run["waste"][6:]) < 0.02


@pytest.mark.xfail(reason="bug 10.61: five waves need a pool of over twice the load", strict=True)
def test_five_waves_are_on_time(tmp_path):
    assert max(simulate(tmp_path, [waves(4.5, 5)], intervals=12)["lateness"][6:]) <= 0.05


@pytest.mark.xfail(reason="bug 10.62: part of a fleet gets only what the pool has to spare",
                   strict=True)
@pytest.mark.parametrize("share", [0.1, 0.3])
def test_part_of_a_fleet_catches_up_nearly_as_fast_as_the_pool_could(tmp_path, share):
    fleet = {"databases": 500, "families": 3, "bytes": "50TB", "sigma": 0, "age": 0}
    run = simulate(tmp_path, [{**power_loss(3, 1), "hosts": share}], intervals=5, fleet=fleet,
                   hosts={"count": 500})
    assert run["lateness"][4] <= share / 2 + 0.05
