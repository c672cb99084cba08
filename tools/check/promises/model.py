"""What Redis answers, for the commands that the trial sends. A state is {(family, key): (type,
body, has a TTL)}, with bodies immutable."""
from operator import itemgetter
from typing import Any

from .record import Event
from .wire import error, length

State = dict[tuple[Any, str], Any]


class Refusal(Exception):
    """An error reply, by its first words."""


class Unordered(list[str]):
    pass


class Pairs(dict[str, str]):
    """A flat list of fields and values, in any order."""


def agrees(right: Any, got: Any) -> bool:
    if isinstance(right, Refusal):
        return error(got).startswith(str(right))
    if callable(right):
        return bool(right(got))
    if not isinstance(right, (list, Pairs)):
        return bool(right == got)
    if not isinstance(got, list):
        return False
    if isinstance(right, Pairs):
        return len(got) == 2 * len(right) and dict(zip(got[::2], got[1::2])) == right
    if isinstance(right, Unordered):
        return sorted(right) == sorted(map(str, got))
    return len(right) == len(got) and all(map(agrees, right, got))


EMPTY: dict[str, Any] = {
    "string": None,
    "hash": frozenset(),
    "set": frozenset(),
    "list": (),
    "zset": frozenset(),
    "stream": None,
}
READS = {
    "GET",
    "MGET",
    "STRLEN",
    "EXISTS",
    "TYPE",
    "TTL",
    "RANGE",
    "KEYS",
    "DBSIZE",
    "SELECT",
    "HGET",
    "HGETALL",
    "HLEN",
    "SISMEMBER",
    "SMEMBERS",
    "SCARD",
    "LRANGE",
    "LLEN",
    "ZSCORE",
    "ZRANGE",
    "ZRANK",
    "ZCARD",
    "XLEN",
    "XRANGE",
    "XPENDING",
}


def apply(state: State, op: Event) -> tuple[State, Any]:
    """The state after an operation, and its right reply. One that is not `plain` is a transaction,
    and replies with a list."""
    redis, watch = Redis(dict(state), op["family"]), ("watch", op["conn"])
    if op["form"] == "watch":
        redis.keys[watch] = (op["family"], op["cmds"][0][1])
        return redis.keys, "OK"
    if op["form"] == "watched":
        unwritten = redis.keys.pop(watch, None)
        if not unwritten or (op["out"] == "ok" and op["reply"] is None):  # It may always abort.
            return redis.keys, None
    replies = [redis.run(*command) for command in op["cmds"]]
    return redis.keys, (
        replies[0]
        if op["form"] == "plain"
        else Refusal("ERR on purpose") if op["form"] == "failing script" else replies
    )


def stream_id(text: str) -> tuple[int, ...]:
    return tuple(map(int, text.split("-")))


