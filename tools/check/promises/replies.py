"""Drills of replies that the load's histories don't reach. They only record what they see:
verdicts/replies.py judges it."""
import contextlib
import itertools
import random
import threading
import time
from typing import Any

from . import wire
from .drills import Drills
from .fleet import until
from .ways_out import flip
from .wire import HOSTS, NODES
from .witness import Witness, witnessing

PAST_A_LIMIT = (
    "while true do end",
    "local t = {} for i = 1, 200 do t[i] = string.rep('x', 2^20) .. i end",
    "local v = string.rep('x', 2^23) for i = 1, 9 do redis.call('SET', 'big' .. i, v) end")


def link_to(host: str, witness: Witness) -> wire.Link:
    return wire.Link(host, witness.name, timeout=20)


def last_words(link: wire.Link) -> Any:
    """The next reply, or an error if the connection ends first."""
    try:
        return link.read()
    except OSError as why:
        return {"err": repr(why)}


class Replies(Drills):
    def read_a_primarys_damaged_file(self, chance: random.Random) -> None:
        """The hosts restart, so that no cache hides the damage. Each copy has it in another value,
        so that whichever leads has some."""
        with witnessing(self.trial.operator, chance, 3000) as witness:
            flipped = {}
            with self.levers.killed(HOSTS, "every copy of a file damaged"):
                for number, host in enumerate(HOSTS):
                    value = witness.reads["GET", f"first:{500 * number + 100:05}"]
                    for path in witness.files_with(
                            value, *(one + "/files" for one in self.fleet.folders(host))):
                        with open(path, "rb") as file:
                            flip(path, file.read().index(value.encode()))
                        flipped[host] = chr(ord(value[0]) ^ 0x10) + value[1:]
            self.trial.recover("every copy of a file was damaged", time.time())
            host = until(lambda: witness.shown()["primary"], 20)
            damaged = host in flipped and witness.files_with(flipped[host], *self.fleet.disks[host])
            self.pen.observe("reads of a damaged file", struck=bool(damaged), wrong=witness.wrong())

    def read_from_a_host_that_lost_its_disk(self, chance: random.Random) -> None:
        damage = self.trial.damage
        for case, harm in (("reads after a disk was emptied", damage.empty_the_disks),
                           ("reads after a disk went back", damage.roll_back_far)):
            self.trial.settle(verify=True)
            with witnessing(self.trial.operator, chance) as witness:
                damage.prepare(harm, host := witness.shown()["primary"])
                struck = witness.fill("later") and host in witness.shown()["in_sync"]
                harm(host, chance)
                self.trial.recover(harm.__name__, time.time(), host)
                self.pen.observe(case, struck=struck, wrong=witness.wrong())
                if witness.neap("move", "--to", host, "--timeout", "20s")[0] == 0:
                    self.pen.observe(case, struck=struck, wrong=witness.wrong())

    def kill_a_primary_amid_the_largest_write(self, chance: random.Random) -> None:
        with witnessing(self.trial.operator, chance) as witness:
            host, size = witness.shown()["primary"], 16 << 20
            with link_to(host, witness) as link:
                began, first = time.time(), link.call("SET", "k", b"\1" * size)
                took_s = time.time() - began
                link.send(["SET", "k", b"\3" * size])
                time.sleep(chance.uniform(0, took_s))
                with self.levers.killed([host], "power loss", chance):
                    second = last_words(link)
            self.pen.observe("16 MiB cut off", size=size, first=first, second=second,
                             bits=wire.Roamer(witness.name).insist([["BITCOUNT", "k"]]))

    def count_and_scan_beside_a_writer(self, chance: random.Random) -> None:
        """The writer renames a key from end to end of a family, and moves one between two more."""
        stop = threading.Event()

        def shuffle(witness: Witness) -> None:
            with link_to(chance.choice(HOSTS), witness) as link:
                while not stop.is_set():
                    for command in ("RENAME a z", "SELECT 1", "MOVE m 2", "SELECT 0",
                                    "RENAME z a", "SELECT 2", "MOVE m 1", "SELECT 0"):
                        link.call(*command.split())

        with witnessing(self.trial.operator, chance, 3000) as witness:
            witness.neap("set", "--add-family", "b", "--slice-size", "64KiB", "--yes")
            witness.neap("set", "--add-family", "c")
            witness.write([["SET", "a", 1], ["SELECT", 1], ["SET", "m", 1]])
            witness.neap("purge", "--wait")
            with link_to(chance.choice(HOSTS), witness) as link:
                still = set(link.call("KEYS", "*")) - {"a"}
                writer = self.trial.thread(shuffle, witness)
                sizes = [link.call("DBSIZE") for _ in range(100)]
                infos = [link.call("INFO", "keyspace") for _ in range(100)]
                scanned = link.scan(50)
                stop.set()
                writer.join()
            self.pen.observe("counts beside a writer", here=len(still) + 1, elsewhere=1,
                             sizes=sizes, infos=infos)
            self.pen.observe("SCAN beside a writer", still=sorted(still), scanned=scanned)

    def store_the_time(self, chance: random.Random) -> None:
        """While delays on the primary's links begin and end."""
        script = ("local t = redis.call('TIME') redis.call('SET', 'time', t[1] .. ' ' .. t[2]) "
                  "return t")
        stop, writes = threading.Event(), []

        def write(roamer: wire.Roamer) -> None:
            while not stop.wait(0.002):
                writes.append(roamer.ask("EVAL", script, 0))

        with witnessing(self.trial.operator, chance) as witness:
            roamer = wire.Roamer(witness.name, hosts=[host := witness.shown()["primary"]])
            writer = self.trial.thread(write, roamer)
            for seconds in (0.03, 0.15, 0.3):
                with self.levers.delayed(host, seconds, chance):
                    time.sleep(1)
                time.sleep(1)
            stop.set()
            writer.join()
            roamer.leave()
            self.pen.observe("writes that tell the time", writes=writes)

    def give_up_on_a_write_that_is_held_up(self, chance: random.Random) -> None:
        """The client closes, and writes the key again at the primary. The first write waits for
        paused backups, or for a slow link from the host that forwards it."""
        for forwarded in (False, True):
            with witnessing(self.trial.operator, chance) as witness:
                primary = (shown := witness.shown())["primary"]
                host = witness.stranger(chance) if forwarded else primary
                fault = (self.levers.slow_links([(host, primary)], 0.4) if forwarded else
                         self.levers.paused([one for one in shown["in_sync"] if one != primary]))
                with link_to(host, witness) as first, link_to(primary, witness) as second:
                    first.call("SET", "k", "oldest")
                    with fault:
                        first.send(["SET", "k", "old", *["EX", 1000] * (not forwarded)])
                        time.sleep(0.6)
                        first.close()
                        second.send(["SET", "k", "newer"])
                        time.sleep(2)
                    newer = last_words(second)
                time.sleep(2)
                self.pen.observe("a closed client's write held up", forwarded=forwarded,
                                 newer=newer, left=wire.Roamer(witness.name).insist([["GET", "k"]]))
            self.trial.settle(verify=False)

    def take_cursors_elsewhere(self, chance: random.Random) -> None:
        """Each page is asked of another host, and all hosts restart after the first."""
        members, hosts = [f"member-{i:04}" for i in range(600)], itertools.cycle(HOSTS)
        with witnessing(self.trial.operator, chance) as witness:
            def page(command: str, cursor: str) -> Any:
                with link_to(next(hosts), witness) as link:
                    return link.call(command, command, cursor, "COUNT", 40)

            if not witness.write([["HSET", "HSCAN", *(w for m in members for w in (m, 1))],
                                  ["SADD", "SSCAN", *members],
                                  ["ZADD", "ZSCAN", *(w for m in members for w in (1, m))]]):
                return
            with link_to(HOSTS[0], witness) as here, link_to(HOSTS[1], witness) as there:
                cursor, first_page = here.call("SCAN", 0, "COUNT", 10)
                with wire.Link(HOSTS[0], "hot") as other:
                    self.pen.observe("a foreign cursor", reply=other.call("SCAN", cursor))
                self.pen.observe("a cursor of another host", reply=there.call("SCAN", cursor),
                                 following=here.call("KEYS", "*")[len(first_page):][:10])
            walks = {command: [page(command, "0")] for command in ("HSCAN", "SSCAN", "ZSCAN")}
            with self.levers.killed(HOSTS):
                pass
            self.trial.recover("a restart", time.time())
            self.trial.settle(verify=False)
            witness.read()
            for command, pages in walks.items():
                while not wire.error(pages[-1]) and pages[-1][0] != "0" and len(pages) < 1000:
                    pages.append(page(command, pages[-1][0]))
                self.pen.observe("cursors across hosts and restarts", command=command,
                                 members=members, pages=pages)

    def block_for_what_does_not_stay(self, chance: random.Random) -> None:
        with witnessing(self.trial.operator, chance) as witness:
            for host in HOSTS:
                with link_to(host, witness) as waiter, link_to(host, witness) as pusher:
                    waiter.send(["BLPOP", host, 3])
                    time.sleep(0.5)
                    pushed = pusher.pipeline(
                        [["MULTI"], ["RPUSH", host, "job"], ["PEXPIRE", host, 1], ["EXEC"]])[-1]
                    self.pen.observe("a push that expires at once", pushed=pushed,
                                     reply=waiter.read())
            replicas = witness.shown()["replicas"]
            with link_to(witness.stranger(chance), witness) as waiter:
                waiter.send(["BLPOP", "none", 3])
                sent = time.time()
                with self.levers.killed(replicas):
                    self.pen.observe("a wait with no primary", left_s=sent + 3 - time.time(),
                                     reply=last_words(waiter))

    def run_scripts_past_their_limits(self, chance: random.Random) -> None:
        write = "redis.call('SET', 'k', 'new')"
        with witnessing(self.trial.operator, chance) as witness, link_to(
                chance.choice(HOSTS), witness) as link:
            for script in [*(f"{write} pcall(function() {one} end) return 1"
                             for one in PAST_A_LIMIT), f"#!lua flags=unheard-of\n{write}"]:
                reply, left = link.pipeline([["EVAL", script, 0], ["EXISTS", "k", "big1"]])
                self.pen.observe("scripts past a limit", script=script, reply=reply, left=left)

    def ask_about_clients_groups_and_backups(self, chance: random.Random) -> None:
        with witnessing(self.trial.operator, chance) as witness, contextlib.ExitStack() as held:
            links = {host: held.enter_context(link_to(host, witness)) for host in HOSTS}
            for host, link in links.items():
                link.call("CLIENT", "SETNAME", host)
            silent = witness.stranger(chance)
            link = links[chance.choice([host for host in HOSTS if host != silent])]
            read, deleted = chance.randint(1, 20), chance.sample(range(1, 41), 8)
            replies = link.pipeline([
                ["MULTI"], *(["XADD", "s", f"{i}-1", "f", "{v:200}"] for i in range(1, 41)),
                ["XGROUP", "CREATE", "s", "g", 0],
                ["XREADGROUP", "GROUP", "g", "c", "COUNT", read, "STREAMS", "s", ">"],
                ["XDEL", "s", *(f"{i}-1" for i in deleted)], ["EXEC"], ["XINFO", "GROUPS", "s"]])
            self.pen.observe("a group's lag", added=40, read=read, deleted=deleted,
                             reply=replies[-1])
            before, reply = witness.shown()["in_sync"], link.call("WAIT", 9, 100)
            self.pen.observe("WAIT", before=before, reply=reply, after=witness.shown()["in_sync"])
            for paused in (False, True):
                with self.levers.paused([silent] * paused):
                    self.pen.observe("CLIENT LIST", names=HOSTS, reply=link.call("CLIENT", "LIST"))

    def change_family_at_a_host_that_is_cut_off(self, chance: random.Random) -> None:
        """It has heard neither of the third family, nor of the other database."""
        with witnessing(self.trial.operator, chance) as witness, contextlib.ExitStack() as held:
            host = witness.stranger(chance)
            changes: dict[str, list[wire.Command]] = {
                "SELECT": [["SELECT", 2]], "AUTH": [["AUTH", "unheard-of", "x"]],
                "EXEC": [["MULTI"], ["SELECT", 1], ["SET", "k", "v"], ["EXEC"]]}
            witness.neap("set", "--add-family", "b")
            links = {name: held.enter_context(link_to(host, witness)) for name in changes}
            links["EXEC"].pipeline([["SELECT", 1], ["SELECT", 0]])
            with self.levers.cut("two-way cut", [host], NODES):
                witness.neap("set", "--add-family", "c", "--timeout", "10s")
                for name, link in links.items():
                    link.send(*changes[name])
                replies = {name: [last_words(link) for _ in changes[name]][-1]
                           for name, link in links.items()}
            witness.read(hosts=[host])
            for name, link in links.items():
                with contextlib.suppress(OSError):
                    link.call("SET", name, "astray")
                self.pen.observe(f"a refused {name}", reply=replies[name],
                                 astray=wire.Roamer(witness.name).insist([["EXISTS", name]]))

    def reach_a_quota(self, chance: random.Random) -> None:
        with witnessing(self.trial.operator, chance, 3000) as witness:
            witness.write([["DEL", "jobs"], ["RPUSH", "jobs", "1", "2", "3"]])
            self.fleet.must("db", "set", witness.name, "--max-bytes", "64KiB", "--yes")
            with link_to(chance.choice(HOSTS), witness) as link:
                growth, *rest = (link.call(*command.split()) for command in (
                    "SET more {more:20000}", "EXISTS more", "STRLEN first:00000", "DEL first:00001",
                    "LPOP jobs", "LMOVE jobs taken LEFT LEFT", "BLPOP jobs 1"))
            self.pen.observe("commands at a quota", growth=growth, rest=rest)
