"""A tenant's connection, which never resends, and the short names that stand for long values in the
record."""
import functools
import itertools
import random
import re
import socket
import time
import zlib
from collections.abc import Sequence
from typing import Any

from .record import Event

Command = Sequence[Any]

SUBNET = "198.18.7."  # Set aside for tests. It exists only in the trial's own network namespaces.
HOSTS = [f"host-{i}" for i in range(5)]
WORKERS = [f"worker-{i}" for i in range(2)]
ETCD = [f"etcd-{i}" for i in range(3)]
NODES = HOSTS + WORKERS + ETCD
TWIN = "twin"  # A spare machine, for a copy of a host.
ADDRESS = {node: SUBNET + str(i + 1) for i, node in enumerate([*NODES, TWIN])}
OUTSIDE = SUBNET + "254"  # Where clients and operators run.
CLIENT_PORT = 7400
LONE = "lone"  # A cluster on one machine: the host that clients use, and its database.
ENDPOINT = {node: (address, CLIENT_PORT) for node, address in ADDRESS.items()} | {
    LONE: ("127.0.0.1", 7500)}
LONGEST_VALUE = 6 << 20
# Errors that answer a command on its merits. Any other is a refusal, after which the command must
# never apply.
VERDICTS = (
    "WRONGTYPE",
    "BUSYGROUP",
    "NOGROUP",
    "NOSCRIPT",
    "ERR no such key",
    "ERR index out of range",
    "ERR The ID specified",
    "ERR value is not an integer",
    "ERR hash value is not",
    "ERR on purpose",
)


def password(db: str) -> str:
    """A copy, such as plain.3, has its source's."""
    return f"pw-{db.split('.')[0]}-7c1e9b04"


def hosts_of(db: str) -> list[str]:
    return [LONE] if db == LONE else HOSTS


# In the record, {a7:5000} stands for 5,000 bytes that begin with {a7:5000: and follow from that
# name.
SHORT, LONG = re.compile(r"\{([\w.]+):(\d+)\}"), re.compile(rb"\{([\w.]+):(\d+):")


