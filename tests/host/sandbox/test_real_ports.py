"""Instances that need one fixed port take turns, and a run that needs it twice at once fails."""

import contextlib
import os
import select
import socket
import time

import pytest
from support import refusing
from support.lab import GAIN, U, Y
from support.solvers import PARTS, SOLVER, killed_command, model, probed, two_runs
from support.solvers import port as port

from convoy.fmi.probe.describe import unpack
from convoy.fmi.probe.qualify import probe
from convoy.fmi.sandbox import addresses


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
    assert (found.ports.needed, found.problem) == ((f"the abstract socket '{name}'",), None)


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
    assert (found.ports.needed, found.problem) == ((), None)


def test_a_model_that_starts_slowly_does_not_wait_for_its_own_spares(lab, port):
    found = probed(lab, f"usleep(1400000), on_port({port}, R[3]);")
    assert (found.ports.needed, found.problem) == ((f"port {port}",), None)


def test_a_probe_leaves_the_solver_of_a_run_alone(lab, port):
    with addresses.lock(f"port {port}"):
        found = probed(lab, f"on_port({port}, R[3]);", timeout_s=5)
    assert found.ports.needed == (f"port {port}",) and "another instance" in found.problem


def test_a_locks_name_is_plain_text(port):
    with addresses.lock(f"port {port}") as held:
        assert held.getsockname().removeprefix(b"\0convoy/").isalnum()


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
    assert (found.ports.needed, found.problem) == ((f"port {port}",), None)


def test_the_probe_of_a_model_that_waits_for_its_solver_is_shorter_than_a_hang(lab, port):
    start = f"""int l = listener({port});
        if (l >= 0 && !fork()) for (int c;; close(c)) write(c = accept(l, 0, 0), &R[3], 8);
        for (close(l); !ask(&R[2]);) usleep(20000);"""
    model = unpack(lab.fmu("m", [Y, GAIN], top=PARTS, leave=start), lab.folder / "unpacked")
    began_s = time.monotonic()
    assert probe(model, timeout_s=40).ports.needed == (f"port {port}",)
    assert time.monotonic() - began_s < 40


@pytest.mark.parametrize("is_a_runs", [True, False])
def test_a_probe_connects_to_any_server_but_the_solver_of_a_run(lab, port, is_a_runs):
    start = f"""at = (struct sockaddr_in){{AF_INET, htons({port}), {{htonl(INADDR_LOOPBACK)}}}};
        if (connect(socket(AF_INET, SOCK_STREAM, 0), &at, sizeof at)) return 3;"""
    unpacked = unpack(lab.fmu("m", [Y], top=PARTS, leave=start), lab.folder / "unpacked")
    held = (f"port {port}",) * is_a_runs
    lock = addresses.lock(f"port {port}") if is_a_runs else contextlib.nullcontext()
    with lock, socket.create_server(("127.0.0.1", port)) as server:
        found = probe(unpacked, timeout_s=5 if is_a_runs else 60)
        was_reached = bool(select.select([server], [], [], 0)[0])
    assert (found.ports.needed, was_reached, not found.problem) == (held, not is_a_runs, not is_a_runs)


@pytest.mark.parametrize("refused", [(), ("unshare",)], ids=["namespaces", "none"])
def test_the_reference_refuses_two_units_that_need_one_port(lab, port, refused):
    lab.prefix = refusing.prefix(*refused) if refused else []
    model(lab, f"on_port({port}, R[3]);")
    done = lab.convoy(
        "reference", lab.scenario("two", {"a": "m", "b": "m"}), "--models", "models", "-o", "x.csv"
    )
    assert done.returncode and f"it needs port {port}, which another" in " ".join(done.stderr.split())


@pytest.mark.parametrize("asks_first", [0, 1])
def test_no_instance_asks_a_solver_that_a_killed_command_has_left(lab, port, asks_first):
    seen = lab.folder / "seen"
    start = f"""at = (struct sockaddr_in){{AF_INET, htons({port}), {{htonl(INADDR_LOOPBACK)}}}};
        int l = {asks_first} && ask(&R[2]) ? -1 : listener({port});
        if (l >= 0 && !fork()) {{
            daemon(1, 0), dup2(l, 3), closefrom(4), alarm(120);
            FILE *f = fopen("{seen}", "w"); fprintf(f, "%d", getpid()), fclose(f);
            for (int c;; close(c)) write(c = accept(3, 0, 0), &R[3], 8);
        }}
        for (close(l); R[3] == 1;) pause();"""
    fmu = lab.fmu("m", [Y, GAIN], top=PARTS, leave=start, step="if (!ask(&R[2])) return 3;")
    solver = killed_command(lab, seen, "qualify", fmu, "--shared-path", lab.folder)
    try:
        lab.scenario("run", {"a": ("m", "parameters.gain = 7")})
        with pytest.raises(AssertionError, match=rf"process\s+{solver.pid},"):
            lab.reference("--hang-timeout", 5)
    finally:
        solver.kill()


