"""What it costs that shards reach the log through the main loop.

Three hosts have 8 cores each, and share one disk.
"""

import functools
import os
from pathlib import Path
from unittest import mock

from .cores import CORES, SECONDS, TENANTS, cores, fleet, give_each_its_own, neap, started_on
from .harness import Case, Figures, Setting
from .load import load_on

SPARSE_RATE = 200


def main_loop_seconds(pid: int) -> float:
    return int(Path(f"/proc/{pid}/task/{pid}/schedstat").read_text().split()[0]) / 1e9


def through_port(shards: int, setting: Setting) -> Figures:
    figures: Figures = {}
    clients = cores(3 * CORES, CORES)
    with mock.patch.dict(os.environ, NEAP_SHARDS=str(shards)), \
            neap(setting, CORES, TENANTS + 1, spread=True) as cluster, started_on(clients):
        hosts = [host["pid"] for host in cluster.nodes("host")]
        give_each_its_own(hosts, CORES)
        with load_on(setting, cluster, "--first-tenant", TENANTS, "--tenants", 1, "--connections",
                     1, "--threads", 1, "--value-bytes", 200, "--size", "1MiB") as load:
            load.take("run", seconds=1, write_share=1)
            figures["a lone SET, one after another: p50 (ms)"] = \
                load.take("run", seconds=SECONDS, write_share=1)["p50_ms"]
            figures[f"a lone SET, {SPARSE_RATE} a second: p50 (ms)"] = \
                load.take("run", seconds=SECONDS, write_share=1, rate=SPARSE_RATE)["p50_ms"]
        with load_on(setting, cluster, *fleet(TENANTS, clients)) as load:
            load.take("run", seconds=1, write_share=1)
            for pipeline in [1, 16]:
                before_s = sum(map(main_loop_seconds, hosts))
                outcome = load.take("run", seconds=SECONDS, write_share=1, pipeline=pipeline)
                busy = (sum(map(main_loop_seconds, hosts)) - before_s) / outcome["seconds"]
                figures[f"SETs a second, pipeline {pipeline}"] = outcome["operations_per_s"]
                figures[f"main loop busy, pipeline {pipeline} (%)"] = 100 * busy / len(hosts)
            load.take("read_back")
    return figures


def case_for(shards: int) -> Case:
    case = functools.partial(through_port, shards)
    case.__doc__ = f"A lone SET's latency, and SETs flat out, with --shards {shards}."
    return case


LOG_PORT_CASES: dict[str, Case] = {f"log-port-{count}": case_for(count) for count in (1, 6)}
