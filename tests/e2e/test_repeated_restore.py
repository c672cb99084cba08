"""Repeating a restore that has finished."""

import pytest


@pytest.mark.xfail(reason="bug 23.140: it says only that the name is taken",
                   raises=pytest.fail.Exception, strict=True)
def test_it_says_that_the_copy_is_whole_though_its_password_has_changed(cluster, tmp_path):
    cluster.create("acme")
    cluster.run("db", "backup", "acme", "--to", tmp_path / "backup")
    restore = ["db", "restore", "copy", "--from", tmp_path / "backup", "--password", "first"]
    cluster.run(*restore)
    cluster.run("db", "set", "copy", "--password", "second")

    repeat = cluster.run(*restore, check=False)
    assert repeat.returncode == 1
    if "whole" not in repeat.stderr:
        pytest.fail(repeat.stderr)