@functools.cache
def _fillers() -> tuple[bytes, bytes]:
    chance = random.Random(1)
    noise = chance.randbytes(LONGEST_VALUE + 65536).translate(
        bytes(48 + byte % 64 for byte in range(256))
    )
    prose = b"".join(
        b'["metric","cpu.%d","region","west-%d",%d]'
        % (chance.randrange(99), i % 7, chance.randrange(10**6))
        for i in range(30000)
    )
    return noise, prose * (len(noise) // len(prose) + 1)


def _long(name: str, size: int) -> bytes:
    head, mix = f"{{{name}:{size}:".encode(), zlib.crc32(name.encode())
    return head + _fillers()[mix >> 31][mix % 65536:mix % 65536 + size - len(head)]


def spell(word: Any) -> bytes:
    """The bytes to send for a word of a command."""
    if isinstance(word, bytes):
        return word
    found = SHORT.fullmatch(word := str(word))
    return _long(found[1], int(found[2])) if found else str(word).encode()


def length(text: str) -> int:
    return len(text) + sum(int(found[2]) - len(found[0]) for found in SHORT.finditer(text))


def shorten(data: bytes) -> str:
    """Undoes `spell`, wherever every byte is right."""
    parts, at = [], 0
    while found := LONG.search(data, at):
        name, size = found[1].decode(), int(found[2])
        right = data[found.start():found.start() + size] == _long(name, size)
        parts += [
            data[at:found.start()].decode("latin-1"),
            f"{{{name}:{size}}}" if right else f"<garbled {name}>",
        ]
        at = found.start() + max(size, 1)
    text = "".join(parts) + data[at:].decode("latin-1")
    return text if len(text) < 50000 else f"<{len(text)} strange bytes>"


def encode(*commands: Command) -> bytes:
    parts = []
    for command in commands:
        parts.append(b"*%d\r\n" % len(command))
        for word in map(spell, command):
            parts += [b"$%d\r\n" % len(word), word, b"\r\n"]
    return b"".join(parts)


def error(reply: Any) -> str:
    return str(reply["err"]) if isinstance(reply, dict) else ""


def outcome(reply: Any) -> str:
    text = error(reply)
    return (
        "ok"
        if not text or text.startswith(VERDICTS)
        else "unknown" if text.startswith("ERR outcome unknown") else "refused"
    )


class Link:
    """Replies are as in JSON: text, numbers, lists, None, and {"err": text}. A broken connection
    raises OSError."""

    numbers = itertools.count()
    raw = False  # Whether values come as their own bytes.

    def __init__(
        self, host: str, db: str, family: int = 0, timeout: float = 6, secret: str | None = None
    ) -> None:
        self.host, self.family, self.number = host, family, next(Link.numbers)
        self.socket = socket.create_connection(ENDPOINT.get(host, (host, CLIENT_PORT)), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.replies = self.socket.makefile("rb")
        try:
            for command in [("AUTH", db, secret or password(db))] + [("SELECT", family)] * bool(
                family
            ):
                if (reply := self.call(*command)) != "OK":
                    raise PermissionError(error(reply))
        except OSError:
            self.close()
            raise

    def send(self, *commands: Command) -> None:
        self.socket.sendall(encode(*commands))

    def read(self) -> Any:
        line = self.replies.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("closed")
        kind, rest = line[:1], line[1:-2].decode("latin-1")
        if kind in b"+-":
            return rest if kind == b"+" else {"err": rest}
        if kind == b":":
            return int(rest)
        if rest == "-1":
            return None
        if kind == b"*":
            return [self.read() for _ in range(int(rest))]
        if len(data := self.replies.read(int(rest) + 2)) < int(rest) + 2:
            raise ConnectionError("closed")
        return data[:-2] if self.raw else shorten(data[:-2])

    def call(self, *command: Any) -> Any:
        self.send(command)
        return self.read()

    def pipeline(self, commands: Sequence[Command]) -> list[Any]:
        self.send(*commands)
        return [self.read() for _ in commands]

    def scan(self, count: int) -> list[str]:
        """The keys of a whole SCAN, or as far as it gets."""
        keys, cursor = [], ""
        while cursor != "0" and not error(page := self.call("SCAN", cursor or 0, "COUNT", count)):
            cursor = page[0]
            keys += page[1]
        return keys

    def close(self) -> None:
        self.replies.close()
        self.socket.close()

    def __enter__(self) -> "Link":
        return self

    def __exit__(self, *_: Any) -> None:
        self.close()


class Roamer:
    """A client that goes from host to host: after a broken connection, and now and then anyway."""

    def __init__(
        self,
        db: str,
        family: int = 0,
        chance: random.Random = random.SystemRandom(),
        stay: int = 100,
        hosts: Sequence[str] = (),
        timeouts: Sequence[float] = (2, 6, 6),
    ) -> None:
        self.db, self.family, self.chance, self.stay, self.hosts, self.timeouts = (
            db,
            family,
            chance,
            stay,
            hosts or hosts_of(db),
            timeouts,
        )
        self.link: Link | None = None

    def connected(self) -> Link | None:
        """Its link, or None after a short wait."""
        if self.link and self.chance.randrange(self.stay) == 0:
            self.leave()
        try:
            self.link = self.link or Link(
                self.chance.choice(self.hosts),
                self.db,
                self.family,
                self.chance.choice(self.timeouts),
            )
        except OSError:
            time.sleep(0.03)
        return self.link

    def leave(self) -> None:
        if self.link:
            self.link.close()
        self.link = None

    def ask(self, *command: Any) -> Event:
        """What to record of one command. `out` is ok, refused, unknown, or lost if no reply
        came."""
        if not (link := self.connected()):
            return dict(
                host=None,
                t0=time.time(),
                t1=time.time(),
                out="refused",
                reply={"err": "no connection"},
            )
        sent = time.time()
        try:
            out = outcome(reply := link.call(*command))
        except OSError as why:
            out, reply = "lost", {"err": repr(why)}
            self.leave()
        return dict(host=link.host, t0=sent, t1=time.time(), out=out, reply=reply)

    def insist(self, commands: Sequence[Command], seconds: float = 30) -> Any:
        """The replies to commands that are safe to repeat, once none is refused. None if that never
        happens."""
        end = time.time() + seconds
        while time.time() < end:
            try:
                link = self.connected()
                if link and set(map(outcome, replies := link.pipeline(commands))) == {"ok"}:
                    return replies
            except OSError:
                pass
            self.leave()
            time.sleep(0.05)
