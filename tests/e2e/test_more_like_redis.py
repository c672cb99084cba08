"""HyperLogLog, places and the commands of later versions get the replies that real servers give."""

import math
import random

import pytest

from resp import Connection, is_error, log_in

protocols = pytest.mark.parametrize("protocol", [2, 3])


@pytest.fixture
def ours(shared_cluster, request):
    name = "".join(filter(str.isalnum, request.node.name))[-40:]
    shared_cluster.create(name)
    return log_in(shared_cluster, name, "host-1")


def compare(ours, address, protocol, commands):
    theirs = Connection(address)
    for connection in (ours, theirs):
        connection("HELLO", protocol)
    for at in range(0, len(commands), 50):
        some = commands[at:at + 50]
        for command, got, wanted in zip(some, ours.pipeline(some), theirs.pipeline(some)):
            assert got == wanted, command
    return theirs


def test_estimates_are_redis_s_own_and_their_strings_pass_both_ways(ours, redis_server):
    chance, commands = random.Random(1), [["SET", "text", "HYLL"], ["SADD", "set", "a"]]
    sizes = {"few": 1, "some": 6, "many": 40, "most": 1500}
    for _ in range(400):
        key = chance.choice(list(sizes))
        elements = [chance.randbytes(chance.randrange(20)) for _ in range(sizes[key])]
        others = chance.sample([*sizes, *sizes, "absent", "text", "set"], chance.randint(1, 3))
        commands += [["PFADD", key, *elements], ["PFADD", key, *elements[:2]], ["PFCOUNT", key],
                     ["PFCOUNT", *others], ["PFMERGE", "union", *others[1:]], ["PFCOUNT", "union"],
                     chance.choice([["DEL", "union"], ["PFADD", "union"], ["PFADD", others[0]]])]
    commands += [["EXPIREAT", "few", 4 * 10**9], ["PFADD", "few", "new"], ["PFMERGE", "few"],
                 ["EXPIRETIME", "few"], ["STRLEN", "most"], ["STRLEN", "few"]]
    theirs = compare(ours, redis_server, 2, commands)
    for key in sizes:
        ours("SET", "copy", theirs("GET", key)[1])
        theirs("SET", "copy", ours("GET", key)[1])
        compare(ours, redis_server, 2,
                [["PFCOUNT", "copy"], ["PFADD", "copy", *range(99)], ["PFCOUNT", "copy"]])


def test_a_damaged_estimate_is_refused(ours):
    ours("PFADD", "sound", *range(50))
    sound = ours("GET", "sound")[1]
    for damaged in (sound[:-1], sound + b"\x80", sound[:16], sound + bytes(100_000)):
        ours("SET", "damaged", damaged)
        for command in ("PFADD damaged a", "PFCOUNT damaged", "PFMERGE sound damaged"):
            assert is_error(ours(*command.split()), "INVALIDOBJ")
    assert ours("GET", "sound")[1] == sound


class Places:
    # A city, the date line, the far north and the whole map.
    REGIONS = [(13.4, 52.5, 0.2), (180, -17, 3), (0, 75, 3), (0, 0, 70)]

    def __init__(self, seed):
        self.random = random.Random(seed)

    def place(self):
        east, north, spread = self.random.choice(self.REGIONS)
        east += self.random.uniform(-2.5 * spread, 2.5 * spread)
        return [math.remainder(east, 360), north + self.random.uniform(-spread, spread)]

    def member(self):
        return f"m{self.random.randrange(600)}"

    def lengths(self, how_many):
        unit, metres = self.random.choice([("m", 1), ("KM", 1000), ("ft", 0.3), ("mi", 1600)])
        return [10 ** self.random.uniform(3, 5.8) / metres for _ in range(how_many)] + [unit]

    def command(self):
        pick, member = self.random.choice, self.member
        key = pick(["places"] * 12 + ["absent", "text"])
        order = pick([["ASC"], ["desc"], ["COUNT", 5], ["DESC", "COUNT", 3]])
        details = self.random.sample(["WITHDIST", "withhash", "WITHCOORD"], pick([0, 0, 1, 3]))
        search = [*pick([["FROMMEMBER", member()], ["FROMLONLAT", *self.place()]]),
                  *pick([["BYRADIUS", *self.lengths(1)], ["BYBOX", *self.lengths(2)]])]
        command = pick([
            ["GEOADD", "places", *pick([[], ["NX"], ["xx", "CH"], ["CH"], ["NX", "XX"]]),
             *(word for _ in range(8) for word in (*self.place(), member()))],
            [pick(["GEOPOS", "GEOHASH"]), key, member(), member()],
            ["GEODIST", key, member(), member(), *pick([[], ["km"], ["MI"], ["yards"]])],
            ["GEOSEARCH", key, *search, *order, *details],
            ["GEOSEARCHSTORE", "found", key, *search, *pick([[], order, ["STOREDIST"]])],
            [pick(["GEORADIUS", "GEORADIUS_RO"]), key, *self.place(), *self.lengths(1), *order,
             *pick([details, ["STORE", "found"]])],
            [pick(["GEORADIUSBYMEMBER", "GEORADIUSBYMEMBER_RO"]), key, member(), *self.lengths(1),
             *order, *details],
        ])
        stored = ["ZCARD", "found"] if "STOREDIST" in command else ["ZRANGE", "found", 0, -1]
        return [command, stored] if "found" in command else [command]


