"""No instance talks to the solver of another, though all of them share their machine's network."""

import contextlib
import socket
import struct
import threading

import psutil
import pytest
from support import refusing
from support.lab import GAIN, Y, var
from support.solvers import PARTS, SOLVER, two_runs, until
from support.solvers import port as port

from convoy.fleet import startup
from convoy.fleet.layout import Node


@pytest.mark.parametrize(("models", "hosts"), [("mm", 1), ("mm", 2), ("mn", 1)])
def test_each_run_gets_the_values_of_its_own_solver(lab, port, models, hosts):
    assert two_runs(lab, f"on_port({port}, R[3]);", models, hosts) == [{2}, {7}]


def test_even_if_only_some_parameters_make_it_use_a_fixed_port(lab, port):
    assert two_runs(lab, f"on_port(R[3] > 1 ? {port} : 0, R[3]);") == [{2}, {7}]


def test_the_reference_gives_each_row_once_if_a_port_is_first_bound_late(lab, port):
    step = f"if (m->s.k == 150000) on_port({port}, R[3]); if (size) ask(&R[2]); else R[2] = -m->s.k;"
    lab.fmu("m", [Y, GAIN], top=SOLVER, step=step)
    lab.scenario("run", {"a": ("m", "parameters.gain = 2")}, step=1, stop=150_005)
    found = lab.reference()["a.y"][1:]
    late = found.index(2)
    assert found[late:] == [2] * (150_005 - late) and found[:late] == list(range(int(found[0]), -150_000, -1))


@contextlib.contextmanager
def called_from_outside(lab, port, condition="1"):
    """It asks a server, which answers to the model's well-known port. With no answer, it goes on with 0."""
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("127.0.0.1", 0))
        start = f"""int s = socket(AF_INET, SOCK_DGRAM, 0);
            at = (struct sockaddr_in){{AF_INET, htons({port}), {{htonl(INADDR_LOOPBACK)}}}};
            setsockopt(s, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){{3}}, sizeof(struct timeval));
            bind(s, &at, sizeof at), at.sin_port = htons({server.getsockname()[1]});
            sendto(s, "?", 1, 0, &at, sizeof at), recv(s, &R[9], 8, 0);"""
        lab.fmu("m", [Y, GAIN], top=PARTS, leave=f"if ({condition}) {{ {start} }}", step="R[2] = R[9];")

        def serve():
            while server.recv(1) == b"?":
                server.sendto(struct.pack("d", 5), ("127.0.0.1", port))

        (thread := threading.Thread(target=serve)).start()
        try:
            yield
        finally:
            server.sendto(b".", server.getsockname())
            thread.join()


def test_a_model_that_is_called_from_outside_has_its_real_port(lab, port):
    with called_from_outside(lab, port):
        assert set(lab.run({"a": "m"})["a.y"][1:]) == {5}
        lab.down()
        assert set(lab.reference()["a.y"][1:]) == {5}


@pytest.mark.parametrize("policy", ["defaults.host_seats = 1", ""])
def test_also_if_only_some_parameters_make_it_wait_for_a_call(lab, port, policy):
    with called_from_outside(lab, port, "R[3] > 1"):
        lab.up(more=policy)
        assert set(lab.run({"a": ("m", "parameters.gain = 2")})["a.y"][1:]) == {5}
        lab.down()
        assert set(lab.reference()["a.y"][1:]) == {5}


@pytest.mark.parametrize(
    "port_if",
    ["1", pytest.param("R[3] > 1", marks=pytest.mark.xfail(strict=True, reason="bug 241: no call is seen"))],
)
def test_where_no_call_can_be_seen_instances_take_turns(lab, port, port_if):
    lab.prefix = refusing.prefix("seccomp")
    assert two_runs(lab, f"on_port({port_if} ? {port} : 0, R[3]);") == [{2}, {7}]
    checked = lab.convoy("host", "check", "--config", next(lab.dir.glob("*/s-1/host.toml")))
    assert "notifications are refused here" in " ".join(checked.stdout.split())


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