class Redis:
    def __init__(self, keys: State, family: int) -> None:
        self.keys, self.family = keys, family

    def run(self, name: str, *words: Any) -> Any:
        try:
            return getattr(self, name)(*words)
        except Refusal as refusal:
            return refusal

    def entry(self, key: str, family: int | None = None) -> Any:
        return self.keys.get((self.family if family is None else family, key))

    def store(self, key: str, entry: Any, family: int | None = None) -> None:
        place = (self.family if family is None else family, key)
        if self.keys.get(place) != entry:
            for watch in [watch for watch, watched in self.keys.items() if watched == place]:
                del self.keys[watch]
        self.keys[place] = entry
        if not entry:
            del self.keys[place]

    def body(self, key: str, kind: str) -> Any:
        if (entry := self.entry(key)) and entry[0] != kind:
            raise Refusal("WRONGTYPE")
        return entry[1] if entry else EMPTY[kind]

    def change(self, key: str, kind: str, body: Any) -> None:
        self.store(key, (kind, body, (self.entry(key) or (0, 0, False))[2]) if body else None)

    def names(self, start: str = "", end: str = "\x7f") -> list[str]:
        return sorted(
            key for family, key in self.keys if family == self.family and start <= key < end
        )

    # Keys

    def SELECT(self, family: int) -> str:
        self.family = family
        return "OK"

    def DEL(self, *keys: str) -> int:
        present = {key for key in keys if self.entry(key)}
        for key in present:
            self.store(key, None)
        return len(present)

    def EXISTS(self, key: str) -> int:
        return int(bool(self.entry(key)))

    def TYPE(self, key: str) -> str:
        return str((self.entry(key) or ["none"])[0])

    def EXPIRE(self, key: str, _: Any) -> int:
        """The trial's TTLs outlast it, so the model knows only whether a key has one."""
        if entry := self.entry(key):
            self.store(key, (*entry[:2], True))
        return int(bool(entry))

    def PERSIST(self, key: str) -> int:
        if had := (entry := self.entry(key)) and entry[2]:
            self.store(key, (*entry[:2], False))
        return int(bool(had))

    def TTL(self, key: str) -> Any:
        entry = self.entry(key)
        return (
            -2 if not entry else (lambda got: isinstance(got, int) and got > 0) if entry[2] else -1
        )

    def RENAME(self, key: str, to: str) -> str:
        if not (entry := self.entry(key)):
            raise Refusal("ERR no such key")
        self.store(key, None)
        self.store(to, entry)
        return "OK"

    def COPY(self, key: str, to: str, _db: Any, family: int, _replace: Any) -> int:
        if entry := self.entry(key):
            self.store(to, entry, family)
        return int(bool(entry))

    def MOVE(self, key: str, family: int) -> int:
        if not (entry := self.entry(key)) or self.entry(key, family):
            return 0
        self.store(key, None)
        self.store(key, entry, family)
        return 1

    def KEYS(self, pattern: str) -> list[str]:
        return self.names(pattern[:-1], pattern[:-1] + "\x7f")

    def DBSIZE(self) -> int:
        return len(self.names())

    def RANGE(self, start: str, end: str) -> Any:
        return [
            word
            for key in self.names(start, end)
            if self.TYPE(key) == "string"
            for word in (key, self.GET(key))
        ]

    def DELRANGE(self, start: str, end: str) -> str:
        self.DEL(*self.names(start, end))
        return "OK"

    def FLUSHDB(self) -> str:
        return self.DELRANGE("", "\x7f")

    # Strings

    def GET(self, key: str) -> Any:
        return self.body(key, "string")

    def MGET(self, *keys: str) -> Any:
        return [self.GET(key) if self.TYPE(key) == "string" else None for key in keys]

    def SET(self, key: str, value: Any, option: Any = None, _seconds: Any = None) -> Any:
        old = self.GET(key) if option == "GET" else "OK"
        if option == ("NX" if self.entry(key) else "XX"):
            return None
        self.store(key, ("string", value, option == "EX"))
        return old

    def MSET(self, *words: Any) -> str:
        for key, value in zip(words[::2], words[1::2]):
            self.SET(key, value)
        return "OK"

    def GETDEL(self, key: str) -> Any:
        return (self.GET(key), self.DEL(key))[0]

    def APPEND(self, key: str, tail: str) -> int:
        self.change(key, "string", (self.GET(key) or "") + tail)
        return self.STRLEN(key)

    def STRLEN(self, key: str) -> int:
        return length(self.GET(key) or "")

    def INCRBY(self, key: str, step: int) -> int:
        self.change(key, "string", str(total := int(self.GET(key) or 0) + step))
        return total

    # Hashes

    def HSET(self, key: str, *words: Any) -> int:
        fields = dict(old := self.body(key, "hash")) | dict(zip(words[::2], words[1::2]))
        self.change(key, "hash", frozenset(fields.items()))
        return len(fields) - len(old)

    def HINCRBY(self, key: str, field: str, step: int) -> int:
        self.HSET(key, field, str(total := int(self.HGET(key, field) or 0) + step))
        return total

    def HDEL(self, key: str, *fields: str, kind: str = "hash") -> int:
        old = self.body(key, kind)
        self.change(key, kind, new := frozenset(pair for pair in old if pair[0] not in fields))
        return len(old) - len(new)

    def HGET(self, key: str, field: str) -> Any:
        return self.HGETALL(key).get(field)

    def HGETALL(self, key: str) -> Any:
        return Pairs(self.body(key, "hash"))

    def HLEN(self, key: str) -> int:
        return len(self.body(key, "hash"))

    # Sets

    def SADD(self, key: str, *members: str) -> int:
        self.change(key, "set", new := (old := self.body(key, "set")) | set(members))
        return len(new) - len(old)

    def SREM(self, key: str, *members: str) -> int:
        self.change(key, "set", new := (old := self.body(key, "set")) - set(members))
        return len(old) - len(new)

    def SMOVE(self, key: str, to: str, member: str) -> int:
        if not self.entry(key):
            return 0
        self.body(key, "set")
        self.body(to, "set")
        if moved := self.SREM(key, member):
            self.SADD(to, member)
        return moved

    def SUNIONSTORE(self, to: str, one: str, other: str) -> int:
        union = self.body(one, "set") | self.body(other, "set")
        self.store(to, ("set", union, False) if union else None)
        return len(union)

    def SISMEMBER(self, key: str, member: str) -> int:
        return int(member in self.body(key, "set"))

    def SMEMBERS(self, key: str) -> Any:
        return Unordered(self.body(key, "set"))

    def SCARD(self, key: str) -> int:
        return len(self.body(key, "set"))

    # Lists

    def RPUSH(self, key: str, *items: Any) -> int:
        self.change(key, "list", self.body(key, "list") + items)
        return self.LLEN(key)

    def LPUSH(self, key: str, *items: Any) -> int:
        self.change(key, "list", items[::-1] + self.body(key, "list"))
        return self.LLEN(key)

    def LPOP(self, key: str) -> Any:
        self.change(key, "list", (items := self.body(key, "list"))[1:])
        return items[0] if items else None

    def RPOP(self, key: str) -> Any:
        self.change(key, "list", (items := self.body(key, "list"))[:-1])
        return items[-1] if items else None

    def BLPOP(self, key: str, _seconds: Any) -> Any:
        return (item := self.LPOP(key)) and [key, item]

    def LMOVE(self, key: str, to: str, _left: Any, _right: Any, _seconds: Any = None) -> Any:
        if not self.body(key, "list"):
            return None
        self.body(to, "list")
        self.RPUSH(to, item := self.LPOP(key))
        return item

    BLMOVE = LMOVE

    def LTRIM(self, key: str, start: int, _last: int) -> str:
        self.change(key, "list", self.body(key, "list")[start:])
        return "OK"

    def LSET(self, key: str, at: int, item: Any) -> str:
        if at >= len(items := self.body(key, "list")):
            raise Refusal("ERR index out of range" if items else "ERR no such key")
        self.change(key, "list", items[:at] + (item,) + items[at + 1:])
        return "OK"

    def LRANGE(self, key: str, _first: int, _last: int) -> Any:
        return list(self.body(key, "list"))

    def LLEN(self, key: str) -> int:
        return len(self.body(key, "list"))

    # Sorted sets

    def ranked(self, key: str) -> Any:
        return sorted(self.body(key, "zset"), key=itemgetter(1, 0))

    def ZADD(self, key: str, *words: Any) -> int:
        scores = dict(old := self.body(key, "zset")) | dict(zip(words[1::2], words[::2]))
        self.change(key, "zset", frozenset(scores.items()))
        return len(scores) - len(old)

    def ZINCRBY(self, key: str, step: int, member: str) -> str:
        self.ZADD(key, total := int(self.ZSCORE(key, member) or 0) + step, member)
        return str(total)

    def ZREM(self, key: str, *members: str) -> int:
        return self.HDEL(key, *members, kind="zset")

    def ZPOPMIN(self, key: str) -> Any:
        if not (least := self.ranked(key)[:1]):
            return []
        self.ZREM(key, least[0][0])
        return [least[0][0], str(least[0][1])]

    def BZPOPMIN(self, key: str, _seconds: Any) -> Any:
        return [key, *popped] if (popped := self.ZPOPMIN(key)) else None

    def ZSCORE(self, key: str, member: str) -> Any:
        return next((str(score) for one, score in self.body(key, "zset") if one == member), None)

    def ZRANK(self, key: str, member: str) -> Any:
        return next((rank for rank, (one, _) in enumerate(self.ranked(key)) if one == member), None)

    def ZRANGE(self, key: str, _first: int, _last: int, _with_scores: Any) -> Any:
        return [word for member, score in self.ranked(key) for word in (member, str(score))]

    def ZCARD(self, key: str) -> int:
        return len(self.body(key, "zset"))

    # Streams. A body is (entries, last id, group), and the one group is (last id delivered, pending
    # ids) or None.

    def stream(self, key: str) -> Any:
        return self.body(key, "stream") or ((), "0-0", None)

    def XADD(self, key: str, new_id: str, _field: Any, value: Any) -> str:
        entries, last, group = self.stream(key)
        if stream_id(new_id) <= stream_id(last):
            raise Refusal("ERR The ID specified")
        self.change(key, "stream", (entries + ((new_id, value),), new_id, group))
        return new_id

    def XTRIM(self, key: str, _maxlen: Any, most: int) -> int:
        entries, last, group = self.stream(key)
        if entries:
            self.change(key, "stream", (entries[-most:], last, group))
        return max(0, len(entries) - most)

    def XDEL(self, key: str, old_id: str) -> int:
        entries, last, group = self.stream(key)
        if gone := len([one for one, _ in entries if one == old_id]):
            self.change(
                key,
                "stream",
                (tuple(entry for entry in entries if entry[0] != old_id), last, group),
            )
        return gone

    def XGROUP(self, _create: Any, key: str, *_: Any) -> str:
        entries, last, group = self.stream(key)
        if group:
            raise Refusal("BUSYGROUP")
        self.change(key, "stream", (entries, last, ("0-0", frozenset())))
        return "OK"

    def XREADGROUP(
        self,
        _group: Any,
        _name: Any,
        _consumer: Any,
        _count: Any,
        count: int,
        _streams: Any,
        key: str,
        _new: Any,
    ) -> Any:
        entries, last, group = self.stream(key)
        if not group:
            raise Refusal("NOGROUP")
        if not (
            given := [entry for entry in entries if stream_id(entry[0]) > stream_id(group[0])][
                :count
            ]
        ):
            return None
        self.change(
            key, "stream", (entries, last, (given[-1][0], group[1] | {one for one, _ in given}))
        )
        return [[key, [[one, ["f", value]] for one, value in given]]]

    def XACK(self, key: str, _name: Any, *ids: str) -> int:
        entries, last, group = self.stream(key)
        if group:
            self.change(key, "stream", (entries, last, (group[0], group[1] - set(ids))))
        return len(group[1] & set(ids)) if group else 0

    def XPENDING(self, key: str, _name: Any) -> Any:
        if not (group := self.stream(key)[2]):
            raise Refusal("NOGROUP")
        ids = sorted(group[1], key=stream_id) or [None]
        return [len(group[1]), ids[0], ids[-1], lambda consumers: True]

    def XRANGE(self, key: str, _first: int, _last: int) -> Any:
        return [[one, ["f", value]] for one, value in self.stream(key)[0]]

    def XLEN(self, key: str) -> int:
        return len(self.stream(key)[0])
