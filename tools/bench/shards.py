"""The writing mix flat out, on hosts with one shard and with several.

Three hosts, their workers and etcd share 22 cores and one disk, as for `mixed`.
"""

import functools
import os
from unittest import mock

from .cores import cores, neap, started_on
from .harness import Case, Figures, Setting
from .load import load_on
from .mixed import CLIENT_CORES, CONNECTIONS, MOSTLY_WRITES, SERVER_CORES, TENANTS

INTERVAL_S = 120
WARMING_S, SECONDS = 3, 10


def flat_out(shards: int, setting: Setting) -> Figures:
    clients = cores(SERVER_CORES, CLIENT_CORES)
    with mock.patch.dict(os.environ, NEAP_SHARDS=str(shards)), \
            neap(setting, SERVER_CORES, TENANTS, "--interval", f"{INTERVAL_S}s",
                 spread=True) as cluster, started_on(clients), \
            load_on(setting, cluster, "--mixes", "--tenants", TENANTS, "--connections", CONNECTIONS,
                    "--threads", CLIENT_CORES) as load:
        load.take("sweep", mix=MOSTLY_WRITES.fill)
        load.take("run", mix=MOSTLY_WRITES.mix, seconds=WARMING_S * setting.scale)
        before_s = cluster.cpu_seconds("host")
        outcome = load.take("run", mix=MOSTLY_WRITES.mix, seconds=SECONDS * setting.scale)
        cpu_s = cluster.cpu_seconds("host") - before_s
        load.take("sweep", mix=MOSTLY_WRITES.read_back)
    return {"requests a second": outcome["operations_per_s"],
            "p50 (ms)": outcome["p50_ms"],
            "p99 (ms)": outcome["p99_ms"],
            "hosts' CPU for each request (us)":
                1e6 * cpu_s / (outcome["operations_per_s"] * outcome["seconds"])}


def case_for(shards: int) -> Case:
    case = functools.partial(flat_out, shards)
    case.__doc__ = f"The writing mix of 60 tenants flat out, with --shards {shards} on three hosts."
    return case


SHARD_CASES: dict[str, Case] = {f"shards-{count}": case_for(count) for count in (1, 2, 4, 6)}
