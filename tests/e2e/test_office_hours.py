"""Setting the pool's office hours, and what the other commands then say."""

import time

import pytest
from harness import refusal
from tenants import fill
from tools.local_cluster import wait_until


def test_hours_that_cannot_keep_deadlines_are_refused(cluster):
    def refused(*arguments):
        return refusal(*arguments, "--cluster", cluster.file)

    hours = ("pool", "set", "--office-hours", "mon-fri 08:00-18:00")
    assert "--time-zone" in refused(*hours)
    assert "not a time zone" in refused(*hours, "--time-zone", "Mars/Olympus")
    assert "08:00-18:00" in refused("pool", "set", "--office-hours", "9-5", "--time-zone", "UTC")
    cluster.create("hourly", "--interval", "1h")
    assert "'hourly'" in refused(*hours, "--time-zone", "Europe/Berlin")

    cluster.run("db", "set", "hourly", "--interval", "7d")
    assert cluster.json(*hours, "--time-zone", "Europe/Berlin")["office_hours"] == {
        "hours": "mon-fri 08:00-18:00", "time_zone": "Europe/Berlin", "speed": 0, "day_s": 86400}
    for command in (("db", "set", "hourly"), ("db", "create", "new"), ("cluster", "set")):
        assert "can't keep the deadlines" in refused(*command, "--interval", "1h")
    assert cluster.json("pool", "set", "--worker-rate", "1MiB")["office_hours"] is not None
    assert cluster.json("pool", "set", "--office-hours", "none")["worker_rate"] == 1 << 20
    cluster.run("db", "set", "hourly", "--interval", "1h")


def test_the_forecast_leaves_closed_hours_empty(cluster):
    fill(cluster.create("acme", "--slice-size", "4KiB"), 3000)
    cluster.run("db", "purge", "acme", "--wait")
    now = time.gmtime().tm_hour
    cluster.run("pool", "set", "--time-zone", "UTC",
                "--office-hours", f"{(now + 2) % 24}:00-{(now + 14) % 24}:00")

    def asks_in_closed_hours():
        forecast = cluster.json("forecast")
        assert forecast["bytes"] > 0
        hours = ((forecast["start"] + i * forecast["bin_s"]) / 3600 - now - 2
                 for i, size in enumerate(forecast["demand"]) if size > 0)
        return [hour for hour in hours if hour % 24 < 10]

    wait_until(lambda: not asks_in_closed_hours())
    assert "closed" in cluster.run("forecast").stdout


def test_hours_are_weighed_with_a_new_cap_and_with_a_worker_down(cluster):
    fill(cluster.create("acme", "--interval", "2d"), 3000)
    cluster.run("db", "purge", "acme", "--wait")
    cluster.kill("worker-1")
    hours = ("pool", "set", "--office-hours", "08:00-18:00", "--time-zone", "UTC", "--worker-rate")
    assert "Add workers first" in refusal(*hours, 1, "--cluster", cluster.file)
    cluster.run(*hours, "1MiB")


def test_in_the_hours_the_pool_is_held_to_the_rest_of_the_day(cluster):
    fill(cluster.create("acme", "--interval", "2d"), 3000, size=1000)
    cluster.run("db", "purge", "acme", "--wait")
    now = time.gmtime().tm_hour
    cluster.run("pool", "set", "--time-zone", "UTC", "--worker-rate", "1MiB",
                "--office-hours", f"{(now - 3) % 24}:00-{(now + 8) % 24}:00")
    cluster.run("pool", "set", "--worker-rate", 1000)
    wait_until(lambda: cluster.json("status")["pool"]["capacity_bytes_per_s"] == 2000)
    cluster.terminate("worker-1")
    pool = cluster.json("status")["pool"]
    assert pool["up"] == 1 and pool["capacity_bytes_per_s"] == 2000
    # Rewrites stop 40 minutes before the 11 hours.
    crowding = 24 / (13 - 40 / 60)
    assert pool["fullness"] == pytest.approx(pool["load_bytes_per_s"] * crowding / 2000, rel=0.01)
    assert "with 1 more worker back" in cluster.run("status").stdout
