"""The mixes of `mixed` as fast as they go, beside Valkey and Kvrocks, laid out as in `wide`.

Each of 1,000 connections has one request under way. Neap rewrites all of its data every 20 s
meanwhile, and the peers rewrite nothing on a deadline.
"""

from .cluster import cpu_seconds
from .harness import Case, Figures, Setting, progress
from .mixed import CONNECTIONS, INTERVAL_S, MOSTLY_READS, MOSTLY_WRITES, TENANTS, Workload
from .peers import KVROCKS
from .wide import Server, Speed, durable_peers, kvrocks_server, neap_server

SECONDS = 8
TUNING_S = 1
# Less durable than Neap. It bounds Kvrocks, whose WAIT can stall under load.
NOT_WAITING = "Kvrocks without WAIT"


def time_server(server: Server, workload: Workload, warm_s: float) -> Speed:
    scale = server.setting.scale
    with server.loaded(CONNECTIONS, TENANTS) as load, server.while_writing():
        load.take("sweep", mix=workload.fill)
        load.tune(server.tunings, mix=workload.mix, seconds=TUNING_S * scale)
        load.take("run", mix=workload.mix, seconds=warm_s * scale)
        before_s = sum(map(cpu_seconds, server.pids))
        outcome = load.take("run", mix=workload.mix, seconds=SECONDS * scale)
        cpu_s = sum(map(cpu_seconds, server.pids)) - before_s
        load.take("sweep", mix=workload.read_back)
    rate = outcome["operations_per_s"]
    progress(f"{rate:,.0f} a second")
    return Speed(rate, 1e6 * cpu_s / (rate * outcome["seconds"]))


def flat_out(workload: Workload, setting: Setting) -> Figures:
    progress("Neap")
    with neap_server(setting, TENANTS, "--interval", f"{INTERVAL_S}s") as (_, server):
        # Rewrites reach their full pace only an interval after the first writes.
        speeds = {"Neap": time_server(server, workload, INTERVAL_S)}
    durable = durable_peers(setting)
    others = {NOT_WAITING: kvrocks_server(setting)} if KVROCKS else {}
    for name, starting in (durable | others).items():
        progress(name)
        with starting as server:
            speeds[name] = time_server(server, workload, TUNING_S)

    figures: Figures = {}
    for name, speed in speeds.items():
        figures |= {f"{name}, a second": speed.per_s, f"{name}, CPU (us)": speed.cpu_us}
    if durable:
        best = max(speeds[name].per_s for name in durable)
        figures["Neap over the best durable peer"] = speeds["Neap"].per_s / best
    return figures


def mostly_reads(setting: Setting) -> Figures:
    """The mix of mixed-reads, flat out on 8 cores, against Valkey and Kvrocks."""
    return flat_out(MOSTLY_READS, setting)


def mostly_writes(setting: Setting) -> Figures:
    """The same for the mix of mixed-writes."""
    return flat_out(MOSTLY_WRITES, setting)


FLAT_OUT_CASES: dict[str, Case] = {"flat-out-reads": mostly_reads, "flat-out-writes": mostly_writes}
