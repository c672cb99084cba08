"""The bounds of docs/promises.md at the edges of what the scheduler bears, by `neap simulate`."""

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


def peak_of(run, first_interval):
    """Over the fleet's even share."""
    return max(run["demand"][100 * first_interval:]) / (run["fleet_bytes"] / 100)


def peak(tmp_path, events):
    return peak_of(simulate(tmp_path, events), 3)


def test_a_catch_up_of_a_settled_fleet_fits_the_pool(tmp_path):
    assert peak(tmp_path, [power_loss(3, 0.8)]) <= 2.1


def test_so_does_that_of_a_fleet_that_bursts_keep_displacing(tmp_path):
    bursts = {"at": 0, "kind": "scattered_bursts", "every": 1.5, "share": 1}
    assert peak(tmp_path, [bursts, power_loss(3, 0.8)]) <= 2.1


def test_the_herd_from_a_wave_comes_on_top_of_a_catch_up_and_is_on_time(tmp_path):
    wave = {"at": 2, "kind": "wave", "tenants": 0.3, "share": 1}
    run = simulate(tmp_path, [wave, power_loss(3.3, 0.65)])
    assert peak_of(run, 3) <= 4
    assert max(run["lateness"]) <= 0.6


def test_a_longer_interval_in_a_new_fleets_catch_up_keeps_the_wider_bound(tmp_path):
    pause = {"at": 0.44, "kind": "pool_pause", "for": 1.06}
    longer = {"at": 1.74, "kind": "set_interval", "factor": 1.245}
    assert peak_of(simulate(tmp_path, [pause, longer]), 0) <= 4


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


def test_twelve_long_outages_in_a_catch_up_raise_the_peak_and_keep_the_deadline(tmp_path):
    """The bound leaves the pool 0.49 intervals for the whole fleet."""
    outages = [power_loss(4 + 0.05 * number, 0.03) for number in range(1, 13)]
    run = simulate(tmp_path, [power_loss(3, 1), *outages])
    assert peak_of(run, 3) <= 3.5
    assert max(run["lateness"]) <= 0.6


# Experiments of `targets`, on a smaller fleet.
def waves(first, times):
    return {"at": first, "kind": "wave", "data": 0.3, "share": 1, "times": times, "every": 1.5}


def test_two_waves_on_tenants_with_different_intervals_waste_under_two_percent(tmp_path):
    fleet = {"databases": 500, "families": 3, "bytes": "50TB", "sigma": 1, "age": 0,
             "intervals": [1, 1, 1, 0.5, 0.25]}
    run = simulate(tmp_path, [waves(6, 2)], intervals=10, fleet=fleet, hosts={"count": 500})
    assert statistics.mean(run["waste"][6:]) < 0.02


def test_five_waves_are_at_most_a_tenth_of_an_interval_late_and_waste_little(tmp_path):
    run = simulate(tmp_path, [waves(4.5, 5)], intervals=12)
    assert max(run["lateness"][6:]) <= 0.1
    assert statistics.mean(run["waste"][6:]) < 0.02


@pytest.mark.parametrize("share", [0.1, 0.3])
def test_part_of_a_fleet_catches_up_nearly_as_fast_as_a_peak_of_two_allows(tmp_path, share):
    fleet = {"databases": 500, "families": 3, "bytes": "50TB", "sigma": 0, "age": 0}
    run = simulate(tmp_path, [{**power_loss(3, 1), "hosts": share}], intervals=5, fleet=fleet,
                   hosts={"count": 500})
    assert run["lateness"][4] <= share / (1 + share) + 0.1
