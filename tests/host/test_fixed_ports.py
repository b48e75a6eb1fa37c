"""No instance talks to the solver of another, though all of them share their machine's network."""

import contextlib
import itertools
import os
import select
import socket
import time

import psutil
import pytest
from support.lab import GAIN, U, Y, var

from convoy.fleet import startup
from convoy.fleet.layout import Node
from convoy.fmi import addresses
from convoy.fmi.describe import unpack
from convoy.fmi.qualify import probe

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


@pytest.fixture
def port():
    """It is bound but not listened on, so the kernel gives it to no other test, and a solver can have it."""
    with socket.socket() as held:
        held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        held.bind(("127.0.0.1", 0))
        yield held.getsockname()[1]


def model(lab, start, name="m", step=""):
    return lab.fmu(name, [Y, GAIN], top=SOLVER, leave=start, step=f"if (!ask(&R[2])) return 3; {step}")


def probed(lab, start, **options):
    return probe(unpack(model(lab, start), lab.folder / "unpacked"), **options)


def two_runs(lab, start, models=("m", "m"), hosts=1):
    """The first holds still until the second has finished, or is seen to wait."""
    gate = lab.write("gate", "")
    for name in set(models):
        model(lab, start, name, f'while (R[3] == 2 && t > 0.5 && !access("{gate}", F_OK)) usleep(9999);')
    lab.up(hosts=hosts, more="cores = 4")
    first = lab.submit(lab.scenario("a", {"a": (models[0], "parameters.gain = 2")}))
    lab.wait(first, lambda status: status["state"] == "running" and status["saved_step"] >= 0)
    second = lab.submit(lab.scenario("b", {"a": (models[1], "parameters.gain = 7")}))
    looks = itertools.count()
    lab.wait(second, lambda status: status["notes"] or (status["state"] == "queued" and next(looks) > 10))
    gate.unlink()
    return [set(lab.columns(run)["a.y"][1:]) for run in (first, second)]


@pytest.mark.parametrize(("models", "hosts"), [("mm", 1), ("mm", 2), ("mn", 1)])
def test_each_run_gets_the_values_of_its_own_solver(lab, port, models, hosts):
    assert two_runs(lab, f"on_port({port}, R[3]);", models, hosts) == [{2}, {7}]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 241: only the probe's binds are seen")
def test_even_if_only_some_parameters_make_it_use_a_fixed_port(lab, port):
    assert two_runs(lab, f"on_port(R[3] > 1 ? {port} : 0, R[3]);") == [{2}, {7}]


def test_customers_and_the_owner_are_told(lab, port):
    model(lab, f"on_port({port}, R[3]);")
    lab.up()
    assert "one instance of it at a time" in " ".join(lab.convoy("models", "s/m").stdout.split())
    refused = lab.convoy("submit", lab.scenario("two", {"a": "m", "b": "m"}))
    assert "needs 2 instances of s/m, but may have only 1" in " ".join(refused.stderr.split())
    checked = lab.convoy("host", "check", "--config", next(lab.dir.glob("*/s-1/host.toml")))
    assert f"at a time, as it binds port {port}" in " ".join(checked.stdout.split())


def test_an_abstract_socket_counts_too(lab):
    name = f"convoy-test-{os.getpid()}"
    found = probed(lab, f'on_name("{name}", R[3]);')
    assert (found.addresses, found.problem) == ((f"the abstract socket '{name}'",), None)


@pytest.mark.parametrize(
    "start",
    [
        "on_port(0, R[3]);",
        "if (!on_port(PORT, R[3])) on_port(0, R[3]);",
        'sprintf(m->text, "convoy-test-%d", getpid()), on_name(m->text, R[3]);',
    ],
)
def test_a_model_that_finds_an_address_of_its_own_is_not_limited(lab, port, start):
    found = probed(lab, start.replace("PORT", str(port)))
    assert (found.addresses, found.problem) == ((), None)


def test_a_model_that_starts_slowly_does_not_wait_for_its_own_spares(lab, port):
    found = probed(lab, f"usleep(1400000), on_port({port}, R[3]);")
    assert (found.addresses, found.problem) == ((f"port {port}",), None)


def test_a_probe_leaves_the_solver_of_a_run_alone(lab, port):
    with addresses.claim([f"port {port}"]):
        found = probed(lab, f"on_port({port}, R[3]);", timeout_s=5)
    assert found.addresses == (f"port {port}",) and "another instance" in found.problem


