"""A real cluster for tests: `neap up` on free ports, and ways to use it and to hurt it."""

import contextlib
import os
import random
import re
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import redis

from tools.local_cluster import LocalCluster

ROOT = Path(__file__).resolve().parents[2]
NEAP = str(Path(os.environ.get("NEAP", ROOT / "build" / "neap")).resolve())
PASSWORD = "test-password"

# Below the ports that the kernel hands to outgoing connections.
PORT_BLOCK = 50
PORT_BLOCKS = range(2500, 11000, PORT_BLOCK)
LARGE_PORT_BLOCKS = range(1300, 2300, 200)

CRASH = re.compile(r"Sanitizer|runtime error:|neap: bug at|terminate called")


def neap(*args, check=True, timeout=180, **options):
    """Runs the program. With check=False it may fail, but it must never crash."""
    env = options.pop("env", None) or os.environ
    # A test's own library comes before the one that conftest.py preloads.
    libraries = " ".join(one.get("LD_PRELOAD", "") for one in (env, os.environ))
    done = subprocess.run([NEAP, *map(str, args)], capture_output=True, text=True, timeout=timeout,
                          env={**env, "LD_PRELOAD": libraries},
                          **{"stdin": subprocess.DEVNULL, **options})
    report = f"neap {' '.join(map(str, args))[:200]}: exit {done.returncode}\n{done.stderr}"
    assert done.returncode in ((0,) if check else (0, 1, 2)), report
    assert not CRASH.search(done.stderr), report
    return done


def refusal(*args, **options):
    """Runs the program, which must fail, and returns its message."""
    done = neap(*args, check=False, **options)
    assert done.returncode != 0, done.stdout
    return done.stderr


def split_address(address):
    host, _, port = address.rpartition(":")
    return host, int(port)


@contextlib.contextmanager
def free_ports(blocks=PORT_BLOCKS):
    """Yields the second port of a free block. Holding the first keeps other tests off it."""
    for first in random.sample(blocks, len(blocks)):
        with contextlib.ExitStack() as held:
            try:
                held.enter_context(socket.create_server(("127.0.0.1", first)))
                for port in range(first + 1, first + blocks.step):
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            yield first + 1
            return
    raise RuntimeError("no free ports")


class Cluster(LocalCluster):
    def run(self, *args, **options):
        """Runs an operator's command, such as run("db", "drop", "acme", "--yes")."""
        return neap(*args, env=self.environment, **options)

    def neap(self, *args):
        return self.run(*args).stdout

    def log(self, name):
        return (self.dir / "logs" / f"{name}.log").read_text(errors="replace")

    def terminate(self, *names):
        self.kill(*names, number=signal.SIGTERM)

    def pause(self, *names):
        self.send_signal(signal.SIGSTOP, *names)

    def resume(self, *names):
        self.send_signal(signal.SIGCONT, *names)

    def restart(self, *names):
        """Kills them, and then starts every node that is down."""
        self.kill(*names)
        self.up()

    def create(self, name, *flags):
        """Creates a database, and returns a client of it."""
        self.run("db", "create", name, "--password", PASSWORD, *flags)
        return self.redis(name)

    def redis(self, database, host="host-0", family=0, password=PASSWORD):
        """A stock client, which never resends a command."""
        machine, port = split_address(self.node(host)["client"])
        return redis.Redis(machine, port, db=family, username=database, password=password,
                           socket_timeout=60, ssl=self.tls, ssl_ca_certs=self.authority)

    def check_logs(self):
        """Fails if a node broke an invariant, or a sanitizer found fault with it."""
        for name in self.names():
            log = self.log(name)
            crash = CRASH.search(log)
            assert not crash, f"{name}:\n{log[max(crash.start() - 500, 0):][:6000]}"


@contextlib.contextmanager
def running_cluster(folder, *flags, ports=PORT_BLOCKS):
    """A new cluster, made with these flags of `neap up`."""
    cluster = Cluster(folder)
    with free_ports(ports) as port:
        cluster.up("--port", port, *flags)
        try:
            yield cluster
        finally:
            cluster.down()
            # The logs stay. A run's data would come to gigabytes.
            for node in cluster.nodes():
                shutil.rmtree(node["dir"], ignore_errors=True)
    cluster.check_logs()
