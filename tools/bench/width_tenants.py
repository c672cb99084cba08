"""What tenants' less usual requests cost, at two sizes."""

import contextlib
import random
from collections.abc import Iterator
from typing import Any

import redis  # type: ignore[import]

from .cluster import Cluster, running_cluster
from .growth import Meter, at_two_sizes, require
from .harness import Setting
from .load import PASSWORD, Load, running_load, tenant_names

BATCH_KEYS = 2000
REPEATS = 20


@contextlib.contextmanager
def one_tenant(setting: Setting) -> Iterator[tuple[Cluster, Any]]:
    with running_cluster(setting) as cluster:
        cluster.neap("db", "create", "tenant-0", "--password", PASSWORD)
        primary, = cluster.nodes(cluster.json("db", "show", "tenant-0")["primary"])
        yield cluster, redis.from_url(f"redis://tenant-0:{PASSWORD}@{primary['client']}")


def store(setting: Setting, cluster: Cluster, client: Any, count: int) -> dict[bytes, bytes]:
    """Writes so many keys, and has them flushed to files."""
    generator = random.Random(setting.seed)
    items = [(b"key:%09d" % number, generator.randbytes(50)) for number in range(count)]
    for first in range(0, count, BATCH_KEYS):
        client.mset(dict(items[first:first + BATCH_KEYS]))
    cluster.neap("db", "purge", "tenant-0", "--wait")
    return dict(items)


def flush(cluster: Cluster) -> None:
    """A backup flushes, and leaves the tombstones that a purge would remove."""
    cluster.neap("db", "backup", "tenant-0", "--to", cluster.dir.parent / "backup")


def tombstones(setting: Setting, meter: Meter, count: int) -> None:
    """RANGE, SCAN and DBSIZE across deleted keys, in memory and then in files."""
    with one_tenant(setting) as (cluster, client):
        data = store(setting, cluster, client, count + 1)
        *deleted, last = data
        for first in range(0, count, BATCH_KEYS):
            client.delete(*deleted[first:first + BATCH_KEYS])
        for place in ("memory", "files"):
            with meter.measuring(f"5 RANGEs, tombstones in {place}", cluster):
                for _ in range(5):
                    found = client.execute_command("RANGE", "a", "z", "LIMIT", 1)
                    require(found == [last, data[last]], "RANGE")
            with meter.measuring(f"SCAN and DBSIZE, tombstones in {place}", cluster):
                require(list(client.scan_iter()) == [last], "SCAN")
                require(client.dbsize() == 1, "DBSIZE")
            flush(cluster)


def range_tombstones(setting: Setting, meter: Meter, count: int) -> None:
    """Many small DELRANGEs, and reads among them."""
    with one_tenant(setting) as (cluster, client):
        data = store(setting, cluster, client, 2 * count)
        keys = list(data)
        doomed = random.Random(setting.seed).sample(keys[::2], count)
        with meter.measuring("DELRANGE", cluster):
            pipeline = client.pipeline(transaction=False)
            for key in doomed:
                pipeline.execute_command("DELRANGE", key, key + b"~")
            pipeline.execute()
        for place in ("memory", "files"):
            with meter.measuring(f"RANGE and MGET, tombstones in {place}", cluster):
                require(client.execute_command("RANGE", "a", "z")[::2] == keys[1::2], "RANGE")
                require(client.mget(doomed) == [None] * count, "MGET")
            flush(cluster)


def mget(setting: Setting, meter: Meter, width: int) -> None:
    """MGET of random keys from files."""
    with one_tenant(setting) as (cluster, client):
        data = store(setting, cluster, client, 500_000)
        keys = random.Random(setting.seed).sample(list(data), width)
        with meter.measuring(f"{REPEATS} MGETs", cluster):
            for _ in range(REPEATS):
                require(client.mget(keys) == [data[key] for key in keys], "MGET")


def multi(setting: Setting, meter: Meter, width: int) -> None:
    """Transactions of many INCRs."""
    with one_tenant(setting) as (cluster, client):
        keys = random.Random(setting.seed).sample(range(10**9), width)
        with meter.measuring("5 transactions", cluster):
            for count in range(1, 6):
                transaction = client.pipeline()
                for key in keys:
                    transaction.incr(key)
                require(transaction.execute() == [count] * width, "EXEC")


@contextlib.contextmanager
def fleet(setting: Setting, tenants: int, load_flags: str, up_flags: str = "",
          direct: bool = True) -> Iterator[tuple[Cluster, Load]]:
    with running_cluster(setting, *up_flags.split()) as cluster:
        cluster.neap("db", "create", *tenant_names(tenants), "--password", PASSWORD)
        targets = [*cluster.addresses(), "--sentinel"] if direct else cluster.addresses()[:1]
        with running_load(setting, targets, "--password", PASSWORD, "--tenants", tenants,
                          "--threads", 4, *load_flags.split()) as load:
            yield cluster, load


def write_and_read(meter: Meter, cluster: Cluster, load: Load, how: str = "") -> None:
    with meter.measuring(f"write all{how}", cluster):
        load.take("fill")
    with meter.measuring(f"read all{how}", cluster):
        load.take("read_back")


def large_values(setting: Setting, meter: Meter, count: int) -> None:
    """Values of 1 MiB."""
    flags = f"--size {count}MiB --value-bytes {2**20} --connections 4"
    with fleet(setting, 1, flags) as (cluster, load):
        write_and_read(meter, cluster, load)


def beyond_cache(setting: Setting, meter: Meter, size_mib: int) -> None:
    """Data ten times the hosts' caches."""
    flags = f"--size {size_mib}MiB --value-bytes 1000 --connections 32"
    memory = f"--cache {size_mib * 1024 // 30}KiB --memory 64MiB"
    with fleet(setting, 9, flags, memory) as (cluster, load):
        write_and_read(meter, cluster, load)
        with meter.measuring("100,000 random reads", cluster):
            load.take("run", seconds=5, rate=20_000, write_share=0)


def connections(setting: Setting, meter: Meter, count: int) -> None:
    """Many connections to one host."""
    flags = f"--size {count * 2}KiB --connections {count}"
    with fleet(setting, 20, flags, direct=False) as (cluster, load):
        with meter.measuring("10 writes on each", cluster):
            load.take("fill")
        with meter.measuring("50,000 requests", cluster):
            load.take("run", seconds=5, rate=10_000)


def forwarded(setting: Setting, meter: Meter, size_mib: int) -> None:
    """Requests to each tenant's primary, and all through one host, which forwards two thirds."""
    flags = f"--size {size_mib}MiB --skew 0"
    for how, direct in ((", direct", True), (", forwarded", False)):
        with fleet(setting, 30, flags, direct=direct) as (cluster, load):
            write_and_read(meter, cluster, load, how)


TENANT_CASES = {
    "tombstones": at_two_sizes(tombstones, 200_000, "keys"),
    "range-tombstones": at_two_sizes(range_tombstones, 10_000, "ranges"),
    "mget": at_two_sizes(mget, 10_000, "keys"),
    "multi": at_two_sizes(multi, 10_000, "commands"),
    "large-values": at_two_sizes(large_values, 200, "values"),
    "beyond-cache": at_two_sizes(beyond_cache, 200, "MiB"),
    "connections": at_two_sizes(connections, 1000, "connections"),
    "forwarded": at_two_sizes(forwarded, 50, "MiB"),
}
