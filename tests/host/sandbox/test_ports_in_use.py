"""A model finds a port in use only where it would in a plain loop, and a wait for one is not its fault."""

import itertools
import json
import os
import socket
import threading
from contextlib import suppress

import pytest
from support.lab import GAIN, U, Y, var
from support.solvers import PARTS, SOLVER, in_turn, until
from support.solvers import port as port

from convoy.fmi.sandbox import addresses

LOOP = [("a.y", "b.u"), ("b.y", "a.u")]
# Its sockets lack SO_REUSEADDR, and leave no connection that lingers.
PLAIN = """#include <arpa/inet.h>
#define A(port) {AF_INET, htons(port), {htonl(0x7f000002)}}
static int abrupt(int c) { return setsockopt(c, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, 8), c; }
static int bound(int port, int kind) {
    struct sockaddr_in a = A(port); int l = abrupt(socket(AF_INET, kind, 0));
    return bind(l, &a, sizeof a) ? (close(l), -1) : l;
}
static int dial(int c, int port) { struct sockaddr_in a = A(port); return connect(c, &a, 16) ? -1 : c; }"""


@pytest.fixture
def free_port():
    """No socket has it. It is below those that the kernel picks, and a lock keeps other tests from it."""
    for number in range(19000, 20000):
        if held := addresses.lock(f"a test's port {number}"):
            with held:
                if addresses.is_vacant(number):
                    yield number
                    return


@pytest.fixture
def server():
    """Gives the port of one that calls `handle` with each connection."""
    with socket.create_server(("127.0.0.2", 0)) as listener:

        def serve(handle):
            with suppress(OSError):
                while True:
                    with listener.accept()[0] as connection, suppress(OSError):
                        handle(connection)

        def start(handle):
            threading.Thread(target=serve, args=[handle], daemon=True).start()
            return listener.getsockname()[1]

        yield start
        listener.shutdown(socket.SHUT_RDWR)


def last_values(lab, run):
    return [lab.columns(run)[name][-1] for name in ("a.y", "b.y")]


def test_the_default_port_goes_to_the_unit_that_binds_it(lab, port):
    start = "R[9] = listener(R[4]) >= 0 && R[3] > 1 ? R[3] : 0;"
    lab.fmu("m", [U, Y, GAIN, var("port", 4, "parameter", port)], top=PARTS, leave=start, step="R[2] = R[9];")
    lab.up(more="cores = 4")
    for ports in (0, port), (port, 0):
        units = {"ab"[n]: ("m", f"parameters.gain = 7\nparameters.port = {ports[n]}") for n in (0, 1)}
        assert last_values(lab, lab.submit(lab.scenario("run", units, LOOP))) == [7, 7]


def test_a_port_that_is_switched_off_is_left_to_a_model_that_needs_it(lab, port):
    lab.fmu("m", [U, Y, GAIN], top=PARTS, leave=f"if (R[3] == 1) listener({port});", step="R[2] = R[3];")
    lab.fmu("n", [U, Y, GAIN], top=SOLVER, leave=f"on_port({port}, R[3]);", step="if (!ask(&R[2])) return 3;")
    lab.up(more="cores = 4")
    for models in "mn", "nm":
        units = {"ab"[n]: (models[n], "parameters.gain = 2") for n in (0, 1)}
        assert last_values(lab, lab.submit(lab.scenario("run", units, LOOP))) == [2, 2]


def test_a_port_that_another_unit_has_closed_is_not_said_to_be_in_use(lab, free_port):
    start = f"""if (R[3] == 7) usleep(500000);
        int l = bound({free_port}, SOCK_DGRAM); close(l), R[9] = l >= 0 && R[3] > 1 ? R[3] : 0;"""
    lab.fmu("m", [U, Y, GAIN], top=PLAIN, leave=start, step="R[2] = R[9];")
    lab.up(more="cores = 4")
    units = {"a": ("m", "parameters.gain = 2"), "b": ("m", "parameters.gain = 7")}
    status = lab.wait(run := lab.submit(lab.scenario("run", units, LOOP)))
    assert "needs a fixed port" in (status["error"] or "") or last_values(lab, run) == [2, 7]


