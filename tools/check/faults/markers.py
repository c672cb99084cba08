"""Random keys and values that are written and deleted, and then searched for on every disk."""

import contextlib
import os
import random
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial

from .cluster import NODES, PASSWORD, Cluster
from .record import Record

FLUSHED_FAMILY = 2  # The recorded clients use the first two.
WAYS = ("DEL", "overwrite", "expiry", "DELRANGE", "FLUSHDB")
# Most of these have enough else that the marker lies apart from its key.
WRITERS = ("SET {key} {value}", "SET {key} {value}", "SET {key} {value}", "HSET {key} f {value}",
           "HSET {key} {value} {filler}", "SADD {key} {value} {filler}",
           "RPUSH {key} {value} {filler}", "ZADD {key} 1 {value} 2 {filler}",
           "EVAL \"redis.call('XADD', KEYS[1], '*', unpack(ARGV)) return 1\" 1 "
           "{key} {value} {filler}")
TIME_TO_LIVE_S = 0.7
CLOCK_SLACK_S = 0.1  # How far a database's time may differ from a backup's clock.
SEEN = "markers seen on disk before their deletion"
SHARED_KEY_BYTES = 6  # A run leaves out the start that a key shares with the one before it.


@dataclass(frozen=True)
class Marker:
    text: str
    what: str
    database: str
    written: float  # Before it was sent.
    deleted: float  # After that was acknowledged.


@dataclass(frozen=True)
class Sighting:
    marker: Marker
    node: str
    path: str

    def __str__(self) -> str:
        marker = self.marker
        return (f"{marker.what} from {marker.database} at {marker.deleted:.3f}, {marker.text}, "
                f"is in {self.path} at {time.time():.3f}")


def word(length: int = 16) -> str:
    """Too random for LZ4 to hide."""
    return os.urandom(length).hex()


@contextlib.contextmanager
def session(address: str, database: str) -> Iterator[Callable[[str], None]]:
    """Yields a function that sends a command with a one-line reply. An error raises OSError."""
    machine, _, port = address.rpartition(":")
    with socket.create_connection((machine, int(port)), timeout=5) as connection, \
            connection.makefile("rb") as replies:
        def call(command: str) -> None:
            connection.sendall(f"{command}\r\n".encode())
            if not (reply := replies.readline()).startswith((b"+", b":")):
                raise OSError(reply)

        call(f"AUTH {database} {PASSWORD}")
        yield call


class Markers:
    def __init__(self, cluster: Cluster, record: Record) -> None:
        self.cluster = cluster
        self.record = record
        self.deleted: list[Marker] = []

    def plant(self, database: str, chance: random.Random) -> None:
        """Gives up at any error, since a write with an unknown outcome may land later."""
        way, key, value, written = chance.choice(WAYS), word(), word(), time.time()
        try:
            with session(chance.choice(self.cluster.clients), database) as call:
                call(f"SELECT {FLUSHED_FAMILY if way == 'FLUSHDB' else 0}")
                call(chance.choice(WRITERS).format(key=key, value=value, filler="." * 3200))
                # Sometimes long enough for it to reach a run file.
                time.sleep(chance.uniform(0, chance.choice((0.1, 0.1, 3))))
                # A run must see one, and on a slow machine it plants few.
                sought = chance.random() < 0.2 or self.record.counts[SEEN] == 0
                if sought and self.search([Marker(value, "", database, 0, 0)]):
                    self.record.count(SEEN)
                call({"DEL": f"DEL {key}", "overwrite": f"SET {key} new", "FLUSHDB": "FLUSHDB",
                      "expiry": f"PEXPIRE {key} {round(TIME_TO_LIVE_S * 1000)}",
                      "DELRANGE": f"DELRANGE {key} {key}~"}[way])
        except OSError:
            time.sleep(0.2)
            return
        deleted = time.time() + CLOCK_SLACK_S + (TIME_TO_LIVE_S if way == "expiry" else 0)
        self.deleted.append(Marker(value, f"a value removed by {way}", database, written, deleted))
        if way != "overwrite":
            self.deleted.append(Marker(key[SHARED_KEY_BYTES:], f"a key removed by {way}", database,
                                       written, deleted))

    def search(self, markers: list[Marker]) -> list[Sighting]:
        """Of all nodes at once, since a marker that is late can leave during a slow search."""
        by_text = {marker.text: marker for marker in markers}
        with ThreadPoolExecutor(len(NODES)) as pool:
            found = pool.map(partial(self.search_node, by_text), NODES)
            return [sighting for sightings in found for sighting in sightings]

    def search_node(self, by_text: dict[str, Marker], node: str) -> list[Sighting]:
        """In its folder and diagnostic log, and in removed files that it has open."""
        roots = [self.cluster.data(node), self.cluster.log(node),
                 *self.cluster.unlinked_files(node)]
        # Files come and go during the search, so its exit code says nothing.
        lines = subprocess.run(["grep", "-rasoHF", "--file=-", *roots], input="\n".join(by_text),
                               env=os.environ | {"LC_ALL": "C"}, stdout=subprocess.PIPE,
                               text=True).stdout.splitlines()
        found = (line.rpartition(":") for line in lines)
        return [Sighting(by_text[text], node, path) for path, _, text in found]
