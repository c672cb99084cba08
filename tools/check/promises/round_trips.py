"""A database with every type, which is as old as the cluster, goes through a split, a rewind, a
file and the archive. Nobody else writes it, so each must give back every key, value and expiry.
verdicts/round_trips.py judges what is seen."""
import pathlib
import random
import subprocess
import time
from typing import Any

from . import live_import, wire
from .chores import Operator
from .drills import Drills
from .fleet import until
from .live_import import FAMILIES, any_write
from .stage import Stage
from .ways_out import flip

DB, PARTITIONS = "veteran", 3
KEPT = ("id", "name", "interval_s", "slice_bytes", "compression", "max_bytes", "max_ops")
REDIS = "127.0.0.7"  # On the trial's own loopback.
ACROSS_SLOTS: list[wire.Command] = [
    ["MSET", "count1", 0, "count2", 0], ["DEL", "wide:hash", "wide:set"],
    ["EVAL", "redis.call('DEL', KEYS[1]) redis.call('DEL', 'wide:set')", 1, "wide:hash"]]
Contents = dict[str, Any]


def contents(db: str, hosts: list[str] = wire.HOSTS) -> Contents:
    def read() -> list[Contents]:
        found: Contents = {}
        try:
            for family in range(FAMILIES):
                with wire.Link(random.choice(hosts), db, family) as link:
                    found |= live_import.contents(link)
        except OSError:
            return []
        return [found]

    if not (found := until(read, 60)):
        raise RuntimeError(f"{db} could not be read for a minute")
    return dict(found[0])


class Veteran:
    def __init__(self, operator: Operator) -> None:
        self.fleet = operator.fleet
        self.expected: Contents = {}

    def create(self, chance: random.Random) -> None:
        self.fleet.must("db", "create", DB, "--families", "a,b", "--password", wire.password(DB),
                        "--slice-size", "64KiB", "--max-bytes", "1GiB")
        self.write(chance)

    def write(self, chance: random.Random) -> None:
        """What it then has is read back, so a write may be repeated."""
        for family in range(FAMILIES):
            writes = [any_write(chance, step) for step in range(500)]
            large = [word for number in range(400) for word in (number, f"{chance.random()}")]
            if not wire.Roamer(DB, family, timeouts=(20,)).insist([
                    *(one for one in writes if "PX" not in one and one[0] != "COPY"),
                    ["HSET", "wide:hash", *large], ["ZADD", "wide:zset", *large],
                    ["RPUSH", "wide:list", *large], ["SADD", "wide:set", *large]], 60):
                raise RuntimeError(f"{DB} could not be written")
        self.expected = contents(DB)


class RoundTrips(Drills):
    def __init__(self, trial: Stage) -> None:
        super().__init__(trial)
        self.veteran = Veteran(trial.operator)

    def _compare(self, case: str, right: Contents, found: Contents) -> None:
        self.pen.observe(case, keys=len(right), differing=sorted(
            key for key in right.keys() | found.keys() if right.get(key) != found.get(key)))

    def _shown(self) -> Any:
        return until(lambda: self.fleet.ask("db", "show", DB), 30)

    def _exists(self, db: str) -> bool:
        return db in [one["name"] for one in self.fleet.must("db", "list")]

    def _rewind(self, to: float) -> Any:
        """None if the time has left the archive, or lies in a gap."""
        words = ("db", "rewind", DB, "--to", f"{to:.6f}", "--yes")
        code, printed, complaint = self.fleet.neap(*words)
        if code != 0 and not any(text in complaint for text in ("Its oldest is of", "a gap at")):
            self.pen.probe("C16", False, f"{words} exits {code}: {complaint}")
        return printed if code == 0 else None

    def split_and_rewind_an_old_database(self, chance: random.Random) -> None:
        first = self.veteran.expected
        self._compare("a database from the start", first, contents(DB))
        time.sleep(1)
        moment = time.time()
        time.sleep(1)
        self.veteran.write(chance)
        second = self.veteran.expected
        self.fleet.must("db", "set", DB, "--partitions", PARTITIONS, "--max-ops", 90000, "--yes")
        self._compare("every type through a split", second, contents(DB))
        replies = [wire.Roamer(DB).ask(*command)["reply"] for command in ACROSS_SLOTS]
        self.pen.observe("keys of two slots", replies=replies, changed=contents(DB) != second)
        before = self._shown()
        if rewound := self._rewind(moment):
            self._compare("a rewind to before a split", first, contents(DB))
            until(lambda: len(self._shown().get("partitions", ())) == PARTITIONS, 20)
            self.pen.observe("settings through a rewind", **{
                when: [*(shown[name] for name in KEPT), len(shown.get("partitions", ()))]
                for when, shown in (("before", before), ("after", self._shown()))})
            if self._rewind(rewound["undo_to"]):
                self._compare("every type through an undo", second, contents(DB))
        self.veteran.expected = contents(DB)

    def go_out_and_in_by_a_file(self, chance: random.Random) -> None:
        file, copy = pathlib.Path(self.fleet.scratch, "veteran.rdb"), DB + ".imported"
        self.fleet.must("db", "export", DB, "--to", file)
        with subprocess.Popen(
                ["redis-server", "--bind", REDIS, "--port", str(wire.CLIENT_PORT), "--save", "",
                 "--dbfilename", file.name, "--user", DB, "on", ">" + wire.password(DB), "~*",
                 "+@all"], cwd=file.parent, stdout=subprocess.DEVNULL) as redis:
            try:
                self._compare("an export in Redis", self.veteran.expected, contents(DB, [REDIS]))
            finally:
                redis.kill()
        self.pen.observe("a purge beside an export and the archive",
                         copies=[str(file), str(self.trial.copies.folder)],
                         printed=str(self.fleet.must("db", "purge", DB, "--wait")))
        words = ("db", "import", copy, "--from", file, "--partitions", chance.choice((2, 5)),
                 "--password", wire.password(copy))
        flip(str(file), at := chance.randrange(9, file.stat().st_size))
        self.pen.observe("a damaged file", code=self.fleet.neap(*words)[0],
                         created=self._exists(copy))
        flip(str(file), at)
        self.fleet.must(*words)
        self._compare("an import to partitions", self.veteran.expected, contents(copy))
        self.trial.operator.drop(chance, copy)

    def restore_a_dropped_database(self, chance: random.Random) -> None:
        """First with all of its files in the archive damaged, and then with them sound."""
        def folders() -> set[pathlib.Path]:
            return {path for path in self.trial.copies.folder.glob("*/*") if path.is_dir()}

        db, copy, others = DB + ".dropped", DB + ".restored", folders()
        self.fleet.must("db", "clone", DB, db)
        until(lambda: any(row["name"] == db and row["newest"] for row in (
            self.fleet.ask("archive", "show") or {}).get("databases", [])), 60, 0.5)
        self.trial.operator.drop(chance, db)
        files = [path for folder in folders() - others for path in folder.glob("file-*")
                 if not path.suffix]
        words = ("db", "restore", copy, "--from-archive", db, "--password", wire.password(copy))
        for path in files:
            flip(str(path), 20)
        code, _, complaint = self.fleet.neap(*words)
        self.pen.observe("damaged objects", damaged=len(files), code=code,
                         named=any(path.name in complaint for path in files),
                         created=self._exists(copy))
        for path in files:
            flip(str(path), 20)
        self.fleet.must(*words)
        self._compare("a dropped database restored", self.veteran.expected, contents(copy))
        self.trial.operator.drop(chance, copy)