@pytest.mark.parametrize("in_the_probe", [0, 1])
def test_a_run_waits_for_a_port_that_only_an_accepted_connection_has(lab, free_port, server, in_the_probe):
    def call_back(asker):
        gain = asker.recv(8)
        with socket.create_connection(("127.0.0.2", free_port)) as back:
            back.send(gain)
            back.recv(1)

    tool = server(lambda asker: threading.Thread(target=quietly, args=[call_back, asker.dup()]).start())
    start = f"""int l = R[3] > 1 || {in_the_probe} ? bound({free_port}, SOCK_STREAM) : -1;
        if (l < 0) return 0;
        listen(l, 1), write(dial(bound(0, SOCK_STREAM), {tool}), &R[3], 8);
        int kept = accept(l, 0, 0); close(l), read(kept, &R[9], 8), usleep(500000);"""
    gate = lab.write("gate", "")
    step = f'R[2] = R[9]; while (R[3] == 2 && t > 0.5 && !access("{gate}", F_OK)) usleep(9999);'
    lab.fmu("m", [Y, GAIN], top=PLAIN, leave=start, step=step)
    assert in_turn(lab, gate) == [{2}, {7}]


def quietly(handle, connection):
    with connection, suppress(OSError):
        handle(connection)


def test_a_batch_whose_units_have_a_port_for_a_moment_is_refused_or_finishes(lab, free_port, server):
    licences = server(lambda asker: (asker.send(b"k"), asker.recv(1)))
    start = f"""int l;
        while ((l = bound({free_port}, SOCK_STREAM)) < 0) if (++R[9] > 100) return 3; else usleep(9999);
        if (read(dial(l, {licences}), &R[8], 1) != 1) return 3;
        usleep(300000), close(l);"""
    lab.fmu("m", [U, Y, GAIN], top=PLAIN, leave=start)
    lab.up(more="cores = 8")
    files = [lab.scenario(f"run{n}", {"a": "m", "b": "m"}, LOOP) for n in range(8)]
    done = lab.convoy("submit", *files, "--json")
    if done.returncode:
        assert "could never start" in done.stderr
    else:
        assert {lab.wait(run["id"])["state"] for run in json.loads(done.stdout)["runs"]} == {"finished"}


def test_hidden_addresses_stay_a_runs_until_its_last_unit_has_ended(lab, port):
    """In the second computation, a takes the lock and ends, while b keeps its solver until the gate goes."""
    lab.prefix = [] if os.geteuid() else ["setpriv", "--bounding-set", "-sys_ptrace"]
    gate, held = lab.write("gate", ""), lab.folder / "held"
    top = f"""{SOLVER}
    static long size_of(const char *name, const char *more) {{
        char path[999]; sprintf(path, "{lab.folder}/%s", name);
        FILE *f = fopen(path, "a"); fputs(more, f); long n = ftell(f);
        return fclose(f), n;
    }}"""
    start = f"""if (R[3] == 1) return 0;
        prctl(4, 0, 0, 0, 0), on_port(0, 1);
        if (size_of("binds", ".") > 1) while (access("{held}", F_OK)) usleep(9999);"""
    lab.fmu("p", [U, Y, GAIN], top=top, leave=start)
    start = f"""if (R[3] == 1) return 0;
        long n = R[3] == 2 ? size_of("starts", ".") : 0;
        while (size_of("binds", "") < (n > 1 ? 2 : n)) usleep(9999);
        prctl(4, 0, 0, 0, 0), on_port({port}, R[3]);
        if (n > 1) for (size_of("held", "."); !access("{gate}", F_OK);) usleep(9999);"""
    lab.fmu("m", [U, Y, GAIN], top=top, leave=start, step="if (R[3] > 1 && !ask(&R[2])) return 3;")
    lab.up(more="cores = 4")
    units = {"a": ("p", "parameters.gain = 2"), "b": ("m", "parameters.gain = 2")}
    runs = [lab.submit(lab.scenario("one", units, LOOP[:1]))]
    until(held.exists)
    looks = itertools.count()
    until(lambda: not addresses.is_locked(addresses.HIDDEN) or next(looks) > 100)  # another test may have it
    runs.append(lab.submit(lab.scenario("two", {"b": ("m", "parameters.gain = 7")})))
    lab.wait(runs[1], lambda status: status["notes"])
    gate.unlink()
    assert [lab.columns(run)["b.y"][-1] for run in runs] == [2, 7]


