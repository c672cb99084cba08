"""A tenant's bulk data: loaded in key order, then mostly left alone, and checked at every read.

The recorded keys are too few and too hot to fill a cache, or to leave a rewrite anything to skip.
"""

import base64
import contextlib
import random
import time
from collections.abc import Iterable, Iterator

import redis  # type: ignore[import]

from .cluster import PASSWORD, Cluster
from .markers import CLOCK_SLACK_S, Marker, Markers
from .record import Broken, Record

ROWS = 40_000
BATCH = 200
MARKER_BYTES = 24

Value = bytes | None


def key_of(row: int) -> str:
    """After every other key, so that the load begins new slices."""
    return f"~row-{row:06}"


def new_value(chance: random.Random) -> bytes:
    """LZ4 halves it, and leaves its start in the clear."""
    return 2 * base64.b64encode(chance.randbytes(chance.randrange(50, 700)))


class Ledger:
    """It has one writer, so each read has one right answer, apart from writes that got no reply."""

    def __init__(self, cluster: Cluster, record: Record, markers: Markers, database: str) -> None:
        self.cluster = cluster
        self.record = record
        self.markers = markers
        self.database = database
        self.began = time.time()
        self.values: dict[int, Value] = {}
        self.doubtful: dict[int, set[Value]] = {}

    def work(self, chance: random.Random) -> None:
        self.record.stopping.wait(0.2)
        with contextlib.suppress(redis.RedisError), \
                self.connect(chance.choice(self.cluster.clients)) as client:
            if (end := len(self.values)) < ROWS:
                self.write(client, {row: new_value(chance) for row in range(end, end + BATCH)})
            rows = len(self.values)
            if chance.random() < 0.2:
                value = chance.choice((new_value(chance), None))
                self.replace(client, chance.randrange(rows), value)
            # The hot rows are scattered, so that no block is worth keeping whole.
            self.check(client, (int(rows ** chance.random()) * 7919 % rows for _ in range(BATCH)))

    def read_back(self) -> None:
        with self.connect(self.cluster.clients[0]) as client:
            for first in range(0, len(self.values), BATCH):
                self.check(client, range(first, first + BATCH))
        self.record.count("ledger rows read back", len(self.values))

    @contextlib.contextmanager
    def connect(self, address: str) -> Iterator[redis.Connection]:
        """A bare connection never sends a command twice."""
        machine, _, port = address.rpartition(":")
        client = redis.Connection(machine, int(port), username=self.database, password=PASSWORD,
                                  socket_timeout=5)
        try:
            yield client
        finally:
            client.disconnect()

    def write(self, client: redis.Connection, values: dict[int, Value]) -> None:
        client.connect()
        try:
            client.send_packed_command(client.pack_commands(
                [("SET", key_of(row), value) if value else ("DEL", key_of(row))
                 for row, value in values.items()]))
            for _ in values:
                client.read_response()
        except redis.RedisError:
            for row, value in values.items():
                self.doubtful.setdefault(row, set()).add(value)
            raise
        self.values.update(values)

    def replace(self, client: redis.Connection, row: int, value: Value) -> None:
        old = self.values[row]
        self.write(client, {row: value})
        if old:
            self.markers.deleted.append(Marker(old[:MARKER_BYTES].decode(), "a ledger's old row",
                                               self.database, self.began,
                                               time.time() + CLOCK_SLACK_S))

    def check(self, client: redis.Connection, rows: Iterable[int]) -> None:
        asked = list(rows)
        client.send_command("MGET", *map(key_of, asked))
        for row, found in zip(asked, client.read_response(), strict=True):
            if found != self.values[row] and found not in self.doubtful.get(row, ()):
                raise Broken(f"{key_of(row)} of {self.database} is {found!r:.40}, "
                             f"not {self.values[row]!r:.40}")
        self.record.count("ledger reads checked", len(asked))
