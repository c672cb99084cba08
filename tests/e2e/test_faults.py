"""A short fault run. Without root it has no partitions: a warning, but in CI a failure."""

import os
import subprocess
import sys
import warnings
from pathlib import Path

from harness import NEAP, ROOT


def test_every_promise_holds_while_nodes_fail_under_load(tmp_path, port):
    done = subprocess.run(
        [sys.executable, "-m", "tools.check.faults", "--seeds", "1", "--for", "25", "--gap", "1",
         "--build", Path(NEAP).parent, "--dir", tmp_path, "--port", str(port)],
        cwd=ROOT, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=900)
    assert done.returncode == 0, done.stdout
    if "no partitions" in done.stdout:
        assert not os.environ.get("CI"), "CI must run as root, or the fault run has no partitions"
        warnings.warn("the fault run had no partitions, which need root")
