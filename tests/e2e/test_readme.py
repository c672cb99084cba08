"""The README's commands work as they are written."""

import re
import subprocess

from harness import NEAP, ROOT, Cluster
from tools.local_cluster import is_running

README = (ROOT / "README.md").read_text()


def test_its_shell_session_runs(tmp_path, port):
    """Only the program's path, the cluster's folder and the ports are changed."""
    script = "\n".join(re.findall(r"^```sh\n(.*?)^```", README, re.MULTILINE | re.DOTALL))
    cluster = Cluster(tmp_path / "cluster")
    for written, here in ((":7400", f":{port}"), ("neap up", f"neap up --port {port}"),
                          ("/tmp/harbor", str(cluster.dir)), ("build/neap", NEAP)):
        assert written in script
        script = script.replace(written, here)
    try:
        done = subprocess.run(["bash", "-eu", "-o", "pipefail", "-c", script], cwd=ROOT, text=True,
                              stdin=subprocess.DEVNULL, capture_output=True, timeout=300)
        assert done.returncode == 0, done.stderr
        assert not any(is_running(node["pid"]) for node in cluster.nodes())
    finally:
        if cluster.file.exists():
            cluster.down()
    # redis-cli exits with 0 even when the reply is an error.
    assert "OK" in done.stdout.splitlines()
    assert not re.search("ERR|NOAUTH|WRONGPASS|TRYAGAIN", done.stdout + done.stderr)
    cluster.check_logs()


def test_its_make_targets_exist():
    targets = set(re.findall(r"(?:^    |`)make (\w+)", README, re.MULTILINE))
    assert {"demo", "test"} <= targets
    subprocess.run(["make", "--dry-run", *targets], cwd=ROOT, check=True, capture_output=True)
