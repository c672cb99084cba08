"""What monitors and stock tools ask of a server is answered, for the tenant alone."""

import contextlib
import os
import shutil
import subprocess

import pytest

from harness import PASSWORD
from resp import OK, encode, is_error, log_in
from tools.local_cluster import wait_until


@pytest.fixture
def tenant(shared_cluster, request):
    name = "".join(filter(str.isalnum, request.node.name))[-40:]
    shared_cluster.create(name, "--max-bytes", "1GiB")
    return name


def url_of(cluster, tenant):
    return f"redis://{tenant}:{PASSWORD}@{cluster.node('host-1')['client']}"


@contextlib.contextmanager
def running(command, **env):
    with subprocess.Popen(command, env=os.environ | env, text=True, stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT) as process:
        try:
            yield process
        finally:
            process.kill()


def info(client, *sections):
    lines = client("INFO", *sections)[1].decode().splitlines()
    return dict(line.split(":", 1) for line in lines if ":" in line)


@pytest.mark.parametrize("flags", [[], ["--partitions", "3"]])
def test_info_has_the_tenant_s_own_figures_on_every_host(shared_cluster, flags):
    name = f"informed-{len(flags)}"
    writer = shared_cluster.create(name, "--max-bytes", "3GiB", *flags)
    for key in range(30):
        writer.set(key, os.urandom(100_000))
    for host in shared_cluster.names("host"):
        client, blocked = log_in(shared_cluster, name, host), log_in(shared_cluster, name, host)
        blocked.socket.sendall(encode("BLPOP", "nothing", 0))
        wait_until(lambda: info(client)["blocked_clients"] == "1")
        wait_until(lambda: 3e6 <= int(info(client).get("used_memory", 0)) < 7e6)
        assert "db0" not in info(client)
        assert client("DBSIZE") == (":", 30)
        before = info(client)
        assert before["db0"] == "keys=30,expires=0,avg_ttl=0"
        assert before["maxmemory_human"] == "3.00G"
        assert int(before["neap_keyspace_age_seconds"]) < 60
        assert before["cluster_enabled"] == ("1" if flags else "0")
        client.pipeline([["PING"]] * 9)
        counted = [int(each["total_commands_processed"]) for each in (before, info(client))]
        assert counted[1] - counted[0] == 10
        blocked.close()
        wait_until(lambda: info(client, "clients")["blocked_clients"] == "0")


