"""The pools that `status` advises for the metrics fleet: do they keep their bounds, and no less?

The fleet first runs on an ample pool, and the advice is taken as it is given in the last interval.
"""

import statistics
import time
from dataclasses import replace
from functools import partial

from .harness import Case, Figures, Setting, progress
from .metrics_fleet import HEADROOM, LOOKS, Fleet, Shape, running_fleet

SETTLING_INTERVALS = 4
SHORTFALL = 0.8
CATCH_UP_LATENESS = 0.6  # In intervals, from the return.
SMALL = Shape(interval_s=120, slice_bytes=64 << 20, bytes_an_interval=100_000_000, intervals=12)
# A small tenant that keeps so little would have it all in one memtable.
SHAPES = [SMALL, replace(SMALL, retention=1), Shape(interval_s=150, retention=0.15, intervals=6)]


def take_advice(fleet: Fleet, field: str) -> float:
    advised = []
    fleet.cap_the_pool(HEADROOM * fleet.simulated_load())
    for seen in fleet.looks(SETTLING_INTERVALS):
        advised.append(seen.pool[field])
    return float(statistics.mean(advised[-LOOKS:]))


def worst_lateness(fleet: Fleet, intervals: int) -> float:
    """From now at the earliest. A slice that is still overdue at the end counts too."""
    since = time.time()
    for _ in fleet.looks(intervals):
        pass
    now = time.time()
    ends = [(one.deadline, one.finished) for one in fleet.rewrites()]
    ends += [(one["last_proved"]["purged_through"] + fleet.shape.interval_s, now)
             for one in fleet.cluster.json("db", "list")]
    return max(end - max(deadline, since) for deadline, end in ends)


def simulated_pool(fleet: Fleet, capacity: float, lateness_s: float, **fields: object) -> float:
    outcome = fleet.simulate(capacity, "--smallest-pool", "--after", SETTLING_INTERVALS,
                             "--lateness", lateness_s / fleet.shape.interval_s, **fields)
    return float(outcome["headroom"] * outcome["fleet_bytes"] / fleet.shape.interval_s)


def try_pool(shape: Shape, outage: bool, share: float, setting: Setting) -> Figures:
    with running_fleet(shape, setting) as fleet:
        advised = take_advice(fleet, "bytes_per_s_for_a_catch_up" if outage
                              else "bytes_per_s_for_steady_running")
        progress(f"{advised / 1e6:.2f} MB/s is advised")
        fleet.cap_the_pool(share * advised)
        bound_s = shape.allowed_lateness_s
        events = []
        if outage:
            bound_s = CATCH_UP_LATENESS * shape.interval_s + 5
            # The simulator counts lateness from the return only after this kind of outage.
            events = [{"at": 2 * SETTLING_INTERVALS, "kind": "power_loss", "down": 1,
                       "restart_within": 0.001}]
            time.sleep(3 * shape.interval_s)  # The new cap has slices cut anew.
            fleet.cluster.neap("pool", "pause")
            time.sleep(shape.interval_s)
            fleet.cluster.neap("pool", "resume")
        return {
            "the advised pool (MB/s)": advised / 1e6,
            "lateness, stated (s)": bound_s,
            "lateness (s)": worst_lateness(fleet, 1 if outage else shape.intervals),
            "the smallest pool, simulated (MB/s)":
                simulated_pool(fleet, advised, bound_s, events=events) / 1e6,
            "longest that a batch took (s)": max(one.longest_delay_s for one in fleet.tenants),
        }


def cases() -> dict[str, Case]:
    made: dict[str, Case] = {}
    for shape in SHAPES:
        for goal, outage in ("steady", False), ("catch-up", True):
            for suffix, share in ("", 1), ("-short", SHORTFALL):
                run = partial(try_pool, shape, outage, share)
                run.__doc__ = f"{share} of the advised pool, keeping {shape.retention} intervals."
                made[f"metrics-{goal}-{shape.retention}{suffix}"] = run
    return made


METRICS_SIZE_CASES = cases()
