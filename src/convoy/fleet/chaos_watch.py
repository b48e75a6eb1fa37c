"""Runs one node of a real cluster, and writes down what can be seen only on its machine while it runs."""

import contextlib
import signal
import subprocess
import sys
import time
import tomllib
from pathlib import Path

import psutil

from convoy.checker import machines
from convoy.checker.events import Exit, Watched, append
from convoy.errors import Refused

LOOK_S = 1.0


def watch(config: Path, output: Path) -> int:
    """Returns the node's exit status, as a shell would give it."""
    try:
        settings = tomllib.loads(config.read_text())
        name, role = settings["name"], "host" if "supplier" in settings else "broker"
    except (OSError, ValueError, KeyError) as error:
        raise Refused(f"{config} is neither a broker.toml nor a host.toml: {error}") from None
    try:
        append(output, Watched(node=name, at_s=time.time()))
    except OSError as error:
        raise Refused(f"{output}: cannot be written: {error.strerror}") from None
    with subprocess.Popen([sys.executable, "-m", "convoy", role, "--config", config]) as node:
        for number in signal.SIGTERM, signal.SIGINT:
            signal.signal(number, lambda number, _: node.send_signal(number))
        while node.poll() is None:
            with contextlib.suppress(psutil.NoSuchProcess, subprocess.TimeoutExpired):
                if role == "host":
                    append(output, machines.listening(lambda: family(node.pid)))
                node.wait(LOOK_S)
    append(output, Exit(node=name, at_s=time.time(), status=node.returncode))
    return node.returncode if node.returncode >= 0 else 128 - node.returncode


def family(pid: int) -> list[int]:
    return [pid, *(child.pid for child in psutil.Process(pid).children(recursive=True))]
