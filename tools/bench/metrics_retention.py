"""What retention costs the pool and the hosts, on workers with no cap.

`metrics-retention` asks nothing that version 0.1 can't answer, so `--build` may name that.
"""

import statistics
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

from .harness import Figures, Setting
from .metrics_fleet import LARGE, SMALL, Shape, running_fleet
from .metrics_load import MetricsTenant

SHAPE = Shape(interval_s=120, retention=0.15, intervals=2)
# A month, where the interval stands for a week.
MONTH = Shape(interval_s=180, slice_bytes=64 << 20, bytes_an_interval=140_000_000,
              retention=30 / 7, tls=True)
READ_GAP_S = 0.01


def time_reads(addresses: list[str], seed: int, origin: float) -> list[float]:
    """Of single points that should be alive. The writers' threads would delay it."""
    tenant = MetricsTenant(LARGE, addresses, SHAPE.live_bytes(LARGE),
                           SHAPE.retention * SHAPE.interval_s, seed)
    tenant.origin = origin
    taken = []
    end = time.time() + SHAPE.intervals * SHAPE.interval_s
    while (now := time.time()) < end:
        age = tenant.random.randint(tenant.ticks_kept // 2, tenant.ticks_kept - 2)
        tick = int((now - origin) / tenant.tick_s) - age
        # The writer may have fallen behind.
        if tenant.client.exists(tenant.key((tenant.series - 1, tick))):
            asked = time.time()
            tenant.exchange([], [(tenant.random.randrange(tenant.series), tick)])
            taken.append(time.time() - asked)
        time.sleep(READ_GAP_S)
    return taken


def metrics_retention(setting: Setting) -> Figures:
    """The metrics fleet keeps 0.15 of an interval: the pool's input, and what the hosts pay."""
    with (ProcessPoolExecutor(1, get_context("spawn")) as reader,
          running_fleet(SHAPE, setting) as fleet):
        cluster = fleet.cluster
        *_, first = fleet.looks(1)
        cpu_s = cluster.cpu_seconds("host")
        reads = reader.submit(time_reads, cluster.addresses(), setting.seed,
                              fleet.tenants[0].origin)
        looks = [(seen, cluster.json("db", "show", LARGE)["bytes"])
                 for seen in fleet.looks(SHAPE.intervals)]
        sent = SHAPE.intervals * SHAPE.bytes_an_interval
        percentiles = statistics.quantiles(reads.result(), n=100)
        return {
            "the pool's input for each byte sent":
                (looks[-1][0].counted_bytes - first.counted_bytes) / sent,
            "the hosts' CPU for each GB sent (s)":
                (cluster.cpu_seconds("host") - cpu_s) / sent * 1e9,
            "files over live data":
                statistics.mean(size for _, size in looks) / SHAPE.live_bytes(LARGE),
            "read p50 (ms)": 1000 * percentiles[49],
            "read p99 (ms)": 1000 * percentiles[98],
        }


def metrics_month(setting: Setting) -> Figures:
    """The pool's work for a month's retention, beside the simulator's figure. 20 minutes."""
    periodic = sum(map(MONTH.live_bytes, [LARGE, *SMALL])) / MONTH.interval_s
    with running_fleet(MONTH, setting) as fleet:
        *_, first = fleet.looks(1)
        cpu_s = fleet.cluster.cpu_seconds("worker")
        *_, last = fleet.looks(MONTH.intervals)
        counted = last.counted_bytes - first.counted_bytes
        large = fleet.tenants[0]
        return {
            "the pool's work over periodic rewrites alone":
                counted / (last.time - first.time) / periodic,
            "the same, simulated": fleet.simulated_load() / periodic,
            "input for each of the workers' CPU-seconds (MB)":
                counted / (fleet.cluster.cpu_seconds("worker") - cpu_s) / 1e6,
            "how far the writer fell behind (s)":
                max(0, time.time() - large.origin - large.next_tick * large.tick_s),
            "answers checked": sum(one.checked for one in fleet.tenants),
        }
