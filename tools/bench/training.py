"""The load that `make optimized` profiles: python3 -m tools.bench.training BUILD PROFILE

It shares no dataset or mix with a benchmark, or their figures would flatter the program. The
compiler makes code that is never run here small rather than fast, so this is broad, not realistic.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from .cluster import Cluster, running_cluster
from .harness import BenchmarkError, Setting, progress
from .load import PASSWORD, Dataset, Ingredient, Load, load_on, tenant_names

TENANTS = 24
SECONDS = 3
CLUSTER_FLAGS: list[list[str]] = [[], ["--tls", "--cache", "8MiB"]]

PROFILES = Dataset("profile", 60_000, 20, 1500)
TOKENS = Dataset("token", 20_000, 24, 64, ttl_s=3600)
LOCKS = Dataset("lock", 5000, 16)
IMAGES = Dataset("image", 600, 3000, 400_000)
HITS = Dataset("hits", 10_000)
CARTS = Dataset("cart", 4000, 10, 120, members=25)
STOCK = Dataset("stock", 2000, members=60)
TAGS = Dataset("tags", 800, 12, 40)
RANKS = Dataset("rank", 300, 12, 30, members=600)
PRICES = Dataset("price", 900, 10, 60, trim_to=300)
INBOXES = Dataset("inbox", 1500, 30, 900, trim_to=150)
JOBS = Dataset("job", 400, 60, 600)
ORDERS = Dataset("order", 700, 40, 250, trim_to=250)

FILL = [Ingredient("MSET", PROFILES, 40), Ingredient("SET", TOKENS), Ingredient("SET", IMAGES),
        Ingredient("HSET", CARTS, 25), Ingredient("SADD", TAGS, 60), Ingredient("ZADD", RANKS, 300),
        Ingredient("ZADD rising", PRICES, 120), Ingredient("LPUSH", INBOXES, 40),
        Ingredient("LPUSH", JOBS, 30), Ingredient("XADD", ORDERS, 60)]
READS = [Ingredient("GET", PROFILES, 1, 12), Ingredient("GET", TOKENS, 1, 4),
         Ingredient("GET absent", PROFILES, 1, 2), Ingredient("MGET", PROFILES, 6),
         Ingredient("EXISTS", PROFILES), Ingredient("GET", IMAGES, 1, 0.1),
         Ingredient("HGET", CARTS, 1, 2), Ingredient("HGETALL", CARTS),
         Ingredient("SISMEMBER", TAGS), Ingredient("ZSCORE", RANKS),
         Ingredient("ZRANGE", PRICES, 30), Ingredient("ZREVRANGE", PRICES, 5),
         Ingredient("LRANGE", INBOXES, 15), Ingredient("XRANGE", ORDERS, 25),
         Ingredient("XREVRANGE", ORDERS, 4), Ingredient("SCAN", PROFILES, 20, 0.3)]
WRITES = [Ingredient("SET", PROFILES, 1, 8), Ingredient("SET", TOKENS, 1, 2),
          Ingredient("MSET", PROFILES, 4), Ingredient("SET/DEL", LOCKS),
          Ingredient("EXPIRE", PROFILES, 1, 0.5), Ingredient("SET", IMAGES, 1, 0.1),
          Ingredient("INCR", HITS), Ingredient("MULTI", HITS, 3), Ingredient("EVAL", HITS),
          Ingredient("HSET", CARTS, 2, 2), Ingredient("HINCRBY", STOCK), Ingredient("SADD", TAGS),
          Ingredient("ZADD", RANKS), Ingredient("ZADD rising", PRICES, 1, 2),
          Ingredient("LPUSH", INBOXES), Ingredient("LPUSH/RPOP", JOBS),
          Ingredient("XADD", ORDERS, 1, 2), Ingredient("PUBLISH", TOKENS, 1, 0.3),
          Ingredient("XADD/XREADGROUP", Dataset("task", 300, 80)),
          Ingredient("SETBIT", Dataset("seen", 500), 1, 0.3),
          Ingredient("APPEND", Dataset("note", 3000), 30, 0.3)]


def run(load: Load, mix: list[Ingredient], pipeline: int = 1, forwarded: bool = False) -> None:
    """A slow machine may refuse some requests. No answer may be wrong."""
    load.take("connect", forwarded=forwarded)
    load.begin("run", mix=mix, seconds=SECONDS, pipeline=pipeline)
    load.end("run", may_fail=True)


def operate(cluster: Cluster) -> None:
    tenant, = tenant_names(1)
    cluster.neap("db", "purge", tenant, "--wait")
    cluster.neap("db", "verify", tenant)
    cluster.neap("db", "backup", tenant, "--to", cluster.dir / "backup")
    cluster.neap("db", "restore", "restored", "--from", cluster.dir / "backup")
    cluster.down()
    cluster.up()
    cluster.wait_until_settled()


def train(setting: Setting, raw: Path, *flags: str) -> None:
    # Each process adds its counts to the file as it exits. The load generator's are not wanted.
    os.environ["LLVM_PROFILE_FILE"] = str(raw / "%m.profraw")
    with running_cluster(setting, "--interval", "30s", "--slice-size", "6MiB", *flags) as cluster:
        cluster.variables["LLVM_PROFILE_FILE"] = os.environ["LLVM_PROFILE_FILE"]
        os.environ["LLVM_PROFILE_FILE"] = os.devnull
        cluster.neap("db", "create", *tenant_names(TENANTS), "--password", PASSWORD)
        with load_on(setting, cluster, "--mixes", "--tenants", TENANTS, "--connections", 150,
                     "--threads", 4) as load:
            load.begin("sweep", mix=FILL)
            load.end("sweep", may_fail=True)
            for mix in [READS + WRITES, WRITES, READS]:
                run(load, mix)
                run(load, mix, pipeline=8)
            run(load, READS + WRITES, forwarded=True)
            operate(cluster)
            run(load, READS)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m tools.bench.training")
    parser.add_argument("build", type=Path, help="has an instrumented neap, and neap-load")
    parser.add_argument("profile", type=Path, help="the file to write")
    parser.add_argument("--port", type=int, default=7900, help="the first port to use")
    arguments = parser.parse_args()
    build = arguments.build.resolve()
    with tempfile.TemporaryDirectory(dir=build) as raw:
        for flags in CLUSTER_FLAGS:
            progress(f"training a cluster with {' '.join(flags) or 'the defaults'}")
            train(Setting(build, build, arguments.port, seed=977), Path(raw), *flags)
        subprocess.run(["llvm-profdata-19", "merge", "-o", arguments.profile, raw], check=True)


if __name__ == "__main__":
    try:
        main()
    except (BenchmarkError, subprocess.CalledProcessError, OSError) as error:
        sys.exit(f"training: {error}")
