"""usage: make_sample.py SERVER NAME

Fills a real Redis or Valkey with every encoding that it has, and saves samples/NAME.rdb. Beside it
goes samples/NAME.txt, which is what the server itself says that it holds, as snapshot.h prints it.
"""
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import redis

FAR = 7258118400000  # The year 2200.
NUMBERS = [0, 12, 13, -1, 127, 128, -4096, 4095, 4096, -32768, 32768, -2**23, 2**23, 2**31, -2**63]


def fill(run):
    def attempt(*words):
        try:
            run(*words)
        except redis.ResponseError as error:
            assert "unknown" in str(error).lower(), error

    # 16378 bytes make a listpack's element of 16383, whose size is all ones.
    texts = ["", "007", b"\0\xff\n", "x" * 63, "y" * 64, "z" * 4096, "w" * 16378, "after"]
    for i, value in enumerate(NUMBERS + texts):
        run("SET", f"string:{i}", value)
    run("SET", 1234, "expiring", "PX", 10**6)
    run("PEXPIREAT", 1234, FAR)
    run("RPUSH", "list", *NUMBERS, *texts, *range(200))
    for width, top in ((2, 100), (4, 2**20), (8, 2**40)):
        run("SADD", f"intset:{width}", -top, 0, top)
    for size, count in (("small", 5), ("large", 600)):
        run("SADD", f"set:{size}", *(f"m{i}" for i in range(count)))
        for i in range(count):
            run("HSET", f"hash:{size}", f"f{i}", NUMBERS[i % len(NUMBERS)])
            run("HSET", f"expiring:{size}", f"f{i}", i)
            run("ZADD", f"zset:{size}", ["-inf", "inf", 0.1, -3, 1e300][i % 5], f"m{i}")
        attempt("HPEXPIREAT", f"expiring:{size}", FAR, "FIELDS", 1, "f1")
        attempt("HPEXPIREAT", f"expiring:{size}", FAR + 5, "FIELDS", 1, "f3")
    for i in range(1, 251):
        names = ["a", i, "b", "x"] if i % 7 else ["other", texts[i // 7 % 8]]
        run("XADD", "stream", f"{1000 + i // 3}-{i % 3 * 100}", *names)
    run("XGROUP", "CREATE", "stream", "idle", "$")
    run("XGROUP", "CREATE", "stream", "workers", 0)
    for consumer in ("ann", "bob", "ann"):
        run("XREADGROUP", "GROUP", "workers", consumer, "COUNT", 2, "STREAMS", "stream", ">")
    run("XDEL", "stream", "1001-0", "1050-100")
    run("XADD", "emptied", "MAXLEN", 0, "5-5", "a", 1)
    run("SELECT", 3)
    run("SET", "string:0", "elsewhere")


def show(value):
    if len(value) > 100:
        return f"{len(value)}*{show(value[:1])}{show(value[-1:])}"
    return "".join(chr(byte) if 32 < byte < 127 else f"%{byte:02x}" for byte in value) or "%"


def fields(words):
    return dict(zip(words[::2], words[1::2]))


def stream_lines(run, key):
    info = fields(run("XINFO", "STREAM", key, "FULL", "COUNT", 0))
    for entry, words in info[b"entries"]:
        yield f"entry {show(entry)} {' '.join(map(show, words))}"
    yield (f"summary {show(info[b'last-generated-id'])} "
           f"{show(info.get(b'max-deleted-entry-id', b'0-0'))} "
           f"{info.get(b'entries-added', info[b'length'])}")
    for group in map(fields, info[b"groups"]):
        read = group.get(b"entries-read")
        yield (f"group {show(group[b'name'])} {show(group[b'last-delivered-id'])} "
               f"{-1 if read is None else read}")
        for consumer in map(fields, group[b"consumers"]):
            yield f"consumer {show(consumer[b'name'])} {consumer[b'seen-time']}"
        for entry, consumer, delivered, count in group[b"pending"]:
            yield f"pending {show(entry)} {show(consumer)} {delivered} {count}"


def field_expiry(run, key, name):
    try:
        return max(run("HPEXPIRETIME", key, "FIELDS", 1, name)[0], -1)
    except redis.ResponseError:
        return -1


def item_lines(run, key, kind):
    if kind == "string":
        return [show(run("GET", key))]
    if kind == "list":
        return map(show, run("LRANGE", key, 0, -1))
    if kind == "set":
        return sorted(map(show, run("SMEMBERS", key)))
    if kind == "zset":
        return sorted(f"{show(member)} {float(score):.17g}" for member, score
                      in fields(run("ZRANGE", key, 0, -1, "WITHSCORES")).items())
    if kind == "hash":
        return sorted(f"{show(name)} {show(value)} {field_expiry(run, key, name)}"
                      for name, value in fields(run("HGETALL", key)).items())
    return stream_lines(run, key)


def describe(run):
    for database in (0, 3):
        run("SELECT", database)
        for key in sorted(run("KEYS", "*")):
            kind = run("TYPE", key).decode()
            expiry = FAR if run("PTTL", key) > 0 else -1
            yield f"{database} {show(key)} {kind} {expiry}: {', '.join(item_lines(run, key, kind))}"


def main(server, name):
    sample = Path(__file__).parent / "samples" / name
    with tempfile.TemporaryDirectory() as folder, subprocess.Popen(
            [server, "--port", "0", "--unixsocket", f"{folder}/socket", "--dir", folder],
            stdout=subprocess.DEVNULL) as process:
        try:
            while not Path(folder, "socket").exists() and process.poll() is None:
                time.sleep(0.05)
            client = redis.Redis(unix_socket_path=f"{folder}/socket", single_connection_client=True)
            client.response_callbacks.clear()
            fill(client.execute_command)
            client.execute_command("SAVE")
            shutil.copy(f"{folder}/dump.rdb", f"{sample}.rdb")
            Path(f"{sample}.txt").write_text("\n".join(describe(client.execute_command)) + "\n")
        finally:
            process.kill()


if __name__ == "__main__":
    main(*sys.argv[1:])
