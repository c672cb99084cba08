"""Bug 23.172, which the README describes."""

import os
import time

from open_bugs import open_bug
from rig import Rig

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = dict(memory="128MiB", cache="64MiB")


@open_bug("23.172", every_time=False)
def test_a_pool_that_is_too_small_is_so_in_office_hours_too():
    with Rig(workers=2, interval="2d", **SMALL) as c:
        c.create("acme"), c.fill("acme", 3000, 10000), c.flush("acme")
        start = time.gmtime().tm_hour + (3 if CONTROL else -3)
        c.neap("pool", "set", "--office-hours", f"{start % 24:02}:00-{(start + 11) % 24:02}:00",
               "--time-zone", "UTC", "--worker-rate", "1MiB")
        load = c.json("status")["pool"]["load_bytes_per_s"]
        c.neap("pool", "set", "--worker-rate", int(load * 1.4 / 2)), time.sleep(1)
        state = c.json("status")["purge"]["state"]
        c.neap("pool", "set", "--worker-rate", int(load * 2.6 / 2)), time.sleep(1)
        shorter = c.neap("db", "set", "acme", "--interval", "1d", check=False)
        assert state != "kept" and shorter.returncode, f"status: {state}; db set: {shorter.stdout}"
