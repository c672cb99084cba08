"""A cluster whose disks and clocks can be made to fail."""

import contextlib
import errno
import mmap
import os
import shutil
import struct
import subprocess
import time
from pathlib import Path

import resp
from cluster import Cluster, Failed, alive, binary, neap, wait_for

SHIM = Path(__file__).with_name("shim.c").read_text()
WRITE, SYNC, READ, RENAME, UNLINK, CREATE, SYNC_FOLDER, OPEN = (1 << bit for bit in range(8))
FAIL, SHORT, DONE_ANYWAY, DROP_NOW, DROP_LATER = range(5)


class Unready(Exception):
    """The case could not be set up, so it shows nothing. That fails the run too."""


def given(condition, what):
    if not condition:
        raise Unready(what)


class Rig(Cluster):
    """A cluster whose nodes run under SHIM."""

    def __init__(self, **flags):
        super().__init__(**{"compression": "none", **flags})
        self.env = {"LD_PRELOAD": self.scratch + "/shim.so", "FAULTS": self.scratch + "/faults"}
        subprocess.run(
            ["gcc", "-O1", "-w", "-shared", "-fPIC", "-xc", "-", "-o", self.env["LD_PRELOAD"]],
            input=SHIM,
            text=True,
            check=True,
        )
        with open(self.env["FAULTS"], "w+b") as f:
            f.truncate(4096)
            self.rules = mmap.mmap(f.fileno(), 4096)

    def up(self, *flags, check=True, timeout=120):
        try:
            return neap(
                "up",
                "--dir",
                self.dir,
                *flags,
                "--detach",
                check=check,
                timeout=timeout,
                env=self.env,
            )
        finally:
            self._refresh()

    def serve(self, name, *flags, role="host", **env):
        """Starts one node, as on a real machine. Flags override its file."""
        with open(f"{self.dir}/logs/{name}.log", "a") as log:
            node = subprocess.Popen(
                [binary(), "serve", role, "--config", f"{self.dir}/config/{name}.toml", *flags],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env={**os.environ, **self.env, **env},
            )
        self.processes()
        if not flags:
            self.node(name)["pid"] = node.pid
        return node

    def start(self, *args):
        """An operator's command, in the background."""
        return subprocess.Popen(
            [binary(), *map(str, args), "--cluster", self.file],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    def break_disk(self, path, calls, how=FAIL, error=errno.EIO, times=10**9, share=1.0):
        """From now on those calls fail, on paths that contain `path`."""
        at = next(at for at in range(0, 4096, 128) if self.rules[at:at + 4] == bytes(4))
        self.rules[at + 4:at + 128] = struct.pack(
            "5i104s", how, error, times, int(share * 1000), 0, path.encode()
        )
        self.rules[at:at + 4] = struct.pack("i", calls)

    def hits(self):
        return sum(
            struct.unpack_from("i", self.rules, at + 20)[0]
            for at in range(0, 4096, 128)
            if self.rules[at:at + 4] != bytes(4)
        )

    def mend_disks(self):
        """Ends all errors, and returns how many calls were failed."""
        hits = self.hits()
        for at in range(0, 4096, 128):
            self.rules[at:at + 4] = bytes(4)
        return hits

    def folder(self, name):
        return self.node(name)["dir"]

    def holders(self, markers):
        """The nodes that have any of the markers."""
        return sorted(
            {
                os.path.relpath(path, self.dir).split("/")[0]
                for paths in self.find(markers).values()
                for path in paths
            }
        )

    def plant(self, db, host=None):
        """Writes a random key and value, and returns both."""
        pair = os.urandom(12).hex().encode(), os.urandom(12).hex().encode()
        self.ask(db, [("SET", *pair)], family=2, host=host)
        return pair

    def delete(self, db, pair, host=None):
        """Returns a time by which it had been deleted."""
        self.ask(db, [("DEL", pair[0])], family=2, host=host)
        return time.time()

    def stored_secret(self, db):
        """Creates a database, and returns a key and value that are in its files, among others."""
        self.create(db)
        self.fill(db, 200, family=2)
        pair = self.plant(db)
        self.flush(db)
        given(len(self.holders(pair)) >= 2, "the key can't be found on disk")
        return pair

    def lose_catalog(self):
        self.kill("etcd-0")
        shutil.rmtree(self.folder("etcd-0"))

    def rebuild(self, *flags):
        """Starts etcd if need be, and returns what `catalog rebuild` said."""
        def attempt():
            done = self.neap("catalog", "rebuild", *flags, check=False)
            words = done.stdout + done.stderr
            return "cannot read the catalog" not in words and words

        if not alive(self.node("etcd-0")["pid"]):
            self.serve("etcd-0", role="etcd")
            time.sleep(3)
        return wait_for(attempt, 30, "etcd answers")

    def flush(self, db):
        self.neap("db", "purge", db, "--wait")

    def attempt(self, db, *command, host=None, **options):
        """The reply, or the error."""
        try:
            with self.connect(db, host, **options) as client:
                return client.call(*command)
        except resp.FAILURES as e:
            return e

    def kept(self, db, data, seconds=20):
        """How many of the keys have their values, or None if the database doesn't answer in that
        time."""
        with contextlib.suppress(Failed):
            return sum(
                got == value
                for got, value in zip(
                    self.ask(db, [("GET", key) for key in data], seconds=seconds), data.values()
                )
            )


def within(seconds, attempt, pause=0.3):
    with contextlib.suppress(Failed):
        return wait_for(attempt, seconds, "", pause)


def said(done):
    return " ".join((done.stdout + done.stderr).split())[:170]
