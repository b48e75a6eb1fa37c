"""Models whose solver listens at a fixed address."""

import contextlib
import itertools
import random
import socket
import subprocess
import sys
import time

import psutil
import pytest
from support.lab import GAIN, Y

from convoy.fmi.probe.describe import unpack
from convoy.fmi.probe.qualify import probe
from convoy.fmi.sandbox import addresses

# The solver is a process of its own, which gives the gain. If its address is taken, it is not started.
SOLVER = """#include <arpa/inet.h>
#include <sys/un.h>
static union { struct sockaddr any; struct sockaddr_in in; struct sockaddr_un un; } at;
static socklen_t size;
static int serve(double gain) {
    int l = socket(at.any.sa_family, SOCK_STREAM, 0), one = 1;
    setsockopt(l, SOL_SOCKET, SO_REUSEADDR, &one, sizeof one);
    int ok = !bind(l, &at.any, size) && !listen(l, 9) && !getsockname(l, &at.any, &size);
    if (ok && !fork()) for (;;) { int c = accept(l, 0, 0); write(c, &gain, 8); close(c); }
    return close(l), ok;
}
static int on_port(int port, double gain) {
    at.in = (struct sockaddr_in){AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}}, size = sizeof at.in;
    return serve(gain);
}
static int on_name(const char *name, double gain) {
    at.un.sun_family = AF_UNIX, strcpy(at.un.sun_path + 1, name), size = sizeof at.un;
    return serve(gain);
}
static int ask(double *x) {
    int c = socket(at.any.sa_family, SOCK_STREAM, 0), ok = !connect(c, &at.any, size) && read(c, x, 8) == 8;
    return close(c), ok;
}"""


# For models that listen and ask in ways of their own.
PARTS = """#include <arpa/inet.h>
static struct sockaddr_in at;
static int listener(int port) {
    int l = socket(AF_INET, SOCK_STREAM, 0), one = 1;
    setsockopt(l, SOL_SOCKET, SO_REUSEADDR, &one, sizeof one);
    at = (struct sockaddr_in){AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    return !bind(l, &at, sizeof at) && !listen(l, 9) ? l : (close(l), -1);
}
static int ask(double *x) {
    int c = socket(AF_INET, SOCK_STREAM, 0), ok = !connect(c, &at, sizeof at) && read(c, x, 8) == 8;
    return close(c), ok;
}"""


def until(holds, seconds=120):
    deadline_s = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline_s:
            raise TimeoutError
        time.sleep(0.05)


@pytest.fixture
def port():
    """The first of 64 that no other test has. It is bound but not listened on, so a solver can have it.

    They lie above those that the kernel gives to connections, and to models that pick theirs by chance.
    """
    firsts = range(61_000, 65_472, 64)
    for first in random.sample(firsts, len(firsts)):
        if not (block := addresses.lock(f"a test's ports from {first}")):
            continue
        with block, socket.socket() as held:
            if addresses.is_vacant(first) and not addresses.is_locked(f"port {first}"):
                held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                held.bind(("127.0.0.1", first))
                yield first
                return
    pytest.fail("no ports are free")


def model(lab, start, name="m", step=""):
    return lab.fmu(name, [Y, GAIN], top=SOLVER, leave=start, step=f"if (!ask(&R[2])) return 3; {step}")


def probed(lab, start, **options):
    return probe(unpack(model(lab, start), lab.folder / "unpacked"), **options)


def two_runs(lab, start, models=("m", "m"), hosts=1):
    gate = lab.write("gate", "")
    for name in set(models):
        model(lab, start, name, f'while (R[3] == 2 && t > 0.5 && !access("{gate}", F_OK)) usleep(9999);')
    return in_turn(lab, gate, models, hosts)


def in_turn(lab, gate, models=("m", "m"), hosts=1):
    """The first run holds still at `gate` until the second has finished, or is seen to wait."""
    lab.up(hosts=hosts, more="cores = 4")
    first = lab.submit(lab.scenario("a", {"a": (models[0], "parameters.gain = 2")}))
    lab.wait(first, lambda status: status["state"] == "running" and status["saved_step"] >= 0)
    second = lab.submit(lab.scenario("b", {"a": (models[1], "parameters.gain = 7")}))
    looks = itertools.count()
    lab.wait(second, lambda status: status["notes"] or (status["state"] == "queued" and next(looks) > 10))
    gate.unlink()
    return [set(lab.columns(run)["a.y"][1:]) for run in (first, second)]


def killed_command(lab, seen, *words):
    """Kills it and its children once its solver has written its pid to `seen`. Gives that solver."""
    with subprocess.Popen([*lab.prefix, sys.executable, "-m", "convoy", *words]) as command:
        try:
            until(lambda: seen.exists() and seen.read_text())
            solver = psutil.Process(int(seen.read_text()))
            doomed = set(psutil.Process(command.pid).children(recursive=True)) - {solver}
        finally:
            command.kill()
    for each in doomed:
        with contextlib.suppress(psutil.NoSuchProcess):
            each.kill()
    return solver
