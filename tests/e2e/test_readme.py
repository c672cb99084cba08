"""The commands of the README and the tutorial work as they are written, and the manual's links lead
somewhere."""

import re
import subprocess

import pytest

from harness import NEAP, ROOT, Cluster
from tools.local_cluster import is_running

README = (ROOT / "README.md").read_text()


@pytest.mark.parametrize("page, says", [("README.md", "OK"),
                                        ("docs/tutorial.md", "gone from every disk")])
def test_its_shell_session_runs(tmp_path, port, page, says):
    """Only the program's path, the cluster's folder and the ports are changed."""
    text = (ROOT / page).read_text()
    script = "\n".join(re.findall(r"^```sh\n(.*?)^```", text, re.MULTILINE | re.DOTALL))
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
    assert says in done.stdout.splitlines()
    assert not re.search("ERR|NOAUTH|WRONGPASS|TRYAGAIN", done.stdout + done.stderr)
    cluster.check_logs()


def test_its_make_targets_exist():
    targets = set(re.findall(r"(?:^    |`)make ([\w-]+)", README, re.MULTILINE))
    assert {"demo", "test"} <= targets
    subprocess.run(["make", "--dry-run", *targets], cwd=ROOT, check=True, capture_output=True)


def anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def test_every_link_between_pages_leads_somewhere():
    broken = []
    for page in [ROOT / "README.md", *ROOT.glob("docs/**/*.md"), *ROOT.glob("journal/**/*.md")]:
        for path, anchor in re.findall(r"\]\((?!http)([^)#]*)#?([^)]*)\)", page.read_text()):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                broken.append(f"{page.relative_to(ROOT)}: {path}#{anchor}")
    assert broken == []
