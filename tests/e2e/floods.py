"""Seeded floods of every command that a host lists, and a neighbour that checks its own answers.

Nothing here knows a command by name. COMMAND gives each one's arity and keys, and the rest of its
arguments are found by trying.
"""

import contextlib
import random
import selectors
import socket
import threading
import time
from dataclasses import dataclass

from harness import PASSWORD, split_address
from resp import OK, encode, log_in

KIB = 1024
MIB = 1024 * KIB
MOST_ARGUMENTS = 2**18
MOST_REQUEST_BYTES = 60 * MIB

SMALL_KEYS = 100_000
LARGE_KEYS = 6
NOISE = random.Random(0).randbytes(16 * MIB)

# Each stands for arguments of one kind: a mild one to try the command with, and then the extremes.
WORDS = {
    "value": [b"v", NOISE, NOISE[:MIB], NOISE[:60 * KIB], bytes(16 * MIB)],
    "number": [b"1", b"%d" % (16 * MIB - 1), b"1000000", b"-1", b"0"],
    "last": [b"v", b"\xff", b"\xff" * 64 * KIB],
    "pattern": [b"*", b"*", b"*x", b"?" * 255],
}
MANNERS = ["alone", "pipelined", "in a transaction", "in an open transaction", "unread",
           "unfinished"]


@dataclass
class Command:
    name: bytes
    arity: int
    first_key: int
    last_key: int
    key_step: int
    shapes: list  # Of arguments that it accepts. Each is a list of "key" and the names in WORDS.

    def is_key(self, position):
        last = self.last_key if self.last_key >= 0 else position
        return 0 < self.first_key <= position <= last and (
            position - self.first_key) % self.key_step == 0


def learn_commands(cluster, database, rng):
    """Every command, with the shapes of arguments that it takes, or else with any."""
    commands = []
    for _, row in sorted(log_in(cluster, database)("COMMAND")[1]):
        name, arity, _, first, last, step = (value for _, value in row[:6])
        command = Command(name, arity, first, last, step, [])
        for _ in range(12):
            count = abs(arity) + (rng.randrange(3) if arity < 0 else 0)
            shape = ["key" if command.is_key(at) else rng.choice(list(WORDS))
                     for at in range(1, count)]
            with contextlib.closing(log_in(cluster, database)) as client:
                words = [b"trial" if kind == "key" else WORDS[kind][0] for kind in shape]
                if client(name, *words)[0] != "-":
                    command.shapes.append(shape)
        command.shapes = command.shapes or [shape]
        commands.append(command)
    return commands


def stock(cluster, database):
    """Gives the floods something to find. One that deleted it all would make the rest harmless."""
    with contextlib.closing(log_in(cluster, database)) as client:
        if client("EXISTS", "small:0", f"small:{SMALL_KEYS - 1}") != (":", 2):
            client("MSET", *(word for key in range(SMALL_KEYS) for word in (f"small:{key}", key)))
        for key in range(LARGE_KEYS):
            if client("STRLEN", f"large:{key}") != (":", 15 * MIB):
                client("SET", f"large:{key}", NOISE[:15 * MIB] if key % 2 else bytes(15 * MIB))


