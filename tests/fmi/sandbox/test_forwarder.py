"""An instance never takes its forwarder's limit on connections for its server's answer (bug 5843)."""

import signal
import subprocess
import sys

import pytest

PROGRAM = """
import os, socket, sys, threading
from convoy.fmi.sandbox import forwarder

def answer(caller):
    caller.send(b"y")
    return caller.close() if server_closes else caller

server_closes, forwarder._MOST_CONNECTIONS = sys.argv[1] == "closes", 8
OWN = [f"127.{os.getpid() >> 8 & 255}.{os.getpid() & 255}.{last}" for last in (2, 3)]
stand_in = socket.create_server((OWN[0], 0))
port = stand_in.getsockname()[1]
with forwarder.start({(OWN[0], port): [OWN[1]]}) as line:
    socket.send_fds(line, [b"0"], [stand_in.fileno(), (unused := socket.socket(type=2)).fileno()])
server, kept = socket.create_server((OWN[1], port)), []
for _ in range(30):
    kept.append(leaked := socket.create_connection((OWN[0], port)))
    threading.Thread(target=lambda: kept.append(answer(server.accept()[0])), daemon=True).start()
    assert leaked.recv(1) == b"y" and not (server_closes and leaked.recv(1))
"""


@pytest.mark.parametrize(("server", "status"), [("closes", 0), ("stays", -signal.SIGKILL)])
def test_it_may_leak_what_its_server_has_closed_and_is_ended_otherwise(server, status):
    done = subprocess.run([sys.executable, "-c", PROGRAM, server], capture_output=True, text=True)
    assert done.returncode == status, done.stderr
