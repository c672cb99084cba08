"""`neap simulate`, checked against its own exports."""

import csv
import json
from xml.etree import ElementTree

import pytest
from harness import ROOT, neap, refusal

EXAMPLE = ROOT / "examples" / "every-event.json"


def write_scenario(folder, **changes):
    path = folder / "scenario.json"
    path.write_text(json.dumps({
        "interval_s": 600, "intervals": 6, "pool": {"workers": 4, "headroom": 2},
        "fleet": {"databases": 50, "families": 3, "bytes": "3TiB", "sigma": 1.5}, **changes}))
    return path


def test_the_measures_follow_from_the_rows_by_their_definitions(tmp_path):
    scenario = write_scenario(tmp_path, events=[
        {"at": 2, "kind": "pool_capacity", "factor": 0, "for": 0.3}])
    out = json.loads(neap("simulate", scenario, "--json", "--events", tmp_path / "events.csv",
                          "--asks", tmp_path / "asks.csv").stdout)
    with open(tmp_path / "events.csv", newline="") as file:
        reader = csv.DictReader(file)
        rows = [{key: float(row[key]) for key in reader.fieldnames[2:]} for row in reader]
    assert ",".join(reader.fieldnames) == (
        "db,cf,slice,bytes,purged_through,asked,started,finished,refusals")

    assert len(out["demand"]) == 600
    for i in range(5):
        asked = sum(row["bytes"] for row in rows if int(row["asked"]) == i)
        assert sum(out["demand"][i * 100:][:100]) == pytest.approx(asked, rel=0.005)
        started = [row for row in rows if int(row["started"]) == i]
        wasted = sum(row["bytes"] * max(0, 1 - (row["started"] - row["purged_through"]))
                     for row in started)
        assert out["waste"][i] == pytest.approx(
            wasted / sum(row["bytes"] for row in started), abs=1e-4)
        late = max(row["finished"] - row["purged_through"] - 1
                   for row in rows if int(row["finished"]) == i)
        assert out["lateness"][i] == pytest.approx(max(late, 0), abs=1e-4)

    assert not any(2 < row["finished"] < 2.3 for row in rows)
    assert out["refusals"] == sum(row["refusals"] for row in rows) > 0
    asks = (tmp_path / "asks.csv").read_text().split()
    assert len(asks) == pytest.approx(len(rows) + out["refusals"], abs=30)


def test_a_seed_repeats_a_run():
    runs = [neap("simulate", EXAMPLE, "--json", "--seed", seed).stdout for seed in (7, 7, 8)]
    assert runs[0] == runs[1]
    assert json.loads(runs[0])["demand"] != json.loads(runs[2])["demand"]


@pytest.mark.parametrize("policy", ["steer", "none", "jitter", "fixed"])
def test_it_prints_a_summary_and_draws_a_chart(tmp_path, policy):
    text = neap("simulate", EXAMPLE, "--policy", policy, "--plot", tmp_path / "chart.svg").stdout
    assert text.startswith(f"{policy}: 3 databases") and "15-16" in text
    chart = " ".join(ElementTree.parse(tmp_path / "chart.svg").getroot().itertext())
    assert all(title in chart for title in ("Demand", "Waste", "lateness"))


@pytest.mark.parametrize("example", sorted(EXAMPLE.parent.glob("*.json")), ids=lambda p: p.stem)
def test_each_example_runs_with_coarser_slices(tmp_path, example):
    scenario = json.loads(example.read_text())
    if "fleet" in scenario:
        scenario["fleet"]["databases"] = 100
        scenario["slice_bytes"] = "1TB"
    (tmp_path / example.name).write_text(json.dumps(scenario))
    out = json.loads(neap("simulate", tmp_path / example.name, "--json").stdout)
    assert len(out["waste"]) == scenario["intervals"]


def test_it_finds_the_smallest_pool(tmp_path):
    scenario = write_scenario(tmp_path, intervals=6, events=[
        {"at": 0, "kind": "pool_capacity", "factor": 0.5, "for": 6}])
    out = json.loads(neap("simulate", scenario, "--smallest-pool", "--after", 4, "--json").stdout)
    assert 1.9 < out["headroom"] < 2.3 and max(out["lateness"][4:]) <= 0.05


def test_mistakes_are_named(tmp_path):
    assert "nowhere.json" in refusal("simulate", tmp_path / "nowhere.json")
    assert "scenario.json: intervalz" in refusal("simulate", write_scenario(tmp_path, intervalz=3))
    assert "'fast' is not steer" in refusal("simulate", EXAMPLE, "--policy", "fast")
    assert "--fraction" in refusal("simulate", EXAMPLE, "--fraction", 0.5)
    assert "no/such.csv" in refusal("simulate", EXAMPLE, "--events", tmp_path / "no/such.csv")
