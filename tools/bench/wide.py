"""Every family of commands, beside Valkey and Kvrocks.

Each has three leaders, and syncs every write on three copies. All of its processes share 8 cores
and one disk. The clients have 24 more cores. Later versions are compared with
journal/wide-mixed-cold.md, so the workload must stay as it is.
"""

import contextlib
import math
import statistics
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace

from .cluster import Cluster, cpu_seconds
from .cores import CORES, cores, neap, started_on
from .harness import Figures, Setting, progress
from .load import Dataset, Ingredient, Load, load_on, running_load, tenant_names
from .peers import KVROCKS, VALKEY, Peer, Running, running_kvrocks, running_valkey, tunings

LEADERS = 3
TENANTS = 12
SECONDS = 1
PIPELINES = (1, 16)
LARGE_BYTES = 100_000

STRINGS = Dataset("string", 200_000)
SESSIONS = Dataset("session", 20_000)
COUNTERS = Dataset("counter", 100_000)
HASHES = Dataset("hash", 10_000, members=10)
SETS = Dataset("set", 1000)
SCORES = Dataset("score", 1000)
SERIES = Dataset("series", 1000)
LISTS = Dataset("list", 1000)
QUEUES = Dataset("queue", 1000)
STREAMS = Dataset("stream", 1000)
MEDIUM = Dataset("medium", 10_000, 4096)
LARGE = Dataset("large", 500, LARGE_BYTES)
GROWING = Dataset("growing", 500, uniform=True)
CROWD = Dataset("crowd", 200_000)

GET, SET = Ingredient("GET", STRINGS), Ingredient("SET", STRINGS)


@dataclass(frozen=True)
class Scene:
    """Kinds of request that share their clients and their data."""
    connections: int
    fill: Sequence[Ingredient]
    reads: dict[str, Ingredient]  # They also check at the end what the writes have left.
    writes: dict[str, Ingredient]
    pipelines: tuple[int, ...] = PIPELINES


def named(*ingredients: Ingredient) -> dict[str, Ingredient]:
    return {one.command + (f" of {one.items}" if one.items > 1 else ""): one for one in ingredients}


SMALL = Scene(
    256,
    [Ingredient("MSET", STRINGS, 100), Ingredient("MSET", SESSIONS, 100),
     Ingredient("HSET", HASHES, 10), Ingredient("SADD", SETS, 100), Ingredient("ZADD", SCORES, 100),
     Ingredient("ZADD rising", SERIES, 100), Ingredient("LPUSH", LISTS, 100),
     Ingredient("LPUSH", QUEUES, 100), Ingredient("XADD", STREAMS, 50)],
    named(GET, Ingredient("MGET", STRINGS, 10), Ingredient("SCAN", STRINGS, 10),
          Ingredient("HGETALL", HASHES), Ingredient("SISMEMBER", SETS),
          Ingredient("ZSCORE", SCORES), Ingredient("ZREVRANGE", SERIES, 10),
          Ingredient("LRANGE", LISTS, 10), Ingredient("XREVRANGE", STREAMS, 10),
          Ingredient("PUBLISH", SESSIONS)),
    named(SET, Ingredient("MSET", STRINGS, 10), Ingredient("EXPIRE", SESSIONS),
          Ingredient("SET/DEL", SESSIONS), Ingredient("INCR", COUNTERS),
          Ingredient("SETBIT", Dataset("bitmap", 10_000)), Ingredient("HSET", HASHES),
          Ingredient("SADD", SETS), Ingredient("ZADD", SCORES), Ingredient("LPUSH", LISTS),
          Ingredient("LPUSH/RPOP", QUEUES), Ingredient("XADD", STREAMS),
          Ingredient("XADD/XREADGROUP", Dataset("group", 1000)), Ingredient("MULTI", COUNTERS, 2),
          Ingredient("EVAL", COUNTERS)))
# With 256 connections, pipelines of large values would pass a host's limit on buffers.
BULKY = Scene(
    32,
    [Ingredient("SET", MEDIUM), Ingredient("SET", LARGE), Ingredient("APPEND", GROWING, 1000)],
    {"GET 4 KB": Ingredient("GET", MEDIUM), "GET 100 KB": Ingredient("GET", LARGE)},
    {"SET 4 KB": Ingredient("SET", MEDIUM), "APPEND to 100 KB": Ingredient("APPEND", GROWING),
     "SET 100 KB": Ingredient("SET", LARGE)})
CROWDED = Scene(2000, [], {}, {"SET, 2,000 connections": Ingredient("SET", CROWD)}, (1,))
SCENES = [SMALL, CROWDED, BULKY]

