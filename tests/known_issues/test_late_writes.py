"""Bug 26.72, which the README describes."""

import os
import time
from pathlib import Path

from cluster import background
from open_bugs import open_bug
from rig import Rig

CONTROL = bool(os.environ.get("CONTROL"))


def spread(c):
    """Gives each host an address of its own, so that they count as several machines."""
    for number, host in enumerate(c.names("host"), 1):
        c.kill(host)
        config = Path(f"{c.dir}/config/{host}.toml")
        config.write_text(
            config.read_text().replace('peer = "127.0.0.1', f'peer = "127.0.0.{number}'))
        c.serve(host)
    time.sleep(3)


@open_bug("26.72", every_time=False)
def test_a_script_does_not_wait_for_late_writes_of_another_key():
    """The far host runs only every 0.25 s. In the control, its clients use the primary."""
    with Rig(hosts=4, interval="7d") as c:
        spread(c)
        c.create("acme")
        view = c.settled("acme")
        primary, (far,) = view["primary"], set(c.names("host")) - set(view["replicas"])
        c.ask("acme", [("SET", "theirs", 1)], host=far)
        writers = [c.connect("acme", primary if CONTROL else far, timeout=60) for _ in range(30)]

        def hold_back(stop):
            while not stop.is_set():
                c.pause(far), time.sleep(0.25), c.resume(far), time.sleep(0.002)

        def write(stop):
            with writers.pop() as client:
                while not stop.is_set():
                    client.pipeline([("SET", "theirs", 1), ("PING",)] * 10)

        def share_spent_in_long_waits(*command):
            waited, end = 0, time.monotonic() + 6
            with c.connect("acme", primary) as client:
                while (began := time.monotonic()) < end:
                    client.call(*command)
                    if (took := time.monotonic() - began) > 0.15:
                        waited += took
            return waited / 6

        with background(hold_back, *[write] * len(writers)):
            time.sleep(2)
            plain = share_spent_in_long_waits("SET", "mine", 1)
            script = share_spent_in_long_waits(
                "EVAL", "return redis.call('SET', KEYS[1], 1)", 1, "mine")
        assert script < plain + 0.2, f"scripts waited {script:.0%} of the time, SETs {plain:.0%}"