def test_a_run_does_not_fail_however_often_it_is_ended_for_another_instances_ports(lab):
    names = [f"{lab.folder}/{n}"[-90:] for n in range(7)]
    locks = [addresses.lock(addresses.abstract(name.encode())) for name in names]
    dials = "".join(f'strcpy(at.un.sun_path + 1, "{name}"), ask(&R[9]);' for name in names)
    step = f"if (R[3] > 1 && m->s.k == 5) {{ at.un.sun_family = AF_UNIX, size = sizeof at.un; {dials} }}"
    lab.fmu("m", [Y, GAIN], top=SOLVER, step=step)
    lab.up()
    run = lab.submit(lab.scenario("run", {"a": ("m", "parameters.gain = 2")}))
    log = lab.dir / "nodes/s-1/log.txt"
    for name, held in zip(names, locks, strict=True):
        with held:
            until(lambda name=name: name in log.read_text() or lab.status(run)["state"] == "failed")
    assert lab.wait(run)["state"] == "finished"


@pytest.mark.parametrize("kind", ["SOCK_STREAM", "SOCK_DGRAM"])
def test_two_units_finish_that_keep_an_optional_port_for_a_connection(lab, free_port, server, kind):
    peer = server(lambda asker: asker.recv(1))
    start = f"int l = bound({free_port}, {kind}); if (l >= 0) dial(l, {peer});"
    lab.fmu("m", [U, Y, GAIN], top=PLAIN, leave=start, step="R[2] = R[3];")
    lab.up(more="cores = 4")
    units = {"a": ("m", "parameters.gain = 2"), "b": ("m", "parameters.gain = 7")}
    assert last_values(lab, lab.submit(lab.scenario("run", units, LOOP))) == [2, 7]


@pytest.mark.parametrize("use", ["dial(bound(0, SOCK_STREAM), {})", "bound({}, SOCK_STREAM)"])
def test_a_run_fails_if_a_unit_that_picks_by_chance_always_meets_another(lab, free_port, use):
    lab.fmu("m", [U, Y, GAIN], top=PLAIN, leave=f"if (R[3] > 1) listen(bound({free_port}, SOCK_STREAM), 9);")
    step = f"""if (R[3] > 1 && m->s.k == 3) {{
        for (int i = 0; i < 50; i++) {{
            struct sockaddr_in a; int n = sizeof a, l = bound(0, SOCK_STREAM);
            getsockname(l, &a, &n), close(l), close(bound(ntohs(a.sin_port), SOCK_STREAM));
        }}
        usleep(500000), {use.format(free_port)};
    }}"""
    lab.fmu("n", [U, Y, GAIN], top=PLAIN, step=step)
    lab.up(more="cores = 4")
    units = {"a": ("m", "parameters.gain = 2"), "b": ("n", "parameters.gain = 2")}
    assert "needs a fixed port" in lab.wait(lab.submit(lab.scenario("run", units, LOOP)))["error"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 628: it takes b's server for a leftover")
def test_a_unit_is_rebuilt_while_another_serves_at_its_port_on_another_address(lab, free_port):
    gate, pid = lab.write("gate", ""), lab.folder / "pid"
    start = f"""while (R[3] == 3 && access("{pid}", F_OK)) usleep(9999);
        struct sockaddr_in a = {{AF_INET, htons({free_port}), {{htonl(0x7f000000 + R[3])}}}};
        int l = socket(AF_INET, SOCK_STREAM, 0); if (!bind(l, &a, sizeof a)) listen(l, 9);
        FILE *f = R[3] == 2 ? fopen("{pid}", "w") : 0; if (f) fprintf(f, "%d", getpid()), fclose(f);"""
    step = f'while (R[3] == 2 && t > 0.5 && !access("{gate}", F_OK)) usleep(9999);'
    lab.fmu("m", [U, Y, GAIN], top=PLAIN, leave=start, step=step)
    lab.up(more="cores = 4")
    units = {"a": ("m", "parameters.gain = 2"), "b": ("m", "parameters.gain = 3")}
    run = lab.submit(lab.scenario("run", units, LOOP[:1]))
    until(lambda: (lab.status(run)["saved_step"] or 0) > 0)
    os.kill(int(pid.read_text()), 9)
    gate.unlink()
    assert lab.wait(run, lambda status: status["notes"])["state"] == "finished"