@protocols
def test_places_are_found_as_redis_finds_them(ours, redis_server, protocol):
    places = Places(protocol)
    commands = [["SET", "text", "a"]] + [each for _ in range(2500) for each in places.command()]
    search = "GEOSEARCH places FROMLONLAT 13.4 52.5 "
    commands += [line.split() for line in [
        "GEOADD places 181 0 a", "GEOADD places 0 86 a", "GEOADD places x 0 a",
        "GEOADD places 0 0 a 1", "GEOADD edge 180 85.05112878 a", "GEOPOS edge a",
        search + "BYRADIUS -1 m", search + "BYBOX 1 x m", search + "BYRADIUS 1 m ANY",
        search + "BYRADIUS 1 m COUNT 0", search + "BYRADIUS 1 m BYBOX 1 1 m", search + "ASC DESC",
        "GEOSEARCHSTORE found places FROMLONLAT 0 0 BYRADIUS 1 km WITHHASH",
        "GEOSEARCHSTORE found places FROMLONLAT 0 0 BYRADIUS 99999 km COUNT 7 ANY"]]
    compare(ours, redis_server, protocol, commands)
    assert ours(*(search + "BYRADIUS 50 km").split())[1]


def test_a_search_reaches_over_the_pole_and_up_to_the_edge_of_the_map(ours):
    ours("GEOADD", "places", 179.99999, 85.05112, "corner", -180, 84, "beyond", 0, 60, "far")
    found = ours("GEOSEARCH", "places", "FROMLONLAT", 0, 85, "BYRADIUS", 1300, "km", "ASC")
    assert found == ("*", [("$", b"corner"), ("$", b"beyond")])
    assert len(ours("GEOSEARCH", "places", "FROMLONLAT", 0, 0, "BYBOX", "inf", "inf", "m")[1]) == 3


def test_the_very_edge_of_the_map_is_searched_as_redis_searches_it(ours, redis_server):
    chance, north = random.Random(1), 85.05112878
    pick = chance.choice

    def place(on_edge):
        near = 10 ** chance.uniform(-6, 2)
        edges = pick([(1, 0), (0, 1), (1, 1)]) if on_edge else (0, 0)
        return (180 if edges[0] else pick([180 - near, near - 180, -180, near]),
                north if edges[1] else pick([north - near, near - north, 0, 45]))

    commands = [["GEOADD", key, *place(key == "edge" or i % 2), i]
                for key in ("edge", "mixed") for i in range(60)]
    for _ in range(1500):
        key, lengths = pick(["edge", "mixed"]), [10 ** chance.uniform(0, 7.5) for _ in range(2)]
        area = pick([["BYRADIUS", lengths[0]], ["BYBOX", *lengths]])
        centre = place(key == "mixed" or pick([True, False]))
        commands += [["GEOSEARCHSTORE", "found", key, "FROMLONLAT", *centre, *area, "m"],
                     ["ZRANGE", "found", 0, -1]]
    compare(ours, redis_server, 2, commands)


@protocols
def test_newer_commands_answer_as_valkey_does(ours, valkey_server, protocol):
    chance, commands = random.Random(protocol), []
    pick = chance.choice
    for _ in range(3000):
        key, a, b = pick("xyz"), pick("abc"), pick("abc")
        commands.append(pick([
            ["SET", key, a, "IFEQ", b, *pick([[], [], ["GET"], ["NX"], ["KEEPTTL"], ["IFEQ", a]])],
            ["SET", key, a, *pick([[], ["IFEQ"]])], ["GET", key], ["DELIFEQ", key, a], ["DEL", key],
            ["GETEX", key, "IFEQ", a], ["HSET", key, a, 1, b, 2], ["ZADD", key, pick([1, 2.5]), a],
            ["HGETDEL", key, "FIELDS", pick([2] * 9 + [1, 0, "x"]), a, b],
            ["HSCAN", key, 0, *pick([["NOVALUES"], ["novalues", "MATCH", a]])], ["EXISTS", key],
            [pick(["ZRANK", "ZREVRANK"]), key, a, *pick([["WITHSCORE"], [], [a, b]])],
        ]))
    compare(ours, valkey_server, protocol, commands)
