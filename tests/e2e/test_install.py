"""`cmake --install` and the .deb."""

import os
import subprocess
from pathlib import Path

import pytest

from harness import NEAP

pytestmark = pytest.mark.release_only

BUILD = Path(NEAP).parent


def output(*command, **options):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, **options).stdout


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    folder = tmp_path_factory.mktemp("prefix")
    output("cmake", "--install", BUILD, "--prefix", folder)
    return folder


def test_the_installed_program_runs_a_cluster(prefix, tmp_path, port):
    neap = prefix / "bin/neap"
    output(neap, "up", "--dir", "here", "--port", str(port), "--detach", cwd=tmp_path)
    try:
        output(neap, "db", "create", "acme", "--cluster", "here/cluster.json", cwd=tmp_path)
    finally:
        assert "Stopped 6 nodes" in output(neap, "down", "--dir", "here", cwd=tmp_path)


def test_the_man_page_has_every_command(prefix):
    page = (prefix / "share/man/man1/neap.1").read_text()
    for heading in ("neap up", "neap serve worker", "neap db create"):
        assert f'.SS "{heading}"' in page


@pytest.mark.parametrize("line, completed", [
    ("neap ser", "serve"),
    ("neap serve w", "worker"),
    ("neap up --dir x --det", "--detach"),
])
def test_completion(prefix, line, completed):
    script = f"""source {prefix}/share/bash-completion/completions/neap
                 COMP_WORDS=({line}); COMP_CWORD={line.count(' ')}; _neap; echo ${{COMPREPLY[*]}}"""
    path = f"{prefix}/bin:{os.environ['PATH']}"
    assert output("bash", "-c", script, env={"PATH": path}).split() == [completed]


def test_the_package_has_its_files_and_dependencies(tmp_path):
    output("cpack", "-B", tmp_path, cwd=BUILD)
    [package] = tmp_path.glob("neap_*.deb")
    files = output("dpkg-deb", "--contents", package)
    for path in ("bin/neap", "lib/systemd/system/neap-host@.service", "share/man/man1/neap.1",
                 "share/doc/neap/examples/host.toml", "share/doc/neap/examples/harbor.json",
                 "share/doc/neap/LICENSE",
                 "share/doc/neap/README.md", "share/doc/neap/docs/commands.md"):
        assert f"./usr/{path}" in files
    assert "libssl3" in output("dpkg-deb", "--field", package, "Depends")
