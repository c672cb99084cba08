"""What a run did and found, shared by its threads."""

import collections
import threading
import time
import traceback
from collections.abc import Callable


class Broken(Exception):
    """A promise was not kept."""


class Record:
    def __init__(self) -> None:
        self.counts: collections.Counter[str] = collections.Counter()
        self.failures: list[str] = []
        self.stopping = threading.Event()
        self.threads: list[threading.Thread] = []
        self.lock = threading.Lock()

    def say(self, text: str) -> None:
        """By the same clock as the nodes' logs."""
        now = time.time()
        with self.lock:
            print(f"{time.strftime('%H:%M:%S', time.gmtime(now))}.{int(now % 1 * 1000):03} {text}",
                  flush=True)

    def count(self, what: str, more: int = 1) -> None:
        with self.lock:
            self.counts[what] += more

    def attempt(self, step: Callable[[], None]) -> bool:
        """Runs the step. Any exception fails the run."""
        try:
            step()
            return True
        except Exception as error:
            failure = str(error) if isinstance(error, Broken) else traceback.format_exc()
            self.failures.append(failure)
            self.say(f"BROKEN {failure}")
            return False

    def repeat(self, step: Callable[[], None]) -> None:
        """Runs the step again and again in a thread of its own, until it fails or stop()."""
        def loop() -> None:
            while not self.stopping.is_set() and self.attempt(step):
                pass

        self.threads.append(threading.Thread(target=loop, daemon=True))
        self.threads[-1].start()

    def stop(self) -> None:
        """Returns once each thread has finished its step."""
        self.stopping.set()
        for thread in self.threads:
            thread.join()
