"""`neap demo`, from a copy of the program outside the checkout."""

import os
import re
import shutil
import signal
import subprocess

import pytest

import harness


@pytest.fixture
def start_demo(tmp_path, port):
    """Afterwards, checks that the demo left no file and no process."""
    program = shutil.copy(harness.NEAP, tmp_path)
    scratch = tmp_path / "scratch"
    scratch.mkdir()
    yield lambda *flags: subprocess.Popen(
        [program, "demo", "--port", str(port), *flags], cwd=tmp_path, text=True,
        env=os.environ | {"TMPDIR": str(scratch)}, stdout=subprocess.PIPE)
    assert list(scratch.iterdir()) == []
    assert subprocess.run(["pgrep", "--full", str(scratch)]).returncode == 1


@pytest.mark.release_only
def test_it_keeps_every_write_and_purges_every_deleted_value(start_demo):
    with start_demo("--intervals", "2") as demo:
        output = demo.stdout.read()
    assert demo.returncode == 0
    found, deleted = map(int, re.search(r"finds (\d+) of those (\d+)", output).groups())
    assert found > 0.9 * deleted
    assert len(re.findall(r"\|[ ▁-█]{40}\|", output)) == 2
    assert f" 0 of {deleted} found" in output


def test_it_cleans_up_when_interrupted(start_demo):
    with start_demo() as demo:
        next(line for line in demo.stdout if line.startswith("2."))
        demo.send_signal(signal.SIGINT)
    assert demo.returncode == 1
