"""What a short retention costs the pool and the hosts, on workers with no cap.

It asks nothing that version 0.1 can't answer, so `--build` may name that.
"""

import statistics
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

from .harness import Figures, Setting
from .metrics_fleet import LARGE, Shape, running_fleet
from .metrics_load import MetricsTenant

SHAPE = Shape(interval_s=120, retention=0.15, intervals=2)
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
