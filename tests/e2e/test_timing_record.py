"""The sums behind the table of where the time goes."""

import json
import lzma

import pytest

from tools.drill.timing.record import Machine, latency_ms, percentile


def machine_with(folder, samples):
    """Each sample is its sampler, its time, the idle seconds so far, and a host's elections."""
    file = folder / "server.json.xz"
    file.write_bytes(lzma.compress(json.dumps({"steps": [], "samples": [
        {"sampler": sampler, "time": time, "totals": {"idle": idle},
         "nodes": {"host-0": {} if elections is None else {"time": time, "elections": elections}}}
        for sampler, time, idle, elections in samples]}).encode()))
    return Machine(file)


def test_a_span_gets_its_share_of_a_sample_and_none_of_a_power_loss(tmp_path):
    machine = machine_with(tmp_path, [(1, 0, 0, 0), (1, 2, 8, 0), (2, 50, 400, 0), (2, 52, 404, 0)])
    assert machine.spent((1, 51)) == pytest.approx({"seconds": 2, "idle": 4 + 2})


def test_a_counter_begins_again_after_a_power_loss_but_not_after_a_silence(tmp_path):
    machine = machine_with(tmp_path, [(1, 1, 0, 5), (1, 2, 0, None), (1, 3, 0, 7),
                                      (2, 50, 0, 3), (2, 51, 0, 3)])
    assert machine.rise("elections", (1, 60)) == 2 + 3
    assert machine.last_change("elections", (1, 60)) == 50


def test_percentiles_are_of_all_requests_and_not_of_windows():
    windows = [{"read_us": [[1000, 980]]}, {"read_us": [[1000, 5], [9000, 15]]}]
    assert [latency_ms(windows, "read", share) for share in (0.5, 0.98, 0.99)] == [1, 1, 9]
    assert [percentile(range(1, 11), share) for share in (0.5, 0.9, 1)] == [5, 9, 10]
