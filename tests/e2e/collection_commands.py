"""Seeded random commands of every type, with wrong types, bad arguments and edge values."""

import random

INT_MAX = 2**63 - 1
ODD = [INT_MAX, -INT_MAX, -INT_MAX - 1, INT_MAX + 1, "", "x", "01", "1.0", " 1"]
ODD_SCORES = ["inf", "-inf", "+inf", "nan", "1e400", "1e-400", "", " 1", "x", "0x10", "1e30",
              "0.1", "1e-7", str(2**53 + 1)]
JUNK = ["junk", "COUNT", "LIMIT", "WITHSCORES", "NX", "1"]


class Commands:
    """No reply depends on chance or the clock. `width` is how many members a command may name."""

    def __init__(self, seed, members, width):
        self.random = random.Random(seed)
        self.pick = self.random.choice
        self.members = [b"", b"\xff\r\n\0", b"7", b"-3", b"2.5"] + [
            b"%d:" % i + b"m" * self.pick([0, 3, 20, 20, 20, 900]) for i in range(members)]
        self.width = width
        self.kinds = [self.hash, self.set, self.list, self.sorted_set, self.any_type, self.moving,
                      self.bits, self.stream]
        self.clock = 0

    def key(self, kind):
        """Usually one that has the type, and now and then any."""
        if self.random.random() < 0.07:
            kind = self.pick(["hash", "set", "list", "zset", "string", "stream"])
        return f"{kind}:{self.random.randrange(3)}"

    def keys(self, *kinds):
        return [self.key(self.pick(kinds)) for _ in range(self.random.randint(1, 3))]

    def counted(self, keys):
        return [self.usually(len(keys), [0, -1, 9, "x"]), *keys]

    def usually(self, usual, odd):
        return self.pick(odd) if self.random.random() < 0.07 else usual

    def member(self):
        return self.pick(self.members)

    def some(self, *makers):
        count = self.pick([1, 1, 2, 3, self.width])
        return [make() for _ in range(count) for make in makers]

    def number(self):
        spread = self.pick([3, 3, len(self.members)])
        return self.usually(self.random.randint(-spread, spread), ODD)

    def score(self):
        return self.usually(self.random.randint(1, 60) / 4 - 5.125, ODD_SCORES)

    def score_bound(self):
        return self.pick(["", "", "("]) + str(self.pick([self.score(), "-inf", "+inf"]))

    def member_bound(self):
        return self.usually(self.pick([b"[", b"("]) + self.member(), ["-", "+", "-", "+", "", "x"])

    def maybe(self, *options):
        chosen = [each for each in options if self.random.random() < 0.35]
        self.random.shuffle(chosen)
        return [word for each in chosen for word in (each if isinstance(each, list) else [each])]

    def timeout(self):
        return self.usually("0.001", ["-1", "x"])

    def hash(self):
        key, field = self.key("hash"), self.member
        return self.pick([
            [self.pick(["HSET", "HSET", "HMSET"]), key, *self.some(field, field)],
            ["HSETNX", key, field(), field()],
            [self.pick(["HGET", "HEXISTS", "HSTRLEN"]), key, field()],
            [self.pick(["HMGET", "HDEL"]), key, *self.some(field)],
            [self.pick(["HLEN", "HGETALL", "HKEYS", "HVALS"]), key],
            ["HINCRBY", key, field(), self.number()],
            ["HINCRBYFLOAT", key, field(), self.score()],
            ["HRANDFIELD", key, self.usually(10**6, [0, "x"]), *self.maybe("WITHVALUES")],
            ["HSCAN", key, self.usually(0, ["x"]), "COUNT", 10**4, *self.maybe(["MATCH", "*1*"])],
        ])

    def set(self):
        key = self.key("set")
        operation = self.pick(["SUNION", "SINTER", "SDIFF"])
        return self.pick([
            [self.pick(["SADD", "SADD", "SREM", "SMISMEMBER"]), key, *self.some(self.member)],
            ["SADD", key, *self.some(self.member)],
            ["SISMEMBER", key, self.member()],
            [self.pick(["SCARD", "SMEMBERS"]), key],
            ["SMOVE", key, self.key("set"), self.member()],
            [operation, *self.keys("set")],
            [operation + "STORE", key, *self.keys("set")],
            ["SINTERCARD", *self.counted(self.keys("set")), *self.maybe(["LIMIT", self.number()])],
            self.usually(["SRANDMEMBER", key, self.usually(10**6, [0, "x"])],
                         [["SPOP", key, count] for count in (0, -1, "x", 10**6)]),
            ["SSCAN", key, 0, "COUNT", self.usually(10**4, [0, "x"])],
        ])

    def list(self):
        key = self.key("list")

        def side():
            return self.usually(self.pick(["LEFT", "right"]), JUNK)

        several = [*self.counted(self.keys("list")), side(), *self.maybe(["COUNT", self.number()])]
        return self.pick([
            [self.pick(["LPUSH", "RPUSH"]), key, *self.some(self.member)],
            [self.pick(["LPUSH", "RPUSH", "LPUSHX", "RPUSHX"]), key, *self.some(self.member)],
            [self.pick(["LPOP", "RPOP"]), key, *self.maybe(self.number())],
            self.pick([["LLEN", key], ["LINDEX", key, self.number()]]),
            [self.pick(["LSET", "LREM"]), key, self.number(), self.member()],
            [self.usually("LRANGE", ["LTRIM"]), key, self.number(), self.number()],
            ["LINSERT", key, self.usually(self.pick(["BEFORE", "after"]), JUNK), self.member(),
             self.member()],
            ["LPOS", key, self.member(),
             *self.maybe(["RANK", self.usually(self.random.randint(-3, 3), ODD[:2] + ODD[3:])],
                         ["COUNT", self.number()], ["MAXLEN", self.number()])],
            self.pick([["RPOPLPUSH", key, self.key("list")],
                       ["LMOVE", key, self.key("list"), side(), side()],
                       ["LMPOP", *several]]),
            self.waiting(["LLEN", key], [
                [self.pick(["BLPOP", "BRPOP"]), *self.keys("list"), self.timeout()],
                ["BRPOPLPUSH", key, self.key("list"), self.timeout()],
                ["BLMOVE", key, self.key("list"), side(), side(), self.timeout()],
                ["BLMPOP", self.timeout(), *several]]),
        ])

    def waiting(self, instead, commands):
        """Redis takes a while to notice that even the shortest wait is over."""
        return self.pick(commands) if self.random.random() < 0.3 else instead

    def sorted_set(self):
        key = self.key("zset")
        limit = ["LIMIT", self.number(), self.number()]
        ranks = [self.number(), self.number()]
        scores = [self.score_bound(), self.score_bound()]
        names = ["lex", self.member_bound(), self.member_bound()]
        inputs = self.keys("zset", "zset", "set")
        operation = self.pick(["ZUNION", "ZINTER", "ZDIFF"])
        weighing = self.maybe(["WEIGHTS", *(self.usually(self.pick([1, 2, 0.5]), ["x", "inf"])
                                            for _ in inputs)],
                              ["AGGREGATE", self.pick(["SUM", "min", "MAX", "junk"])])
        several = [*self.counted(self.keys("zset")), self.usually(self.pick(["MIN", "max"]), JUNK),
                   *self.maybe(["COUNT", self.number()])]
        stretch = self.pick([[key, *ranks], [key, *scores, "BYSCORE"], [*names, "BYLEX"]])
        return self.pick([
            ["ZADD", key, *self.some(lambda: self.random.randint(1, 99) / 8, self.member)],
            ["ZADD", key, *self.maybe("NX", "xx", "GT", "lt", "CH", "INCR")[:2],
             *self.some(self.score, self.member)],
            self.pick([["ZINCRBY", key, self.score(), self.member()],
                       ["ZADD", "lex", *self.some(lambda: 1, self.member)]]),
            [self.pick(["ZREM", "ZMSCORE"]), key, *self.some(self.member)],
            [self.pick(["ZSCORE", "ZRANK", "ZREVRANK"]), key, self.member()],
            [self.pick(["ZPOPMIN", "ZPOPMAX"]), key, *self.maybe(self.number())],
            ["ZRANGE", *stretch, *self.maybe("REV", "WITHSCORES", limit)],
            self.pick([
                ["ZRANGESTORE", self.key("zset"), *stretch, *self.maybe("REV", limit)],
                ["ZREVRANGE", key, *ranks, *self.maybe("WITHSCORES")],
                [self.pick(["ZRANGEBYSCORE", "ZREVRANGEBYSCORE"]), key, *scores,
                 *self.maybe("WITHSCORES", limit)],
                [self.pick(["ZRANGEBYLEX", "ZREVRANGEBYLEX"]), *names, *self.maybe(limit)]]),
            self.pick([["ZCARD", key], ["ZCOUNT", key, *scores], ["ZLEXCOUNT", *names],
                       ["ZREMRANGEBYRANK", key, *ranks], ["ZREMRANGEBYSCORE", key, *scores],
                       ["ZREMRANGEBYLEX", *names]]),
            self.pick([[operation, *self.counted(inputs), *weighing, *self.maybe("WITHSCORES")],
                       [operation + "STORE", key, *self.counted(inputs), *weighing],
                       ["ZINTERCARD", *self.counted(inputs), *self.maybe(limit[:2])]]),
            self.pick([["ZMPOP", *several], ["ZSCAN", key, 0, "COUNT", 10**4],
                       ["ZRANDMEMBER", key, 10**6, *self.maybe("WITHSCORES")]]),
            self.waiting(["ZCARD", key], [
                [self.pick(["BZPOPMIN", "BZPOPMAX"]), *self.keys("zset"), self.timeout()],
                ["BZMPOP", self.timeout(), *several]]),
        ])

    def any_type(self):
        key = self.key(self.pick(["hash", "set", "list", "zset", "string"]))
        return self.pick([
            [self.pick(["TYPE", "EXISTS", "PERSIST", "PEXPIRETIME", "GET", "STRLEN", "INCR"]), key],
            self.usually(["PEXPIREAT", key, 4 * 10**12], [["DEL", key], ["PEXPIREAT", key, 1]]),
            self.usually(["MGET", key, self.key("string")], [["SET", key, "v", "GET"], ["DBSIZE"]]),
            ["SET", self.key("string"), self.member()],
        ])

    def moving(self):
        kind = self.pick(["hash", "set", "list", "zset", "string", "stream"])
        key, other = self.key(kind), self.key(kind)
        family = self.usually(self.pick([0, 1]), [3, -1, "x", 2**31])
        return self.pick([
            [self.pick(["RENAME", "RENAMENX", "TOUCH"]), key, other],
            ["COPY", key, other, *self.maybe("REPLACE", ["DB", family])],
            self.usually(["SELECT", self.pick([0, 0, 0, 1])], [["MOVE", key, family]]),
            ["SORT", "lex", "BY", "nosort",
             *self.maybe("DESC", ["LIMIT", self.number(), self.number()])],
            ["SORT", self.key(self.pick(["list", "set"])), *self.usually(["ALPHA"], [[]]),
             *self.maybe("DESC", ["GET", "#"], ["GET", "hash:*->7"], ["STORE", self.key("list")])],
            self.usually(["SUBSTR", key, 1, self.number()], [["FLUSHALL", "x"]]),
        ])

    def bits(self):
        key = self.key("string")
        offset = self.usually(self.random.randrange(99), ODD + [-1, 2**32])
        stretch = [self.number(), self.number(), self.pick(["BIT", "byte"])][:self.pick([0, 2, 3])]
        field = [self.usually(self.pick(["u1", "i5", "u16", "i64"]), ["u64", "i0", "x"]),
                 self.pick([offset, "#2"])]
        amount = self.pick([self.random.randint(0, 99), 70_000, 2**62])
        return self.pick([
            ["SETBIT", key, offset, self.usually(self.pick([0, 1]), [2, "x"])],
            ["GETBIT", key, offset],
            ["BITCOUNT", key, *stretch],
            ["BITPOS", key, self.usually(self.pick([0, 1]), [2, "x"]),
             *stretch[:self.pick([1, 3])]],
            ["BITOP", self.pick(["AND", "or", "XOR", "NOT"]), key, *self.keys("string")],
            [self.usually("BITFIELD", ["BITFIELD_RO"]), key, *self.maybe(
                ["GET", *field], ["SET", *field, amount], ["INCRBY", *field, amount],
                ["INCRBY", *field, -amount], ["OVERFLOW", self.pick(["SAT", "fail", "WRAP"])])],
            ["LCS", key, self.key("string"),
             *self.maybe("LEN", "IDX", "WITHMATCHLEN", ["MINMATCHLEN", 2])],
        ])

    def stream(self):
        key = self.key("stream")
        group, consumer = self.pick(["g", "g", "h"]), self.pick(["ann", "bob"])

        def some_id():
            recent = max(self.clock - self.random.randrange(self.pick([3, 30])), 0)
            return self.usually(self.pick([recent, f"{recent}-0", f"{recent}-1"]), ["x", "1-", "-"])

        ids = [self.pick(["-", some_id(), f"({some_id()}"]), self.pick(["+", "+", some_id()])]
        count = ["COUNT", self.number()]
        trimming = self.pick([["MAXLEN", self.usually(self.width, [0, -1, "x"])],
                              ["MINID", "=", some_id()], ["LIMIT", 1]])
        self.clock += self.random.random() < 0.3
        adding = [self.pick([f"{self.clock}-*", self.clock, "0-0"][:self.usually(2, [3])]),
                  self.member(), self.member()]
        return self.pick([
            ["XADD", key, *adding], ["XADD", key, *adding], ["XADD", key, *adding],
            self.usually(["XLEN", key], [["XADD", key, "NOMKSTREAM", *trimming, *adding],
                                         ["XTRIM", key, *trimming], ["XSETID", key, some_id()]]),
            self.pick([["XRANGE", key, *ids], ["XREVRANGE", key, *ids[::-1]]]) + self.maybe(count),
            self.pick([["XDEL", key, some_id()], ["XACK", key, group, some_id(), some_id()]]),
            ["XREAD", *self.maybe(count), "STREAMS", key, self.key("stream"), some_id(),
             self.pick(["$", 0])],
            ["XREADGROUP", "GROUP", group, consumer, *self.maybe(["COUNT", 2], "NOACK"), "STREAMS",
             key, self.pick([">", ">", 0, some_id()])],
            self.usually(["XGROUP", "CREATE", key, group, self.pick(["$", 0]),
                          *self.maybe("MKSTREAM")],
                         [["XGROUP", "DESTROY", key, group], ["XGROUP", "SETID", key, group, 0],
                          ["XGROUP", "CREATECONSUMER", key, group, consumer],
                          ["XGROUP", "DELCONSUMER", key, group, consumer]]),
            self.pick([["XPENDING", key, group], ["XINFO", "GROUPS", key], ["XINFO", "STREAM", key],
                       ["XPENDING", key, group, *ids, self.number(), *self.maybe(consumer)]]),
            self.pick([["XCLAIM", key, group, consumer, self.pick([0, 0, 10**9]), some_id(),
                        *self.maybe("FORCE", "JUSTID", ["RETRYCOUNT", 5])],
                       ["XAUTOCLAIM", key, group, consumer, 0, ids[0],
                        *self.maybe(["COUNT", 2], "JUSTID")]]),
        ])

    def command(self):
        command = self.pick(self.kinds)()
        if self.random.random() < 0.03 and not command[0].startswith(("B", "SPOP", "XG", "XI")):
            return self.pick([command[:1], command + [self.pick(JUNK[:-1])]])
        return command

    def pipeline(self):
        commands = [self.command() for _ in range(self.pick([1, 5, 30]))]
        return [["MULTI"], *commands, ["EXEC"]] if self.random.random() < 0.3 else commands
