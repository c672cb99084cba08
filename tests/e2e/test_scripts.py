"""Scripts give what they give on redis-server, and none can leave its sandbox or its limits."""

import random

import pytest

from resp import OK, Connection, is_error, log_in

LIKE_REDIS = r"""
return {1, 2.9, -3.9, 'x', true, false, {{}}, {ok='fine'}, {err='E bad'}, nil, 7}
return {KEYS, ARGV, #ARGV, 2^63, _VERSION, redis.REDIS_VERSION_NUM > 0}
return {{double=1.5}, {map={a=1}}, {set={b=true}}}
return {redis.call('SET', KEYS[1], 0.1), redis.call('GET', KEYS[1]), redis.call('GET', 'none')}
redis.call('SET', 'kept', 1) return redis.call('LPUSH', 'kept', 1)
return redis.call('GET', 'kept')
return {redis.pcall('INCR', KEYS[1]), redis.pcall('NOSUCH'), redis.pcall('GET'), redis.pcall()}
return {redis.pcall('GET', {}), redis.pcall('MULTI'), redis.pcall('EVAL', '', 0)}
return {pcall(redis.call, 'INCR', KEYS[1])}
redis.setresp(3) redis.call('HSET', 'h', 'a', 1) return {redis.call('HGETALL', 'h'), true}
redis.setresp(3) return {redis.call('ZINCRBY', 'z', 1.5, 'm'), redis.call('GET', 'none') == nil}
return {redis.call('PING'), #redis.call('TIME')}
redis.call('SELECT', 1) redis.call('SET', 'one', 1) return redis.call('DBSIZE')
return redis.call('SCAN', 0, 'MATCH', 'kep*', 'COUNT', 100)
return {redis.error_reply('word'), redis.error_reply('MY own'), redis.status_reply('a\nb')}
return redis.sha1hex('abc')
error('plain')
error({err='MY table'})
return nosuch
global = 1
string.find = nil
return 1 +
local t = {3, 1, 2} table.sort(t) table.insert(t, 1, 0) table.remove(t, 2) return t
local t = {3, 1, 2} table.sort(t, function(a, b) return a > b end) return {unpack(t, 2)}
return {bit.band(12, 10), bit.tohex(-1), bit.lshift(1, 31), ('ab'):rep(3), ('%5.2f'):format(1)}
return cjson.encode({1, 2.5, 1e15, 'a/"\n\1\127é', true, cjson.null, {}, {a={[2]=1}}, {[0]=1}})
return cjson.encode(cjson.decode(' [1e2, -0.5, "\\u00e9\\ud83d\\ude00\\t", {"a": null}, [[]]] '))
return {(pcall(cjson.decode, '[1,')), (pcall(cjson.encode, {[20]=1})), (pcall(cjson.encode, 0/0))}
return cmsgpack.pack(0, 127, 128, 256, 2^16, 2^32, -1, -32, -33, -129, -2^15-1, -2^31-1, 0.5, 0.1)
return cmsgpack.pack(nil, true, ('x'):rep(31), ('x'):rep(32), ('x'):rep(256), {}, {a=1}, {[2]=1})
local t = {} for i = 1, 16 do t[i] = -i^9 end return {cmsgpack.unpack(cmsgpack.pack(t, 'a', 300))}
local t = {} t[1] = t return cmsgpack.pack(t)
return {{cmsgpack.unpack_one('\1\2\3', 1)}, {cmsgpack.unpack_limit('\1\2\3', 5)}}
return struct.pack('>bHi3<I2lfd!4Bic2sx', -1, 258, -2, 258, -3, 0.5, 0.1, 1, 2, 'abc', 'z')
return {struct.size('!8bdh'), struct.unpack('>hBc0sd', struct.pack('>hBc0sd', -2, 2, 'ab', 'c', 4))}
local t = {} for i = 1, 7997 do t[i] = i end return redis.call('RPUSH', 'many', unpack(t))
return {{big_number='18446744073709551616'}, {big_number='1\r\n2'}, {big_number=3}}
return {{verbatim_string={format='md', string='\n'}}, {verbatim_string={format='text', string=''}}}
return {{verbatim_string={format='txt'}}, {verbatim_string='a', 1}, {verbatim_string={string='a'}}}
return {type(rawget(_G, 'cjson')), type(rawget(string, 'rep')), type(next(bit)), rawget(_G, 'no')}
local t = {} for name in pairs(bit) do t[#t + 1] = name end table.sort(t) return t
local t = setmetatable({}, {__view=1}) rawset(t, 1, 'a') for k, v in pairs(t) do return {k, v} end
redis.call('SADD', 's', 'cy', 'al', 'bo', 'di') return redis.call('SORT', 's', 'BY', 'nosort')
return {('a b c'):gsub('%w', {a=1, b=false}), ('abc'):gsub('', '-'), ('ab'):gsub('.', string.upper)}
""".strip().split("\n") + [f"#!lua{options}\nreturn redis.pcall('DEL', 'a')" for options in (
    " flags=no-writes", " flags=no-write", " flags=allow-stale,no-writes\r", "\tflags=no-writes",
    " flags=", " flags=no-writes,", " flags=not-no-writes", " flag=no-writes", " name=no-writes",
    "  flags=no-writes  flags=no-cluster,allow-cross-slot-keys ", " flags=no-writes, allow-oom")]

