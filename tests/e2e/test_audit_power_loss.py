"""The audit's power loss undoes just the changes of names that no sync of their folder covered."""

import os
import random
import subprocess
import sys

import pytest

from tools.check.promises import fleet, names

CHANGES = """
import ctypes, os, sys
shim, folder = ctypes.CDLL(sys.argv[1]), os.open(sys.argv[2], os.O_RDONLY)
calls = [lambda: shim.openat(folder, b"new", os.O_CREAT | os.O_WRONLY, 0o600),
         lambda: shim.renameat(folder, b"new", folder, b"a"),
         lambda: shim.renameat2(folder, b"a", folder, b"b", 2),
         lambda: shim.linkat(folder, b"c", folder, b"d", 0),
         lambda: shim.unlinkat(folder, b"c", 0)]
calls.insert(int(sys.argv[3]), lambda: shim.fsync(folder))
assert all(call() >= 0 for call in calls)
"""
STATES = [dict(a="1", b="2", c="3"), dict(a="1", b="2", c="3", new=""), dict(a="", b="2", c="3"),
          dict(a="2", b="", c="3"), dict(a="2", b="", c="3", d="3"), dict(a="2", b="", d="3")]


class LosesAll(random.Random):
    def choice(self, choices):
        return choices[0]


@pytest.mark.parametrize("synced", range(len(STATES)))
def test_a_folder_goes_back_to_its_last_sync(tmp_path, synced):
    def state():
        return {path.name: path.read_text() for path in folder.iterdir()}

    (folder := tmp_path / "folder").mkdir()
    for name, text in STATES[0].items():
        (folder / name).write_text(text)
    fleet.build_shim(shim := str(tmp_path / "shim.so"))
    knobs = fleet.Knobs(str(tmp_path / "knobs"), sync_us=0)
    subprocess.run([sys.executable, "-c", CHANGES, shim, folder, str(synced)],
                   env=os.environ | {"KNOBS": knobs.path, "LD_PRELOAD": shim}, check=True)
    assert state() == STATES[-1]

    assert names.lose(knobs.take_unsynced_names(), LosesAll()) == len(STATES) - 1 - synced
    assert state() == STATES[synced]
