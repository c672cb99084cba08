"""Fixtures that start real clusters. The program under test is $NEAP, or else build/neap."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

pytest.register_assert_rewrite("harness")

import harness  # noqa: E402


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """Each worker is first dealt a stretch of the tests, a quarter of its share. Start those
    stretches with the long tests, or one worker would get them all."""
    stretch = max(len(items) // int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1)) // 4, 2)
    long = [item for item in items if item.get_closest_marker("long")]
    items[:] = [item for item in items if item not in long]
    for number, item in enumerate(long):
        items.insert(number * stretch, item)


FOLDERS = pytest.StashKey[list[Path]]()
FAILED = pytest.StashKey[bool]()


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    """Removes a test's folders unless it has failed, or a run would leave 12 GB. This comes after
    all of its teardowns, which may read them."""
    report = (yield).get_result()
    item.stash[FAILED] = item.stash.get(FAILED, False) or report.failed
    if report.when == "teardown" and not item.stash[FAILED]:
        for folder in filter(None, [*item.stash.get(FOLDERS, []), item.funcargs.get("tmp_path")]):
            shutil.rmtree(folder, ignore_errors=True)


@pytest.fixture(scope="session", autouse=True)
def roomy_disk():
    """See roomy_disk.c. Some tests run nodes as another user, who must be able to read it."""
    with tempfile.TemporaryDirectory() as folder, pytest.MonkeyPatch.context() as patch:
        os.chmod(folder, 0o755)
        subprocess.run(["clang-19", "-shared", "-fPIC", "-o", f"{folder}/roomy_disk.so",
                        Path(__file__).with_name("roomy_disk.c")], check=True)
        patch.setenv("LD_PRELOAD", f"{folder}/roomy_disk.so")
        yield


@pytest.fixture
def start_cluster(request, tmp_path_factory):
    """start_cluster("--interval", "5s") takes the flags of `neap up`, and returns a Cluster."""
    folders = request.node.stash.setdefault(FOLDERS, [])

    def start(*flags):
        folders.append(tmp_path_factory.mktemp("cluster"))
        return clusters.enter_context(harness.running_cluster(folders[-1], *flags))

    with contextlib.ExitStack() as clusters:
        yield start


@pytest.fixture
def cluster(start_cluster):
    """Three hosts and two workers, for this test alone."""
    return start_cluster()


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """The same, for a module's tests that harm no node and use database names of their own."""
    with harness.running_cluster(tmp_path_factory.mktemp("cluster")) as started:
        yield started


@pytest.fixture
def port():
    """The first of 49 free ports."""
    with harness.free_ports() as first:
        yield first


def serve_with(program, port, tmp_path):
    command = [program, "--port", str(port), "--bind", "127.0.0.1", "--save", "",
               "--databases", "3", "--proto-max-bulk-len", "16mb", "--enable-debug-command", "yes"]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, text=True) as server:
        try:
            assert any("Ready to accept connections" in line for line in server.stdout)
            yield f"127.0.0.1:{port}"
        finally:
            server.kill()


@pytest.fixture
def redis_server(port, tmp_path):
    """The address of a real Redis, with three databases and Neap's limit on values."""
    yield from serve_with("redis-server", port, tmp_path)


@pytest.fixture
def valkey_server(port, tmp_path):
    if not shutil.which("valkey-server"):
        pytest.skip("Valkey is not installed: see packaging/install-servers")
    yield from serve_with("valkey-server", port, tmp_path)


@pytest.fixture(scope="session")
def node_clients(tmp_path_factory):
    """They need Node.js 20, which `make test` installs if it can, and a way to npm's registry."""
    if not shutil.which("npm") or int(subprocess.check_output(["node", "-v"])[1:3]) < 20:
        pytest.skip("Node.js 20 and npm are not installed")
    folder = tmp_path_factory.mktemp("node")
    shutil.copytree(Path(__file__).parent / "node", folder, dirs_exist_ok=True)
    installed = subprocess.run(["npm", "ci"], cwd=folder, capture_output=True, text=True)
    assert installed.returncode == 0, installed.stderr
    return folder
