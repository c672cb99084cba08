"""Catch-ups and herds that meet a second event, by `neap simulate`."""

import json
import subprocess

import pytest
from harness import NEAP


def peaks(tmp_path, factor, events, intervals=10):
    """Of each interval, over the average load once the interval has changed by `factor`.
    The pool can do twice the larger of the two loads."""
    scenario = tmp_path / "scenario.json"
    scenario.write_text(json.dumps({
        "interval_s": 604800, "intervals": intervals, "events": events,
        "pool": {"workers": 10, "headroom": 2 / min(factor, 1)},
        "fleet": {"databases": 1000, "families": 3, "bytes": "100TB", "sigma": 1, "age": 0}}))
    done = subprocess.run([NEAP, "simulate", scenario, "--json"],
                          capture_output=True, check=True, timeout=120)
    run = json.loads(done.stdout)
    average = run["fleet_bytes"] / 100 / factor
    return [max(run["demand"][100 * at:100 * (at + 1)]) / average for at in range(intervals)]


@pytest.mark.release_only
def test_a_pause_of_an_hour_just_after_a_cut_leaves_no_herd_in_later_intervals(tmp_path):
    """Without the pause they peak at 1.9."""
    cut = {"at": 6, "kind": "set_interval", "factor": 0.7}
    pause = {"at": 6.02, "kind": "pool_pause", "for": 0.006}
    assert max(peaks(tmp_path, 0.7, [cut, pause])[7:]) <= 2.1


@pytest.mark.release_only
@pytest.mark.parametrize("factor", [0.99, 1.01])
def test_a_small_change_of_interval_adds_at_most_one_load_to_a_catch_up(tmp_path, factor):
    loss = {"at": 6, "kind": "power_loss", "down": 1, "restart_within": 120 / 604800}
    change = {"at": 7.4, "kind": "set_interval", "factor": factor}
    assert max(peaks(tmp_path, factor, [loss, change])[6:]) <= 3


@pytest.mark.release_only
def test_a_wave_is_gone_after_six_intervals_though_all_restart_in_the_fourth(tmp_path):
    wave = {"at": 6, "kind": "wave", "tenants": 0.3, "share": 1}
    restart = {"at": 9.5, "kind": "power_loss", "down": 0.001, "restart_within": 120 / 604800}
    assert max(peaks(tmp_path, 1, [wave, restart], intervals=15)[12:]) <= 1.15