# It tries each function on a text and a pattern, and keeps only whether one fails.
PATTERNS = """
local text, pattern = ARGV[1], ARGV[2]
local function all() local t = {} for a, b in text:gmatch(pattern) do t[#t + 1] = {a, b} end
  return t end
local function try(...) local t = {pcall(...)} return t[1] and t or 'fails' end
return {try(string.find, text, pattern), try(string.match, text, pattern, -4), try(all),
        try(string.gsub, text, pattern, '<%0%1%%>', 3), try(string.find, text, pattern, 2, true)}
"""
PATTERN_PARTS = ["a", "b", ".", "%a", "%D", "%s", "%.", "[ab]", "[^a]", "[a-c%d]", "[]]", "[a-]",
                 "*", "+", "-", "?", "(", ")", "()", "(a*)", "(.-)", "^", "$", "%1", "%b()",
                 "%f[%w]", "%", "["]

RUNAWAYS = [
    "while true do end",
    "while true do pcall(function() while true do end end) end",
    "xpcall(error, function() while true do end end)",
    "('a'):rep(60):find(('a*'):rep(30) .. 'b')",
    "local s = 'x' while true do pcall(function() s = s .. s end) end",
    "local t = {} while true do t[#t + 1] = {} end",
    "local t = {} for i = 1, 60 do t = {t, t} end cjson.encode(t)",
    "local t = {} for i = 1, 15 do t = {t, t, t, t, t, t} end cmsgpack.pack(t)",
    "table.insert({}, -2^31, 1)",
    "local a, b = ('x'):rep(8e6), ('x'):rep(8e6) .. 'y' while a < b do end",
    "local function f() ('x'):gsub('.', f) end f()",
]


@pytest.fixture
def client(shared_cluster, request):
    name = "".join(c if c.isalnum() else "-" for c in request.node.name)[:100]
    shared_cluster.create(name, "--families", "a,b,c")
    return log_in(shared_cluster, name, "host-1")


@pytest.mark.parametrize("protocol", [2, 3])
def test_replies_match(client, redis_server, protocol):
    theirs = Connection(redis_server)
    sha = "e0e1f9fabfc9d4800c877a703b823ac0578ff8db"
    commands = [["EVAL", script, 1, "key", "an argument"] for script in LIKE_REDIS] + [
        ["EVALSHA", sha, 0], ["SCRIPT", "LOAD", "return 1"], ["EVALSHA_RO", sha.upper(), 0],
        ["SCRIPT", "EXISTS", sha, "x"], ["SCRIPT", "FLUSH"], ["EVALSHA", sha, 0],
        ["EVAL", "return 1", 0], ["EVALSHA", sha, 0], ["EVAL", "", 1], ["EVAL", "", -1],
        ["EVAL_RO", "return redis.call('DEL', 'a')", 0], ["SCRIPT", "KILL"], ["GET", "one"]]
    for connection in (client, theirs):
        connection("HELLO", protocol)
    for command in commands:
        assert client(*command) == theirs(*command), command


def test_patterns_match_as_in_lua(client, redis_server):
    rng = random.Random(1)
    commands = [["EVAL", PATTERNS, 0, "".join(rng.choices("aab1 (.)]", k=rng.randrange(9))),
                 "".join(rng.choices(PATTERN_PARTS, k=rng.randrange(5)))] for _ in range(3000)]
    theirs = Connection(redis_server).pipeline(commands)
    for command, got, wanted in zip(commands, client.pipeline(commands), theirs):
        assert got == wanted, command[3:]


def test_a_script_reaches_nothing_outside(client):
    for name in ("io", "os", "require", "dofile", "loadstring", "load", "debug", "setfenv"):
        assert b"nonexistent global" in client("EVAL", f"return {name}", 0)[1]
    assert is_error(client("EVAL", b"\x1bLuaQ\0", 0), "ERR Error compiling")
    for attempt in ("getmetatable('').__index.len = nil", "setmetatable(_G, {})",
                    "table.insert(math, 1)", "rawset(redis, 'call', 1)",
                    "select(2, pairs(string)).len = nil", "rawget(_G, 'string').len = nil",
                    "return string.dump(type)"):
        assert client("EVAL", attempt, 0)[0] == "-", attempt
    assert client("EVAL", "return {('ab'):len(), #math}", 0) == ("*", [(":", 2), (":", 0)])


def test_a_cursor_from_another_run_is_refused(client):
    client("MSET", *(word for n in range(50) for word in (n, n)))
    _, ((_, cursor), _) = client("EVAL", "return redis.call('SCAN', 0)", 0)
    again = "redis.call('SCAN', 0) return redis.call('SCAN', ARGV[1])"
    assert is_error(client("EVAL", again, 0, cursor), "ERR invalid cursor")
    count = """local at, count = 0, 0 repeat local page = redis.call('SCAN', tostring(at))
               at, count = tonumber(page[1]), count + #page[2] until at == 0 return count"""
    assert client("EVAL", count, 0) == (":", 50)


def test_a_collections_cursor_survives_being_a_number(client):
    client("HSET", "h", *range(6000))
    count = """local at, count = 0, 0 repeat local page = redis.call('HSCAN', 'h', tostring(at))
               at, count = tonumber(page[1]), count + #page[2] / 2 until at == 0 return count"""
    assert client("EVAL", count, 0) == (":", 3000)
    assert is_error(client("HSCAN", "h", "1e+14"), "ERR invalid cursor")


def test_a_script_can_ask_for_info(client):
    script = "return redis.call('INFO', 'replication')"
    assert client("EVAL", script, 0) == client("INFO", "replication")
    assert client("EVAL", "redis.setresp(3) " + script, 0) == client("INFO", "replication")


def test_a_runaway_is_stopped_and_changes_nothing(client):
    for script in RUNAWAYS:
        reply = client("EVAL", f"redis.call('SET', 'k', 1); {script}", 0)
        # On a crowded machine a request's time may be up before the script has had its second.
        assert b"was stopped" in reply[1] or is_error(reply, "TRYAGAIN it took"), (script, reply)
        assert client("EXISTS", "k") == (":", 0)
    assert client("EVAL", "return redis.call('SET', 'k', 1)", 0) == OK
