"""A command that is stopped and continued while it prints loses none of its output."""

import fcntl
import os
import subprocess
import sys
import termios

import psutil
from support.waiting import until

PRINTS = """from convoy.cli import main
from convoy.cli.base.output import print_json
main._prepare_process(None)
print_json("x" * 4_000_000)
"""


def test_even_if_python_is_told_not_to_buffer():  # bug 5001
    environment = os.environ | {"PYTHONUNBUFFERED": "1"}
    with psutil.Popen([sys.executable, "-c", PRINTS], stdout=subprocess.PIPE, env=environment) as command:
        until(lambda: any(fcntl.ioctl(command.stdout, termios.FIONREAD, bytes(4))))
        command.suspend()
        until(lambda: command.status() == psutil.STATUS_STOPPED)
        command.resume()
        assert len(command.stdout.read()) == len('""\n') + 4_000_000
