"""What is only slow. Each is judged by the hosts' CPU time, or by a count, where it can be."""

import os
import time

import resp
from cluster import background, cpu_seconds, parallel
from open_bugs import open_bug
from rig import Rig, given, within


def cpu_for(c, client, commands):
    def used():
        return sum(cpu_seconds(host["pid"]) for host in c.nodes("host"))

    before = used()
    for command in commands:
        client.call(*command)
    return used() - before


@open_bug("12.19", every_time=False)
def test_a_confirmed_read_costs_a_fifth_more_than_one_by_lease():
    def cost(by_lease):
        with Rig(interval="7d") as c:
            for host in c.names("host"):
                c.kill(host)
                c.node(host)["pid"] = c.serve(host, "--reads-by-lease", by_lease).pid
            c.create("acme")
            with c.connect("acme", c.settled("acme")["primary"]) as client:
                return cpu_for(c, client, [("GET", "key")] * 5000)

    assert cost("false") < 1.25 * cost("true")


@open_bug("12.13")
def test_client_list_does_not_ask_a_host_that_has_nothing_of_the_database():
    with Rig(hosts=4) as c:
        c.create("acme")
        view = c.show("acme")
        c.pause(*set(c.names("host")) - set(view["replicas"]))
        assert b"incomplete=1" not in c.ask("acme", [("CLIENT", "LIST")], host=view["primary"])[0]


@open_bug("14.4", every_time=False)
def test_a_hash_that_has_shrunk_is_as_quick_to_list_as_a_small_one():
    with Rig(interval="7d") as c:
        c.create("acme")
        c.ask("acme", [("HSET", "shrunk", field, "v") for field in range(30_000)])
        c.ask("acme", [("HSET", "small", field, "v") for field in range(0, 30_000, 150)])
        c.flush("acme")
        c.ask("acme", [("HDEL", "shrunk", field) for field in range(30_000) if field % 150])
        with c.connect("acme") as client:
            shrunk, small = (cpu_for(c, client, [("HGETALL", key)] * 200)
                             for key in ("shrunk", "small"))
        assert shrunk < 3 * small + 0.05


@open_bug("14.5", every_time=False)
def test_idle_consumers_do_not_make_each_entry_of_a_stream_dearer():
    with Rig(interval="7d") as c:
        c.create("acme")
        c.ask("acme", [("XGROUP", "CREATE", "stream", "group", "$", "MKSTREAM")])
        consumers = [c.connect("acme") for _ in range(800)]
        for name, consumer in enumerate(consumers):
            consumer.send(("XREADGROUP", "GROUP", "group", name, "COUNT", 1, "BLOCK", 0,
                           "STREAMS", "stream", ">"))
        time.sleep(2)
        with c.connect("acme") as client:
            assert cpu_for(c, client, [("XADD", "stream", "*", "field", "v")] * 50) / 50 < 0.005


@open_bug("14.6")
def test_a_script_can_make_many_long_strings_that_look_alike():
    script = """local kept, pad = {}, string.rep('x', 500)
                for i = 100000, 160000 do kept[#kept + 1] = i .. pad end return #kept"""
    with Rig() as c:
        c.create("acme")
        with c.connect("acme") as client:
            client.send(("EVAL", script, 0))
            assert not isinstance(client.read(), resp.Error)


@open_bug("13.7", every_time=False)
def test_two_busy_tenants_do_not_stay_on_one_host():
    with Rig(interval="7d") as c:
        c.create(*"abcdef")
        busy = [db["name"] for db in c.json("db", "list") if db["primary"] == "host-0"]
        given(len(busy) == 2, f"host-0 leads {busy}")

        def write(stop):
            while not stop.is_set():
                for db in busy:
                    c.ask(db, [("INCR", "n")] * 2000)

        with background(write):
            assert within(15, lambda: len({c.show(db)["primary"] for db in busy}) == 2)


@open_bug("16.171", every_time=False)
def test_a_host_ends_the_threads_that_it_no_longer_needs():
    with Rig(interval="7d") as c:
        def threads():
            return len(os.listdir(f"/proc/{c.node('host-0')['pid']}/task"))

        idle, names = threads(), [f"t{number}" for number in range(40)]
        c.create(*names)
        parallel(lambda db: (c.fill(db, 100), c.flush(db)), names, threads=20)
        assert within(10, lambda: threads() <= idle + 4), f"{threads()} threads, from {idle}"
