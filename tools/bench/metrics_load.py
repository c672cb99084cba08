"""A tenant that stores metrics: each tick adds a point to every series, and old points expire."""

import hashlib
import random
import threading
import time
from dataclasses import dataclass

import redis  # type: ignore[import]

from .harness import BenchmarkError

PASSWORD = "benchmark"
VALUE_BYTES = 1024
BATCH = 250
DOUBT_S = 1  # This close to a point's expiry, either answer is right.

Point = tuple[int, int]  # A series and a tick.


@dataclass
class MetricsTenant:
    name: str
    addresses: list[str]
    live_bytes: int
    retention_s: float
    seed: int
    authority: str | None = None  # Its certificate's file, if the hosts use TLS.

    def __post_init__(self) -> None:
        points = self.live_bytes // VALUE_BYTES
        self.ticks_kept = min(points, round(self.retention_s))
        self.series = points // self.ticks_kept
        self.tick_s = self.retention_s / self.ticks_kept
        self.random = random.Random(f"{self.name} {self.seed}")
        self.origin = time.time()
        self.next_tick = 0
        self.checked = 0
        self.longest_delay_s = 0.0
        self.client = self.connect()

    def connect(self) -> redis.Redis:
        address = self.random.choice(self.addresses)
        login = f"{self.name}:{PASSWORD}@{address}"
        url = (f"rediss://{login}?ssl_ca_certs={self.authority}" if self.authority
               else f"redis://{login}")
        return redis.Redis.from_url(url, socket_timeout=10)

    def key(self, point: Point) -> str:
        return "series:{:06}:{:08}".format(point[0], point[1] + self.ticks_kept)

    def value(self, point: Point) -> bytes:
        return hashlib.shake_128(f"{self.name} {self.seed} {point}".encode()).digest(VALUE_BYTES)

    def expiry(self, tick: int) -> float:
        return self.origin + tick * self.tick_s + self.retention_s

    def exchange(self, writes: list[Point], reads: list[Point]) -> None:
        """Repeats the batch until it is answered, which changes nothing."""
        began = time.time()
        while True:
            asked = time.time()
            pipeline = self.client.pipeline(transaction=False)
            for point in writes:
                pipeline.set(self.key(point), self.value(point),
                             pxat=int(self.expiry(point[1]) * 1000))
            for point in reads:
                pipeline.get(self.key(point))
            try:
                answers = pipeline.execute()[len(writes):]
                break
            except redis.RedisError:
                time.sleep(0.1)
                self.client = self.connect()
        self.longest_delay_s = max(self.longest_delay_s, time.time() - began)
        for point, answer in zip(reads, answers):
            expiry = self.expiry(point[1])
            if (time.time() < expiry - DOUBT_S if answer is None
                    else answer != self.value(point) or asked > expiry + DOUBT_S):
                raise BenchmarkError(f"a wrong answer for {self.key(point)} of {self.name}")
        self.checked += len(reads)

    def fill(self) -> None:
        """With the points of one retention, so that it starts at its steady size."""
        for series in range(self.series):
            for first in range(-self.ticks_kept, 0, BATCH):
                self.exchange([(series, tick) for tick in range(first, min(first + BATCH, 0))], [])

    def run(self, stop: threading.Event) -> None:
        """It reads a tenth as much as it writes, and some of that has expired."""
        while not stop.wait(self.origin + self.next_tick * self.tick_s - time.time()):
            tick = self.next_tick
            for first in range(0, self.series, BATCH):
                writes = [(one, tick) for one in range(first, min(first + BATCH, self.series))]
                reads = [(self.random.randrange(self.series),
                          tick - self.random.randint(1, self.ticks_kept * 5 // 4))
                         for _ in range(1 + len(writes) // 10)]
                self.exchange(writes, [one for one in reads if one[1] >= -self.ticks_kept])
            self.next_tick += 1