def test_a_locks_name_is_plain_text(port):
    with addresses.lock(f"port {port}") as held:
        assert held.getsockname().removeprefix(b"\0convoy/").isalnum()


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


def kill_host(lab, but):
    """As a service manager that knows nothing of a daemon would."""
    config = str(next(lab.dir.glob("*/s-1/host.toml")))
    agents = [each for each in psutil.process_iter(["cmdline"]) if config in (each.info["cmdline"] or ())]
    doomed = {each for agent in agents for each in (agent, *agent.children(recursive=True))} - {but}
    assert doomed
    for act in (psutil.Process.suspend, psutil.Process.kill):
        for each in doomed:
            with contextlib.suppress(psutil.NoSuchProcess):
                act(each)
    psutil.wait_procs(doomed, 5)
    assert but.is_running()


@pytest.mark.parametrize("by_the_fleet", [True, False])
def test_no_run_talks_to_the_solver_of_a_killed_probe(lab, port, by_the_fleet):
    gate, seen = lab.write("gate", ""), lab.folder / "seen"
    start = f"""int l = listener({port});
        if (l >= 0 && !fork()) {{
            daemon(1, 0), dup2(l, 3), closefrom(4), alarm(120);
            FILE *f = fopen("{seen}", "w"); fprintf(f, "%d", getpid()), fclose(f);
            for (int c; !access("{lab.folder}/fleet.toml", F_OK); close(c))
                write(c = accept(3, 0, 0), &R[3], 8);
            _exit(0);
        }}
        close(l);
        while (!access("{gate}", F_OK)) usleep(9999);"""
    lab.fmu("other", [Y])
    lab.shares_folder = True
    lab.up()
    lab.fmu("m", [Y, GAIN], top=PARTS, leave=start, step="if (!ask(&R[2])) return 3;")
    until(lambda: seen.exists() and seen.read_text())
    solver = psutil.Process(int(seen.read_text()))
    try:
        if by_the_fleet:
            lab.fleet("kill", "s-1")
        else:
            kill_host(lab, but=solver)
        gate.unlink()
        startup.start(lab.dir, Node("s-1", "host", "s"))  # `fleet start` would end what is left by itself
        until(lambda: not lab.convoy("models", "s/m").returncode)
        assert set(lab.run({"a": ("m", "parameters.gain = 7")})["a.y"][1:]) == {7}
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            solver.kill()


def test_a_run_of_two_models_with_one_optional_port_finishes(lab, port):
    for name in "mn":
        lab.fmu(name, [U, Y], top=PARTS, leave=f"listener({port});", step="R[2] += h;")
    lab.up(more="cores = 4")
    run = lab.submit(lab.scenario("run", {"a": "m", "b": "n"}, [("a.y", "b.u")]))
    assert lab.wait(run, seconds=40)["state"] == "finished"


@pytest.mark.parametrize(
    "start",
    [
        "on_port(PORT, R[3]);",
        "if (!fork()) on_port(PORT, R[3]), _exit(0); wait(0);",
        "int l = socket(AF_INET, SOCK_STREAM, 0), one = 1; setsockopt(l, SOL_SOCKET, SO_REUSEADDR, &one, 4);"
        "at.in = (struct sockaddr_in){AF_INET, htons(PORT), {htonl(INADDR_LOOPBACK)}}, size = sizeof at.in;"
        "bind(l, &at.any, size), listen(l, 9), connect(socket(AF_INET, SOCK_STREAM, 0), &at.any, size);",
    ],
    ids=["a program", "a detached one", "a connection"],
)
def test_a_solver_that_the_probes_rows_do_not_depend_on_still_counts(lab, port, start):
    fmu = lab.fmu("m", [Y, GAIN], top=SOLVER, leave=start.replace("PORT", str(port)))
    found = probe(unpack(fmu, lab.folder / "unpacked"))
    assert (found.addresses, found.problem) == ((f"port {port}",), None)


