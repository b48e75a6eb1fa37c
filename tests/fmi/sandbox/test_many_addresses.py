"""However many socket addresses an instance names, each is judged (bug 5103)."""

import subprocess
import sys

import pytest

PROGRAM = """
import os, socket, sys
from convoy.fmi.sandbox.calls import Calls

folder, asked_every = sys.argv[1], int(sys.argv[2])
os.chdir(folder)
calls = Calls(None, (), (), [folder], (), False)
for count in range(1, 5000):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as reply:
        reply.bind(f"reply-{count}")
    os.unlink(f"reply-{count}")
    assert count % asked_every or not calls.undeclared()
with socket.socket(socket.AF_UNIX) as caller:
    caller.connect_ex("unlisted")
print(calls.undeclared(), calls.undeclared(), sep="\\n")
"""


@pytest.mark.parametrize("asked_every", [7, 10_000])
def test_sound_ones_pass_and_an_unlisted_one_after_them_is_named(tmp_path, asked_every):
    said = subprocess.check_output([sys.executable, "-c", PROGRAM, tmp_path, str(asked_every)], text=True)
    first, again = said.splitlines()
    assert first == again and "./unlisted" in first and "cannot be told" not in first
