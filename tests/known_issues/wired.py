"""A cluster whose links can be slowed, and whose clocks can stand still."""

import asyncio
import contextlib
import ctypes
import multiprocessing
import os
import pathlib
import signal
import struct
import subprocess
import time

from cluster import alive, wait_for
from rig import Rig

WIRING = pathlib.Path(__file__).with_name("wiring.c").read_text()


MOST = 6


RATE = multiprocessing.RawValue("d")


def carry(base, delays, apart):
    """A proxy for each pair of hosts. Bytes from host i to host j are delayed by delays[6 i +
    j], and stay in order."""
    ctypes.CDLL(None).prctl(1, signal.SIGKILL)

    async def pipe(reader, writer, way):
        queue = asyncio.Queue(256)

        async def take():
            with contextlib.suppress(OSError):
                while data := (await reader.read(1 << 18)):
                    await queue.put((time.monotonic(), data))
            await queue.put((time.monotonic(), b""))

        taking, free = (asyncio.create_task(take()), 0)
        with contextlib.suppress(OSError):
            while True:
                came, data = await queue.get()
                if RATE.value:
                    came = free = max(came, free) + len(data) / RATE.value
                while (left := (came + delays[way] - time.monotonic())) > 0:
                    await asyncio.sleep(min(left, 0.005))
                if not data:
                    break
                writer.write(data)
                await writer.drain()
        writer.close()
        taking.cancel()

    async def serve():
        for i in range(MOST):
            for j in range(MOST):

                async def join(reader, writer, i=i, j=j):
                    try:
                        far = await asyncio.open_connection(
                            f"127.0.0.{1 + j * apart.value}", base + 3 * j + 2
                        )
                    except OSError:
                        return writer.close()
                    await asyncio.gather(
                        pipe(reader, far[1], MOST * i + j), pipe(far[0], writer, MOST * j + i)
                    )

                await asyncio.start_server(join, "127.0.0.1", base + 100 + MOST * i + j)
        await asyncio.sleep(3600)

    asyncio.run(serve())


class Wired(Rig):
    """A cluster whose hosts reach each other through proxies, and can be paused with their
    clocks standing still."""

    def __init__(self, **flags):
        super().__init__(**{"interval": "7d", "workers": 1, **flags})
        subprocess.run(
            [
                "gcc",
                "-w",
                "-shared",
                "-fPIC",
                "-xc",
                "-",
                "-o",
                (library := (self.scratch + "/wiring.so")),
            ],
            input=WIRING,
            text=True,
            check=True,
        )
        with open((stood := (self.scratch + "/stood")), "wb") as f:
            f.write(bytes(64))
        self.env = {
            "LD_PRELOAD": library,
            "STOOD": stood,
            "BASE": str(self.port),
            "HOSTS": str(self.flags["hosts"]),
        }
        self.delays, self.apart, self.stood = (
            multiprocessing.RawArray("d", MOST * MOST),
            multiprocessing.RawValue("i"),
            [0] * MOST,
        )
        self.proxy = multiprocessing.get_context("fork").Process(
            target=carry, args=(self.port, self.delays, self.apart), daemon=True
        )
        self.proxy.start()

    def close(self):
        super().close()
        self.proxy.kill()

    def spread(self):
        """Gives each host an address of its own, so that they count as so many machines, each
        with its clock."""
        hosts = self.names("host")[1:]
        for host in hosts:
            self._signal(self.node(host)["pid"], signal.SIGTERM)
        wait_for(
            lambda: not any((alive(self.node(host)["pid"]) for host in hosts)), 30, "the hosts stop"
        )
        self.apart.value = 1
        for host in hosts:
            with open(f"{self.dir}/config/{host}.toml", "r+") as f:
                text = f.read().replace('peer = "127.0.0.1', f'peer = "127.0.0.{1 + int(host[5:])}')
                f.seek(0)
                f.write(text)
            self.serve(host)
        time.sleep(3)

    def delay(self, sender, receiver, seconds):
        self.delays[MOST * int(sender[5:]) + int(receiver[5:])] = seconds

    def slow(self, host, seconds):
        """Delays all that goes between it and the other hosts, each way."""
        for other in set(self.names("host")) - {host}:
            self.delay(host, other, seconds)
            self.delay(other, host, seconds)

    @contextlib.contextmanager
    def paused(self, host, clocks_stand_still):
        self.pause(host)
        time.sleep(0.005)
        began, at = (time.monotonic_ns(), int(host[5:]))
        yield
        self.stood[at] += (time.monotonic_ns() - began) * clocks_stand_still
        with open(self.env["STOOD"], "r+b") as f:
            os.pwrite(f.fileno(), struct.pack("q", self.stood[at]), 8 * at)
        self.resume(host)

    def last_words(self, host):
        with open(f"{self.dir}/logs/{host}.log", errors="replace") as f:
            return " ".join(f.readlines()[-1:])