FORWARDED = ["GET", "HGETALL", "SET", "ZADD", "GET 100 KB", "SET 100 KB"]
# It is a synced write in Neap, and stores nothing in the peers.
NEVER_THE_WORST = "PUBLISH"


@dataclass(frozen=True)
class Speed:
    per_s: float
    cpu_us: float  # For each request, of all the server's processes.


Speeds = dict[str, Speed]


def row(kind: str, pipeline: int) -> str:
    return kind if pipeline == 1 else f"{kind}, pipeline {pipeline}"


@dataclass
class Server:
    """Neap or a peer, as the measurements see it."""
    setting: Setting
    pids: list[int]
    clients: Callable[..., contextlib.AbstractContextManager[Load]]
    # A peer's. Each has the best of them for reads and for writes, with a pipeline and without.
    tunings: Sequence[Callable[[], None]] = ()
    while_writing: Callable[[], contextlib.AbstractContextManager[object]] = contextlib.nullcontext
    forwards: bool = False

    @contextlib.contextmanager
    def loaded(self, connections: int, tenants: int = TENANTS) -> Iterator[Load]:
        chosen = cores(CORES, 3 * CORES)
        with started_on(chosen), self.clients("--mixes", "--tenants", tenants, "--connections",
                                              connections, "--threads", len(chosen)) as load:
            yield load

    def time(self, load: Load, kind: Ingredient, pipeline: int) -> Speed:
        before_s = sum(map(cpu_seconds, self.pids))
        outcome = load.take("run", mix=[kind], seconds=SECONDS * self.setting.scale,
                            pipeline=pipeline)
        cpu_s = sum(map(cpu_seconds, self.pids)) - before_s
        rate = outcome["operations_per_s"]
        return Speed(rate, 1e6 * cpu_s / (rate * outcome["seconds"]))

    def time_each(self, load: Load, kinds: dict[str, Ingredient], pipeline: int) -> Speeds:
        if not kinds:
            return {}
        load.tune(self.tunings, mix=[next(iter(kinds.values()))], pipeline=pipeline,
                  seconds=SECONDS * self.setting.scale / 3)
        speeds = {row(name, pipeline): self.time(load, kind, pipeline)
                  for name, kind in kinds.items()}
        if self.forwards:
            load.take("connect", forwarded=True)
            speeds |= {"forwarded " + row(name, pipeline): self.time(load, kind, pipeline)
                       for name, kind in kinds.items() if name in FORWARDED}
            load.take("connect")
        return speeds

    def time_all(self) -> Speeds:
        speeds: Speeds = {}
        for scene in SCENES:
            with self.loaded(scene.connections) as load:
                with self.while_writing():
                    for ingredient in scene.fill:
                        load.take("sweep", mix=[ingredient])
                for pipeline in scene.pipelines:
                    speeds |= self.time_each(load, scene.reads, pipeline)
                with self.while_writing():
                    for pipeline in scene.pipelines:
                        speeds |= self.time_each(load, scene.writes, pipeline)
                read_back = [kind for kind in scene.reads.values()
                             if kind.command not in {"SCAN", "PUBLISH"}]
                load.take("sweep", mix=read_back or [Ingredient("MGET", CROWD, 10)])
        return speeds


def neap_alone(cluster: Cluster, server: Server) -> Figures:
    """What has no counterpart in a peer, with one client."""
    figures = {}
    with server.loaded(1, tenants=1) as load:
        for command in ["SET", "ZADD", "XADD"]:
            before = cluster.metric("logged_bytes_total")
            outcome = load.take("run", mix=[Ingredient(command, Dataset(f"lone-{command}", 1))],
                                seconds=SECONDS * server.setting.scale)
            logged = cluster.metric("logged_bytes_total") - before
            figures[f"a lone {command}: p50 (us)"] = 1000 * outcome["p50_ms"]
            figures[f"a lone {command}: bytes logged"] = logged / outcome["writes"]["count"]
    return figures


@contextlib.contextmanager
def neap_server(setting: Setting, tenants: int, *flags: object) -> Iterator[tuple[Cluster, Server]]:
    with neap(setting, CORES, tenants, "--hosts", LEADERS, *flags, spread=True) as cluster:
        for number, name in enumerate(tenant_names(tenants)):  # As the peers' leaders have them.
            cluster.neap("db", "move", name, "--to", f"host-{number % LEADERS}")
        cluster.wait_until_settled()
        yield cluster, Server(setting, [node["pid"] for node in cluster.nodes()],
                              lambda *own: load_on(setting, cluster, *own), forwards=True)


