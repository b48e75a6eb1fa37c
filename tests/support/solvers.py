"""Models whose solver listens at a fixed address."""

import socket

import pytest
from support.lab import GAIN, Y

from convoy.fmi.sandbox import namespaces

needs_namespaces = pytest.mark.skipif(bool(namespaces.refusal()), reason="namespaces are refused here")
OWN = 'defaults.network = "own"\n'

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


@pytest.fixture
def port():
    """One that no other test has. It is bound but not listened on, so a solver can have it."""
    with socket.socket() as held:
        held.bind(("127.0.0.1", 0))
        held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        yield held.getsockname()[1]


def model(lab, start, name="m", step=""):
    return lab.fmu(name, [Y, GAIN], top=SOLVER, leave=start, step=f"if (!ask(&R[2])) return 3; {step}")


def two_runs(lab, start):
    """The first holds still, half way, until the second has finished. Gives the values of each."""
    gate = lab.write("gate", "")
    model(lab, start, step=f'while (R[3] == 2 && t > 0.5 && !access("{gate}", F_OK)) usleep(9999);')
    lab.up(more=OWN + "cores = 4\ndefaults.seats = 9")
    first = lab.submit(lab.scenario("a", {"a": ("m", "parameters.gain = 2")}))
    lab.wait(first, lambda status: status["state"] == "running" and status["saved_step"] >= 0)
    second = lab.columns(lab.submit(lab.scenario("b", {"a": ("m", "parameters.gain = 7")})))
    gate.unlink()
    return [set(found["a.y"][1:]) for found in (lab.columns(first), second)]
