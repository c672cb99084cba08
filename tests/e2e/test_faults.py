"""Short fault runs. Without root they have no partitions: a warning, but in CI a failure."""

import os
import subprocess
import sys
import warnings
from pathlib import Path

import pytest

from harness import NEAP, ROOT


def fault_run(folder, port, *options):
    done = subprocess.run(
        [sys.executable, "-m", "tools.check.faults", *options,
         "--build", Path(NEAP).parent, "--dir", folder, "--port", str(port)],
        cwd=ROOT, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=900)
    assert done.returncode == 0, done.stdout
    if "no partitions" in done.stdout:
        assert not os.environ.get("CI"), "CI must run as root, or the fault run has no partitions"
        warnings.warn("the fault run had no partitions, which need root")


@pytest.mark.sanitized_in_ci
def test_every_promise_holds_while_nodes_fail_under_load(tmp_path, port):
    fault_run(tmp_path, port, "--seeds", "1", "--for", "25", "--gap", "1")


@pytest.mark.release_only
def test_they_hold_for_large_slices_that_are_rewritten_by_patch(tmp_path, port):
    # This seed begins with the three faults that aim at patches, and then rolls a disk back.
    fault_run(tmp_path, port, "--large", "--seeds", "8", "--for", "30", "--gap", "1")