@contextlib.contextmanager
def peer_server(setting: Setting, start: Callable[[Setting], Running], wait_flags: list[str],
                threads_setting: str, thread_counts: list[int]) -> Iterator[Server]:
    @contextlib.contextmanager
    def trickles() -> Iterator[None]:
        with contextlib.ExitStack() as writers:
            for leader in leaders:
                if leader.has_files and wait_flags:
                    writers.enter_context(leader.trickle())
            yield

    with contextlib.ExitStack() as servers:
        with started_on(cores(0, CORES)):
            leaders: list[Peer] = [
                servers.enter_context(start(replace(setting, port=setting.port + 10 * number)))
                for number in range(LEADERS)]
        addresses = [leader.address for leader in leaders]
        choices = tunings(leaders, threads_setting, thread_counts)
        choices[len(choices) // 2]()  # For the fill.
        yield Server(setting, [pid for one in leaders for pid in [one.pid, *one.replica_pids]],
                     lambda *flags: running_load(setting, addresses, *wait_flags, *flags),
                     choices, trickles)


Starting = contextlib.AbstractContextManager[Server]


def kvrocks_server(setting: Setting, *wait_flags: str) -> Starting:
    # A worker that is taken away stops within a minute, and no longer hears the replicas that it
    # accepted. Every WAIT then runs to its limit. So they connect while there are the fewest.
    counts = [4, 32, 96]
    return peer_server(setting, lambda own: running_kvrocks(own, 2, {"workers": min(counts)}),
                       list(wait_flags), "workers", counts)


def durable_peers(setting: Setting) -> dict[str, Starting]:
    """Those that are installed. Each starts when it is entered."""
    peers: dict[str, Starting] = {}
    if VALKEY:
        flags = {"appendonly": "yes", "appendfsync": "always",
                 "client-output-buffer-limit": "replica 0 0 0"}
        peers["Valkey"] = peer_server(setting, lambda own: running_valkey(own, 2, flags),
                                      ["--wait", "2", "--wait-synced"], "io-threads", [1, 2, 3])
    if KVROCKS:
        peers["Kvrocks"] = kvrocks_server(setting, "--wait", "2")
    return peers


def time_neap(setting: Setting) -> tuple[Speeds, Figures]:
    progress("Neap")
    with neap_server(setting, TENANTS) as (cluster, server):
        alone = neap_alone(cluster, server)
        return server.time_all(), alone


def time_peers(setting: Setting) -> dict[str, Speeds]:
    peers = {}
    for name, starting in durable_peers(setting).items():
        progress(name)
        with starting as server:
            peers[name] = server.time_all()
    return peers


def summary(ratios: Figures) -> Figures:
    def mean(of: str, wanted: Callable[[str], bool]) -> Figures:
        return {f"geometric mean over the best peer, {of}": statistics.geometric_mean(
            ratio for kind, ratio in ratios.items() if wanted(kind))}

    writes = {row(kind, pipeline) for scene in SCENES for kind in scene.writes
              for pipeline in PIPELINES}
    worst = min(ratios, key=lambda kind: math.inf if NEVER_THE_WORST in kind else ratios[kind])
    progress(f"the worst kind is {worst}")
    return {**mean("reads", lambda kind: kind not in writes),
            **mean("writes", lambda kind: kind in writes),
            **mean("no pipeline", lambda kind: "pipeline" not in kind),
            **mean("pipelined", lambda kind: "pipeline" in kind),
            **mean("all kinds", lambda kind: True),
            f"the worst kind but {NEVER_THE_WORST}, over the best peer": ratios[worst]}


def wide(setting: Setting) -> Figures:
    """Every family of commands on three synced copies and 8 cores, against Valkey and Kvrocks."""
    ours, figures = time_neap(setting)
    peers = time_peers(setting)
    ratios = {}
    for kind, speed in ours.items():
        theirs = {name: speeds[kind] for name, speeds in peers.items() if kind in speeds}
        for name, one in {"Neap": speed, **theirs}.items():
            figures[f"{kind}: {name}, a second"] = one.per_s
            figures[f"{kind}: {name}, CPU (us)"] = one.cpu_us
        if theirs:
            ratios[kind] = speed.per_s / max(one.per_s for one in theirs.values())
            figures[f"{kind}: over the best peer"] = ratios[kind]
        elif (direct := kind.removeprefix("forwarded ")) != kind:
            figures[f"{kind}: over direct"] = speed.per_s / ours[direct].per_s
    return figures | (summary(ratios) if ratios else {})