@pytest.mark.parametrize(
    ("hosts", "wires", "port_if"),
    [(1, [], "1"), (2, [], "1"), (1, [("a.y", "b.u"), ("b.y", "a.u")], "1"), (1, [], "R[3] > 1")],
    ids=["one host", "two on one machine", "in one group", "unseen by the probe"],
)
def test_a_run_whose_units_need_one_port_on_one_machine_fails_and_says_so(lab, port, hosts, wires, port_if):
    for name in "mn":
        start = f"on_port({port_if} ? {port} : 0, R[3]);"
        lab.fmu(name, [U, Y, GAIN], top=SOLVER, leave=start, step="if (!ask(&R[2])) return 3;")
    lab.up(hosts=hosts, more="cores = 4")
    units = {"a": ("m", "parameters.gain = 2"), "b": ("n", "parameters.gain = 7")}
    status = lab.wait(lab.submit(lab.scenario("run", units, wires)))
    assert status["state"] == "failed" and "needs a fixed port that another of" in status["error"]


def test_a_clash_limits_no_later_run_that_needs_no_port(lab, port):
    assert two_runs(lab, f"on_port(R[3] > 1 ? {port} : 0, R[3]);") == [{2}, {7}]
    (lab.folder / "gate").touch()
    first = lab.submit(lab.scenario("holds", {"a": ("m", "parameters.gain = 2")}))
    lab.wait(first, lambda status: status["state"] == "running" and status["saved_step"] >= 0)
    assert lab.wait(lab.submit(lab.scenario("free", {"a": "m"})), seconds=60)["state"] == "finished"


def test_a_model_is_not_told_that_a_port_is_taken_unless_its_probe_did_without(lab, port):
    """Without its solver it would go on with another value."""
    start = f"if (R[3] == 1 || !on_port({port}, R[3])) on_port(0, -1);"
    assert two_runs(lab, start) == [{2}, {7}]


@pytest.mark.parametrize(("hosts", "in_a_loop"), [(1, True), (2, False)])
def test_a_run_whose_units_first_bind_one_port_late_fails_too(lab, port, hosts, in_a_loop):
    for name in "mn":
        step = f"if (R[3] > 1 && m->s.k == 5) on_port({port}, R[3]);"
        lab.fmu(name, [U, Y, GAIN], top=SOLVER, step=step)
    lab.up(hosts=hosts, more="cores = 4")
    units = {"a": ("m", "parameters.gain = 2"), "b": ("n", "parameters.gain = 7")}
    wires = [("a.y", "b.u"), ("b.y", "a.u")][: 1 + in_a_loop]
    status = lab.wait(lab.submit(lab.scenario("run", units, wires)))
    assert status["state"] == "failed" and "needs a fixed port that another of" in status["error"]


@pytest.mark.parametrize("hosts", [1, 2])
def test_runs_of_models_with_optional_ports_take_turns_and_all_finish(lab, port, hosts):
    lab.fmu("m", [U, Y, GAIN], top=PARTS, leave=f"listener({port});", step="R[2] = R[3];")
    lab.up(hosts=hosts, more="cores = 4")
    units = [{"a": ("m", f"parameters.gain = {gain}"), "b": "m"} for gain in range(2, 6)]
    runs = [lab.submit(lab.scenario(f"run{n}", each, [("a.y", "b.u")])) for n, each in enumerate(units)]
    assert [set(lab.columns(run)["a.y"][1:]) for run in runs] == [{2}, {3}, {4}, {5}]


@pytest.mark.parametrize("units", [{"a": "m"}, {"a": "m", "b": "m"}])
def test_so_do_the_scenarios_of_the_reference(lab, port, units):
    lab.fmu("m", [Y, GAIN], top=PARTS, leave=f"listener({port});", step="usleep(R[3] > 1 ? 300000 : 0);")
    files = [lab.scenario(name, units | {"a": ("m", "parameters.gain = 2")}) for name in ("one", "two")]
    done = lab.convoy("reference", *files, "--models", "models", "--jobs", 2, "-o", "out")
    assert not done.returncode, done.stderr