def test_the_slow_log_names_a_command_and_its_key_but_no_value(shared_cluster, tenant):
    client = log_in(shared_cluster, tenant)
    adding = ["SADD", "slow", *(f"secret-{n}" for n in range(60_000))]
    wait_until(lambda: client(*adding)[0] == ":" and client("SLOWLOG", "LEN")[1] > 0)
    _, _, (_, micros), (_, words), _, _ = client("SLOWLOG", "GET", 1)[1][0][1]
    assert micros >= 10_000
    assert [word for _, word in words] == [b"sadd", b"slow", b"... (60000 more arguments)"]
    assert client("LATENCY", "LATEST")[1][0][1][2] == (":", micros // 1000)
    shared_cluster.create("not-slow")
    assert log_in(shared_cluster, "not-slow")("SLOWLOG", "GET", -1) == ("*", [])
    assert client.pipeline([["SLOWLOG", "RESET"], ["SLOWLOG", "LEN"]]) == [OK, (":", 0)]


def test_client_kill_closes_only_the_tenant_s_own_connections_on_any_host(shared_cluster, tenant):
    def is_open(connection):
        try:
            return connection("PING")[0] != "-"
        except ConnectionError:
            return False

    def kills(count, *words):
        reply = killer("CLIENT", "KILL", *words)
        return reply == (":", count) or is_error(reply, "ERR not every host has answered")

    shared_cluster.create("not-killed")
    neighbour = log_in(shared_cluster, "not-killed", "host-1")
    killer, near, far, subscriber = (log_in(shared_cluster, tenant, f"host-{n}") for n in "0012")
    subscriber("SUBSCRIBE", "news")
    assert is_error(killer("CLIENT", "KILL", "USER", "not-killed"), "ERR No such user")
    assert is_error(killer("CLIENT", "KILL", "ADDR", "?:0"), "ERR syntax error")
    for words, victim, spared in [(["ID", neighbour("CLIENT", "ID")[1]], None, far),
                                  (["ID", far("CLIENT", "ID")[1]], far, subscriber),
                                  (["TYPE", "pubsub"], subscriber, near),
                                  (["USER", tenant], near, killer)]:
        assert kills(1 if victim else 0, *words)
        wait_until(lambda: not (victim and is_open(victim)))
        assert is_open(spared) and is_open(neighbour)
    wait_until(lambda: killer("CLIENT", "KILL", "SKIPME", "no")[0] == ":")
    assert not is_open(killer)


def test_memory_usage_is_about_what_was_stored(shared_cluster, tenant):
    client = log_in(shared_cluster, tenant)
    for size in (10, 500):
        items = [f"{n:0200}" for n in range(size)]
        client.pipeline([["FLUSHDB"], ["SET", "string", "".join(items)]] + [
            [*words.split(), item] for item in items for words in (
                f"HSET hash {int(item)}", "SADD set", "RPUSH list", "ZADD zset 1", "XADD log * f")])
        for key in ("string", "hash", "set", "list", "zset", "log"):
            assert 200 * size <= client("MEMORY", "USAGE", key)[1] < 300 * size, key
    assert client("MEMORY", "USAGE", "absent", "SAMPLES", 0) == ("$", None)


@pytest.mark.skipif(not shutil.which("valkey-cli"), reason="see packaging/install-servers")
def test_valkey_cli_finds_the_largest_keys(shared_cluster, tenant):
    log_in(shared_cluster, tenant)("RPUSH", "queue", *range(5000))
    for flag in ("--bigkeys", "--memkeys"):
        done = subprocess.run(["valkey-cli", "--no-auth-warning", "-u",
                               url_of(shared_cluster, tenant), flag], capture_output=True)
        assert (done.returncode, done.stderr) == (0, b"")
        assert b"Biggest   list found" in done.stdout


def test_every_command_has_docs_whose_arguments_fit_its_arity(shared_cluster, tenant):
    def fields(reply):
        return {name.decode(): value for (_, name), value in zip(reply[1][::2], reply[1][1::2])}

    def least_words(doc):
        if ("+", b"optional") in doc.get("flags", ("*", []))[1]:
            return 0
        parts = [least_words(fields(each)) for each in doc.get("arguments", ("*", []))[1]]
        kind = doc.get("type", ("$", b"command"))[1]
        return min(parts) if kind == b"oneof" else sum(parts) + (kind != b"block")

    client = log_in(shared_cluster, tenant)
    arities = {each[0][1].decode(): each[1][1] for _, each in client("COMMAND")[1]}
    docs = {name: fields(doc) for name, doc in fields(client("COMMAND", "DOCS")).items()}
    assert docs.keys() ^ arities.keys() == set()
    assert [name for name, doc in docs.items()
            if "subcommands" not in doc and least_words(doc) != abs(arities[name])] == []


@pytest.mark.parametrize("program", ["redis-cli", "valkey-cli"])
@pytest.mark.parametrize("protocol", ["-2", "-3"])
def test_the_command_line_client_takes_its_help_from_the_server(
        shared_cluster, tenant, program, protocol):
    if not shutil.which(program):
        pytest.skip("see packaging/install-servers")
    done = subprocess.run(
        [program, protocol, "--no-auth-warning", "-u", url_of(shared_cluster, tenant)],
        input="help range\nhelp @stream\n", capture_output=True, text=True)
    assert (done.returncode, done.stderr) == (0, "")
    assert "start end [LIMIT count]" in done.stdout
    assert "key group id|$ [MKSTREAM] [ENTRIESREAD count]" in done.stdout


def test_the_prometheus_exporter_scrapes_without_a_warning(shared_cluster, tenant, port):
    def scrape():
        with contextlib.suppress(OSError):
            page = shared_cluster.opener.open(f"http://127.0.0.1:{port}/metrics").read().decode()
            return "redis_memory_used_bytes" in page and page

    log_in(shared_cluster, tenant, "host-1").pipeline(
        [["SET", "a", 1], ["SET", "b", 2, "EX", 9000], ["DBSIZE"]])
    with running(["prometheus-redis-exporter", "-redis.addr", url_of(shared_cluster, tenant),
                  "-web.listen-address", f"127.0.0.1:{port}"]) as exporter:
        lines = wait_until(scrape).splitlines()
        exporter.kill()
        assert [line for line in exporter.stdout if "level=info" not in line] == []
    assert {"redis_up 1", "redis_memory_max_bytes 1.073741824e+09", 'redis_db_keys{db="db0"} 2',
            'redis_db_keys_expiring{db="db0"} 1', 'redis_commands_total{cmd="set"} 2'} <= set(lines)
    figures = dict(line.rsplit(" ", 1) for line in lines)
    assert 8000 < float(figures['redis_db_avg_ttl_seconds{db="db0"}']) < 9001
    assert float(figures['redis_commands_duration_seconds_total{cmd="set"}']) > 0


def test_sidekiq_runs_a_job_without_a_warning(shared_cluster, tenant, tmp_path):
    (tmp_path / "jobs.rb").write_text("""
        class Greeting
          include Sidekiq::Worker
          def perform(name) = Sidekiq.redis { |redis| redis.set("greeted", name) }
        end
        Greeting.perform_async("world")""")
    client = shared_cluster.redis(tenant)
    with running(["sidekiq", "-r", str(tmp_path / "jobs.rb")],
                 REDIS_URL=url_of(shared_cluster, tenant)) as sidekiq:
        wait_until(lambda: client.get("greeted") == b"world")
        sidekiq.kill()
        assert "WARN" not in sidekiq.stdout.read()


def test_sidekiq_s_web_page_shows_the_tenant_s_figures(shared_cluster, tenant):
    script = """
        require "sidekiq/web"
        print Rack::MockRequest.new(Sidekiq::Web).get("/", "rack.session" => {}).body"""

    def show():
        page = subprocess.check_output(["ruby", "-e", script], text=True, env=os.environ | {
            "REDIS_URL": url_of(shared_cluster, tenant), "LC_ALL": "C.UTF-8"})
        return 'id="used_memory_human"' in page and page

    page = wait_until(show)
    assert 'id="uptime_in_days">0<' in page and 'id="connected_clients"' in page
