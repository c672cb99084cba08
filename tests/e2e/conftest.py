"""Fixtures that start real clusters. The program under test is $NEAP, or else build/neap."""

import contextlib

import pytest

pytest.register_assert_rewrite("harness")

import harness  # noqa: E402


@pytest.fixture
def start_cluster(tmp_path_factory):
    """start_cluster("--interval", "5s") takes the flags of `neap up`, and returns a Cluster."""
    with contextlib.ExitStack() as clusters:
        yield lambda *flags: clusters.enter_context(
            harness.running_cluster(tmp_path_factory.mktemp("cluster"), *flags))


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