def request(command, rng):
    def word(kind, keys):
        return rng.choice(WORDS[kind]) if kind != "key" else {
            "large": b"large:%d" % rng.randrange(LARGE_KEYS),
            "small": b"small:%d" % rng.randrange(SMALL_KEYS),
            "long": b"%d" % rng.randrange(10**6) + NOISE[:63 * KIB],
            "empty": b"",
        }[keys]

    keys = rng.choice(["large", "large", "large", "small", "long", "empty"])
    shape = rng.choice(command.shapes)
    words = [word(kind, keys) for kind in shape]
    if command.arity < 0 and words and rng.random() < 0.5:
        tail = words[-max(command.key_step, 1):]
        room = MOST_REQUEST_BYTES - sum(map(len, words))
        most = min(MOST_ARGUMENTS // len(tail) - 4, room // (sum(map(len, tail)) + 32))
        words += tail * rng.choice([min(3, most), most // 100, most])
    return encode(command.name, *words)


@dataclass
class Flood:
    title: str
    script: bytes  # What each connection sends, over and over if it repeats.
    connections: int
    reads: bool
    repeats: bool
    port: str = "client"  # At any other, nobody logs in.
    until_refused: bool = False  # It goes on until an error has come, for up to a minute more.


def invent(command, rng):
    manner = rng.choice(MANNERS)
    one = request(command, rng)
    many = one * max(1, min(rng.choice([4, 300, 100_000]), rng.choice([MIB, 48 * MIB]) // len(one)))
    script = {
        "alone": one,
        "in a transaction": encode("MULTI") + many + encode("EXEC"),
        "in an open transaction": encode("MULTI") + many,
        "unfinished": one[:-3],
    }.get(manner, many)
    connections = rng.choice([30, 300, 300, 900])
    return Flood(f"{command.name.decode()} of {len(one)} bytes, {manner}, on {connections}",
                 script, connections, reads=manner != "unread",
                 repeats=manner in ("pipelined", "in a transaction", "unread"))


def pour(flood, address, database, seconds):
    """Sends it as fast as it is taken, and returns the start of each kind of reply that came."""
    script = memoryview(flood.script)
    replies = set()
    with selectors.DefaultSelector() as selector, contextlib.ExitStack() as sockets:
        sent = {}
        for _ in range(flood.connections):
            client = sockets.enter_context(socket.create_connection(split_address(address)))
            client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 128 * KIB)
            if flood.port == "client":
                client.sendall(encode("AUTH", database, PASSWORD))
            client.setblocking(False)
            sent[client] = 0
        reading = selectors.EVENT_READ if flood.reads else 0
        for client in sent:
            selector.register(client, selectors.EVENT_WRITE | reading)
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline + (60 if flood.until_refused and not replies else 0):
            for key, events in selector.select(0.05):
                client = key.fileobj
                try:
                    if events & selectors.EVENT_READ:
                        if not (reply := client.recv(MIB)):
                            raise ConnectionError
                        if reply.startswith(b"-"):
                            replies.add(reply[:100].partition(b"\r")[0])
                    if events & selectors.EVENT_WRITE:
                        sent[client] += client.send(script[sent[client]:])
                        if sent[client] == len(script) and flood.repeats:
                            sent[client] = 0
                        elif sent[client] == len(script):
                            selector.modify(client, selectors.EVENT_READ)
                except BlockingIOError:
                    pass
                except ConnectionError:
                    selector.unregister(client)
    return replies


class Neighbour(threading.Thread):
    """Writes and reads back small and large values through every host, until it is left."""

    def __init__(self, cluster, database):
        super().__init__()
        self.clients = [log_in(cluster, database, host) for host in cluster.names("host")]
        self.leaving = threading.Event()
        self.troubles = []
        self.wrong_reads = []
        self.rounds = 0
        self.longest_s = 0

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.leaving.set()
        self.join()

    def run(self):
        while not self.leaving.wait(0.01):
            self.rounds += 1
            value = b"%d" % self.rounds + NOISE[:200 * KIB if self.rounds % 5 == 0 else 10]
            began = time.monotonic()
            try:
                written = self.clients[self.rounds % len(self.clients)]("SET", "k", value)
                read = self.clients[self.rounds // 2 % len(self.clients)]("GET", "k")
            except OSError as error:
                self.troubles.append(repr(error))
                return
            self.longest_s = max(self.longest_s, time.monotonic() - began)
            if (written, read) != (OK, ("$", value)):
                self.troubles.append(repr((written, read))[:300])
                if written == OK and read[0] != "-":
                    self.wrong_reads.append(self.troubles[-1])
