"""A real cluster for tests: `neap up` on free ports, and ways to use it and to hurt it."""

import contextlib
import json
import os
import random
import re
import signal
import socket
import ssl
import subprocess
import time
import urllib.request
from pathlib import Path

import redis

ROOT = Path(__file__).resolve().parents[2]
NEAP = str(Path(os.environ.get("NEAP", ROOT / "build" / "neap")).resolve())
PASSWORD = "test-password"

# Below the ports that the kernel hands to outgoing connections.
PORT_BLOCK = 50
PORT_BLOCKS = range(2500, 11000, PORT_BLOCK)

CRASH = re.compile(r"Sanitizer|runtime error:|neap: bug at|terminate called")


def neap(*args, check=True, timeout=180, **options):
    """Runs the program. With check=False it may fail, but it must never crash."""
    done = subprocess.run([NEAP, *map(str, args)], capture_output=True, text=True, timeout=timeout,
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


def wait_until(condition, timeout=60, every=0.05):
    """Returns the condition's first true value."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"still false after {timeout} s"
        time.sleep(every)
    return value


def is_running(pid):
    """True until every thread has gone, and with them the process's ports and locks."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return False
    return (fields[0], fields[17]) != ("Z", "1")


def split_address(address):
    host, _, port = address.rpartition(":")
    return host, int(port)


@contextlib.contextmanager
def free_ports():
    """Yields the first of 49 free ports. Holding the one before keeps other tests off them."""
    for first in random.sample(PORT_BLOCKS, len(PORT_BLOCKS)):
        with contextlib.ExitStack() as held:
            try:
                held.enter_context(socket.create_server(("127.0.0.1", first)))
                for port in range(first + 1, first + PORT_BLOCK):
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            yield first + 1
            return
    raise RuntimeError("no free ports")


class Cluster:
    def __init__(self, folder):
        self.dir = Path(folder)

    @property
    def file(self):
        return self.dir / "cluster.json"

    def up(self, *flags):
        """Starts whichever nodes aren't running, and returns once they serve."""
        return neap("up", "--dir", self.dir, "--detach", *flags)

    def down(self):
        return neap("down", "--dir", self.dir)

    def run(self, *args, **options):
        """Runs an operator's command, such as run("db", "drop", "acme", "--yes")."""
        return neap(*args, env={**os.environ, "NEAP_CLUSTER": str(self.file)}, **options)

    def json(self, *args):
        return json.loads(self.run(*args, "--json").stdout)

    def nodes(self, role=None):
        nodes = json.loads(self.file.read_text())["nodes"]
        return [node for node in nodes if role in (None, node["role"])]

    def names(self, role=None):
        return [node["name"] for node in self.nodes(role)]

    def node(self, name):
        return next(node for node in self.nodes() if node["name"] == name)

    def log(self, name):
        return (self.dir / "logs" / f"{name}.log").read_text(errors="replace")

    def send_signal(self, number, *names):
        for name in names:
            os.kill(self.node(name)["pid"], number)

    def kill(self, *names, number=signal.SIGKILL):
        """Returns once they are gone."""
        self.send_signal(number, *names)
        wait_until(lambda: not any(is_running(self.node(name)["pid"]) for name in names))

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

    @property
    def tls(self):
        return json.loads(self.file.read_text()).get("client_tls", False)

    @property
    def authority(self):
        return str(self.dir / "credentials" / "ca.pem")

    def create(self, name, *flags):
        """Creates a database, and returns a client of it."""
        self.run("db", "create", name, "--password", PASSWORD, *flags)
        return self.redis(name)

    def redis(self, database, host="host-0", family=0, password=PASSWORD):
        """A stock client, which never resends a command."""
        machine, port = split_address(self.node(host)["client"])
        return redis.Redis(machine, port, db=family, username=database, password=password,
                           socket_timeout=60, ssl=self.tls, ssl_ca_certs=self.authority)

    def get(self, name, path="/metrics"):
        url = f"{'https' if self.tls else 'http'}://{self.node(name)['http']}{path}"
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=self.authority)))
        with opener.open(url, timeout=30) as response:
            return response.read().decode()

    def check_logs(self):
        """Fails if a node broke an invariant, or a sanitizer found fault with it."""
        for name in self.names():
            log = self.log(name)
            crash = CRASH.search(log)
            assert not crash, f"{name}:\n{log[max(crash.start() - 500, 0):][:6000]}"


@contextlib.contextmanager
def running_cluster(folder, *flags):
    """A new cluster, made with these flags of `neap up`."""
    cluster = Cluster(folder)
    with free_ports() as port:
        cluster.up("--port", port, *flags)
        try:
            yield cluster
        finally:
            cluster.down()
    cluster.check_logs()
