"""Where the scheduler still passes its bounds, and where it no longer does, by `neap simulate`.

Each open bug's test first shows that an ideal scheduler meets its aim in that very run.
"""

import json
import statistics
import subprocess

import pytest
from harness import NEAP
from ideal_scheduler import USUAL_LATENESS, Ideal
from pytest import approx

HARBOR = {"slice_bytes": "8GiB", "pool": {"workers": 300, "headroom": 2},
          "fleet": {"databases": 24000, "families": 3, "bytes": "2PB", "sigma": 2.5}}


class KnownMiss(Exception):
    """An open bug's figure misses its aim. Any other failure of its test is a real one."""


def known(reason):
    return pytest.mark.xfail(reason=reason, raises=KnownMiss, strict=True)


def aim(figure, at_most, known_at_most, ideal):
    assert ideal <= at_most
    assert figure <= known_at_most
    if figure > at_most:
        raise KnownMiss(f"{figure} > {at_most}")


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


def simulate_with_ideal(tmp_path, takes_over, events, *flags, **changes):
    rewrites = tmp_path / "rewrites.csv"
    run = simulate(tmp_path, events, "--events", rewrites, *flags, **changes)
    ideal = Ideal(json.loads((tmp_path / "scenario.json").read_text()), run, rewrites, takes_over)
    rewrites.unlink()
    return run, ideal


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


@known("bug 7.14: a catch-up makes no room for a herd that missed nothing")
def test_and_that_of_a_fleet_that_a_wave_has_just_hit(tmp_path):
    wave = {"at": 2, "kind": "wave", "tenants": 0.3, "share": 1}
    run, ideal = simulate_with_ideal(tmp_path, 3.3, [wave, power_loss(3.3, 0.65)])
    assert max(run["lateness"]) <= 0.6
    aim(peak_of(run, 3), 2.1, known_at_most=4, ideal=ideal.least_peak())


@known("bug 7.14: a longer interval in a new fleet's catch-up")
def test_and_one_in_which_the_interval_grows(tmp_path):
    pause = {"at": 0.44, "kind": "pool_pause", "for": 1.06}
    longer = {"at": 1.74, "kind": "set_interval", "factor": 1.245}
    run, ideal = simulate_with_ideal(tmp_path, 0.44, [pause, longer])
    aim(peak_of(run, 0), 2.1, known_at_most=4, ideal=ideal.least_peak())


def test_a_job_that_takes_a_tenth_of_an_interval_is_on_time(tmp_path):
    run = simulate(tmp_path, [], slice_bytes="100GB",
                   pool={"workers": 100, "slots": 1, "headroom": 2})
    assert max(run["lateness"][3:]) <= 0.05


@pytest.mark.release_only
def test_daily_bursts_on_a_few_tenants_leave_the_load_flat(tmp_path):
    daily = {"at": 6, "kind": "wave", "tenants": 0.09 / 7, "share": 1, "times": 56, "every": 1 / 7}
    run = simulate(tmp_path, [daily], "--seed", "9403", intervals=14, **HARBOR)
    assert max(run["demand"][700:]) / (run["fleet_bytes"] / 100) <= 1.15


@known("bug 7.13: repeated outages peak higher than their deadline needs")
def test_twelve_long_outages_in_a_catch_up_peak_little_higher_than_they_must(tmp_path):
    """The bound leaves the pool 0.49 intervals for the whole fleet."""
    outages = [power_loss(4 + 0.05 * number, 0.03) for number in range(1, 13)]
    run, ideal = simulate_with_ideal(tmp_path, 3, [power_loss(3, 1), *outages])
    assert max(run["lateness"]) <= 0.6
    least = ideal.least_peak(catch_up=0.6 + 5 * 0.05)
    assert least == approx(1 / 0.49, rel=0.01)
    aim(peak_of(run, 3), 2.1, known_at_most=3.5, ideal=least)


# Experiments of `targets`, on a smaller fleet.
def waves(first, times):
    return {"at": first, "kind": "wave", "tenants": 0.3, "share": 1, "times": times, "every": 1.5}


@known("bug 10.60: two waves on mixed intervals waste over 2%")
def test_two_waves_on_tenants_with_different_intervals_waste_under_two_percent(tmp_path):
    fleet = {"databases": 500, "families": 3, "bytes": "50TB", "sigma": 1, "age": 0,
             "intervals": [1, 1, 1, 0.5, 0.25]}
    run, ideal = simulate_with_ideal(tmp_path, 6, [waves(6, 2)], intervals=10, fleet=fleet,
                                     hosts={"count": 500})
    aim(statistics.mean(run["waste"][6:]), 0.02, known_at_most=0.023,
        ideal=statistics.mean(ideal.play(2, lead=0.089)))


@pytest.mark.release_only
@known("bug 10.60: a wave on large tenants sends them earlier than the pool needs")
def test_a_wave_on_three_tenths_of_very_uneven_tenants_wastes_what_is_promised(tmp_path):
    run, ideal = simulate_with_ideal(tmp_path, 6, [waves(6, 1)], "--seed", "1300002", intervals=8,
                                     **HARBOR)
    assert max(run["lateness"]) <= 0.05
    aim(run["waste"][6], 0.046, known_at_most=0.07, ideal=ideal.play(2, lead=0.2383)[0])


def test_five_waves_are_at_most_a_tenth_of_an_interval_late_and_waste_little(tmp_path):
    run = simulate(tmp_path, [waves(4.5, 5)], intervals=12)
    assert max(run["lateness"][6:]) <= 0.1
    assert statistics.mean(run["waste"][6:]) < 0.02


def test_and_are_on_time_on_the_pool_that_is_promised_for_them(tmp_path):
    run = simulate(tmp_path, [waves(4.5, 5)], intervals=12, pool={"workers": 10, "headroom": 2.6})
    assert max(run["lateness"][6:]) <= 0.05


@pytest.mark.release_only
@known("bug 10.61: workers stop making room for waves while there is waste to spare")
def test_and_on_a_pool_of_twice_the_load(tmp_path):
    run, ideal = simulate_with_ideal(tmp_path, 4.5, [waves(4.5, 5)], intervals=12)
    assert statistics.mean(ideal.play(2, lead=0.22)[-6:]) < 0.02
    aim(max(run["lateness"][6:]), 0.05, known_at_most=0.1, ideal=USUAL_LATENESS)


def aim_on_return(tmp_path, share, at_most, known_at_most):
    fleet = {"databases": 500, "families": 3, "bytes": "50TB", "sigma": 0, "age": 0}
    run, ideal = simulate_with_ideal(tmp_path, 3, [{**power_loss(3, 1), "hosts": share}],
                                     intervals=5, fleet=fleet, hosts={"count": 500})
    aim(run["lateness"][4], at_most, known_at_most, ideal=ideal.shortest_catch_up(2))


@known("bug 10.62: part of a fleet gets only what the pool has to spare")
def test_a_tenth_of_a_fleet_catches_up_nearly_as_fast_as_the_pool_could(tmp_path):
    aim_on_return(tmp_path, 0.1, 0.1 / 2 + 0.05, known_at_most=0.1 / 2 + 0.11)


@known("bug 10.62: likewise")
def test_a_larger_part_does_nearly_as_fast_as_a_peak_of_two_allows(tmp_path):
    aim_on_return(tmp_path, 0.3, 0.3 / 1.3 + 0.05, known_at_most=0.3 / 2 + 0.17)