@pytest.mark.heavy
def test_the_probe_of_a_new_build_leaves_the_solver_of_a_run_alone(lab, port):
    gate, probed = lab.write("gate", ""), lab.folder / "probed"
    start = f"""if (!fork()) {{
            int l = listener({port}), c;
            for (double sum = 0; l >= 0; sum += R[3]) write(c = accept(l, 0, 0), &sum, 8), close(c);
            _exit(1);
        }}
        at = (struct sockaddr_in){{AF_INET, htons({port}), {{htonl(INADDR_LOOPBACK)}}}};
        for (int tries = 0; !ask(&R[2]); usleep(20000)) if (++tries > 150) return 3;"""
    step = f"""if (!ask(&R[2])) return 3;
        while (R[3] == 2 && m->s.k == 5 && !access("{gate}", F_OK)) usleep(9999);"""
    lab.fmu("m", [Y, GAIN], top=PARTS, leave=start, step=step)
    lab.up()
    run = lab.submit(lab.scenario("run", {"a": ("m", "parameters.gain = 2")}))
    lab.wait(run, lambda status: status["state"] == "running" and status["saved_step"] >= 0)
    start += f'fclose(fopen("{probed}", "w"));'
    lab.fmu("m", [Y, GAIN, var("new", 4, "parameter", 0)], top=PARTS, leave=start, step=step)
    with contextlib.suppress(TimeoutError):  # a probe may rightly wait for the run
        until(probed.exists, 20)
    gate.unlink()
    assert lab.columns(run)["a.y"] == list(range(0, 22, 2))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 305: the lock ends before the solver")
def test_a_solver_that_outlives_its_worker_by_a_moment_answers_no_other_run(lab, port):
    gate, pid = lab.write("gate", ""), lab.folder / "pid"
    start = f"""int l = listener({port});
        if (l >= 0 && !fork()) {{
            dup2(l, 3), closefrom(4);
            for (int c;; close(c)) write(c = accept(3, 0, 0), &R[3], 8);
        }}
        close(l);
        if (R[3] == 2) {{ FILE *f = fopen("{pid}", "w"); fprintf(f, "%d", getpid()), fclose(f); }}"""
    step = f'if (!ask(&R[2])) return 3; while (R[3] == 2 && t > 0.5 && !access("{gate}", F_OK)) usleep(9999);'
    lab.fmu("m", [Y, GAIN], top=PARTS, leave=start, step=step)
    lab.up(hosts=2, more="cores = 4")
    first = lab.submit(lab.scenario("a", {"a": ("m", "parameters.gain = 2")}))
    lab.wait(first, lambda status: status["state"] == "running" and status["saved_step"] >= 0)
    worker = psutil.Process(int(pid.read_text()))
    nursery = worker.parent()
    nursery.suspend()  # as if it were slow
    try:
        worker.kill()
        second = lab.submit(lab.scenario("b", {"a": ("m", "parameters.gain = 7")}))
        with contextlib.suppress(AssertionError):  # it may rightly wait
            lab.wait(second, seconds=15)
    finally:
        nursery.resume()
    gate.unlink()
    assert set(lab.columns(second)["a.y"][1:]) == {7}


def test_the_probe_of_a_model_that_waits_for_its_solver_is_shorter_than_a_hang(lab, port):
    start = f"""int l = listener({port});
        if (l >= 0 && !fork()) for (int c;; close(c)) write(c = accept(l, 0, 0), &R[3], 8);
        for (close(l); !ask(&R[2]);) usleep(20000);"""
    model = unpack(lab.fmu("m", [Y, GAIN], top=PARTS, leave=start), lab.folder / "unpacked")
    began_s = time.monotonic()
    assert probe(model, timeout_s=40).addresses == (f"port {port}",)
    assert time.monotonic() - began_s < 40


@pytest.mark.parametrize("is_a_runs", [True, False])
def test_a_probe_connects_to_any_server_but_the_solver_of_a_run(lab, port, is_a_runs):
    start = f"""at = (struct sockaddr_in){{AF_INET, htons({port}), {{htonl(INADDR_LOOPBACK)}}}};
        if (connect(socket(AF_INET, SOCK_STREAM, 0), &at, sizeof at)) return 3;"""
    unpacked = unpack(lab.fmu("m", [Y], top=PARTS, leave=start), lab.folder / "unpacked")
    held = (f"port {port}",) * is_a_runs
    with socket.create_server(("127.0.0.1", port)) as server, addresses.claim(held):
        found = probe(unpacked, timeout_s=5 if is_a_runs else 60)
        was_reached = bool(select.select([server], [], [], 0)[0])
    assert (found.addresses, was_reached, not found.problem) == (held, not is_a_runs, not is_a_runs)
