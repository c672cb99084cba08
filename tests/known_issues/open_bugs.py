"""The mark of a test that shows an open bug. Once that is fixed, its test moves to tests/e2e.

CONTROL=1 leaves out the trigger, in the tests that have a control, which then hold.
"""

import multiprocessing
import os
import traceback

import pytest

CONTROL = bool(os.environ.get("CONTROL"))


def open_bug(number, every_time=True):
    """The test must fail at an `assert`, unless the bug needs luck or a quiet machine to show."""
    mark = pytest.mark.xfail(reason=f"bug {number}", strict=every_time,
                             raises=AssertionError if every_time else None)

    def decorate(case):
        def test():
            run_alone(case)

        return mark(test)

    return decorate


def run_alone(case):
    """In a process of its own, since it may change its environment or mounts, or leave threads."""
    def run():
        try:
            case()
            sender.send(None)
        except Exception as error:
            kind = AssertionError if isinstance(error, AssertionError) else RuntimeError
            sender.send(kind(traceback.format_exc()))
        os._exit(0)

    receiver, sender = multiprocessing.Pipe(duplex=False)
    child = multiprocessing.get_context("fork").Process(target=run)
    child.start()
    sender.close()
    failure = receiver.recv()
    child.join()
    if failure:
        raise failure
