"""Whatever is killed, left behind or moved, an instance talks only to its own solver and its servers."""

import json
import os
import signal
import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psutil
from host.sandbox.test_fixed_ports import CLIENT, licence_server
from support.lab import GAIN, U, Y, var
from support.solvers import OWN, PARTS, SOLVER, needs_namespaces
from support.waiting import until

from convoy.fleet import startup
from convoy.fleet.layout import Node

pytestmark = needs_namespaces

START = "on_port(5000, R[3]);"
ASK = "if (!ask(&R[2])) return 3;"
TWO, SEVEN = (("m", f"parameters.gain = {gain}") for gain in (2, 7))


def note_pid(path):
    return f'{{ FILE *f = fopen("{path}", "a"); fprintf(f, "%d ", getpid()), fclose(f); }}'


def noted(path):
    """The first process that has called `note_pid`."""
    until(lambda: path.exists() and path.read_text())
    return psutil.Process(int(path.read_text().split()[0]))


def hold(lab):
    """Half way, a unit with the gain 2 notes its pid in `held`, and waits until `gate` is gone."""
    return f"""if (R[3] == 2 && m->s.k == 5) {{
        {note_pid(lab.folder / "held")} while (!access("{lab.write("gate", "")}", F_OK)) usleep(9999);
    }}"""


def release(lab):
    (lab.folder / "gate").unlink()


def values(lab, run, unit="a"):
    return set(lab.columns(run)[f"{unit}.y"][1:])


def test_no_run_or_reference_asks_the_solver_that_a_killed_probe_has_left(lab):
    """Its own host would end it at its next start, so another host of that machine does the run."""
    gate, seen = lab.write("gate", ""), lab.folder / "seen"
    stay = f"""if (!access("{gate}", F_OK)) {{
        daemon(0, 0), alarm(300), setrlimit(RLIMIT_LOCKS, &(struct rlimit){{-1, -1}}); {note_pid(seen)}
    }}"""
    start = f"""int l = listener(5000);
        if (l >= 0 && !fork()) {{
            dup2(l, 3), closefrom(4); {stay}
            for (int c;; close(c)) write(c = accept(3, 0, 0), &R[3], 8);
        }}
        for (close(l); !access("{gate}", F_OK);) usleep(9999);"""
    lab.fmu("other", [Y])
    lab.shares_folder = True
    lab.up(hosts=2, more=OWN)
    lab.fleet("kill", "s-2")
    lab.fmu("m", [Y, GAIN], top=f"#include <sys/resource.h>\n{PARTS}", leave=start, step=ASK)
    solver = noted(seen)
    try:
        nodes = json.loads(lab.fleet("status", "--json").stdout)["nodes"]
        (host,) = (each for each in nodes if each["name"] == "s-1")
        agent = psutil.Process(host["pids"][0])
        doomed = {agent, *agent.children(recursive=True)} - {solver}
        for act in psutil.Process.suspend, psutil.Process.kill:
            for each in doomed:
                with suppress(psutil.NoSuchProcess):
                    act(each)
        psutil.wait_procs(doomed, 5)
        release(lab)
        startup.start(lab.dir, Node("s-2", "host", "s"))  # `fleet start` would end what is left by itself
        until(lambda: not lab.convoy("models", "s/m").returncode)
        assert (
            set(lab.run({"a": SEVEN})["a.y"][1:]) == set(lab.reference("--network", "own")["a.y"][1:]) == {7}
        )
        assert solver.status() == psutil.STATUS_SLEEPING
    finally:
        with suppress(psutil.NoSuchProcess):
            solver.kill()


def test_a_solver_that_outlives_its_worker_answers_no_other_run(lab):
    lab.fmu("m", [Y, GAIN], top=SOLVER, leave=START, step=ASK + hold(lab))
    lab.fmu("m", [Y, GAIN], supplier="t", top=SOLVER, leave=START, step=ASK)
    lab.up(more=OWN)
    first = lab.submit(lab.scenario("first", {"a": TWO}))
    worker = noted(lab.folder / "held")
    (fork_server := worker.parent()).suspend()  # as if it were slow
    try:
        worker.kill()
        assert set(lab.run({"a": ("t/m", SEVEN[1])})["a.y"][1:]) == {7}
    finally:
        fork_server.resume()
    release(lab)
    assert values(lab, first) == {2}


def test_the_probe_of_a_new_build_leaves_the_solver_of_a_run_alone(lab):
    counting = SOLVER.replace("write(c, &gain, 8);", "write(c, &gain, 8), gain++;")
    parts = {"top": counting, "leave": START, "step": ASK + hold(lab)}
    lab.fmu("m", [Y, GAIN], **parts)
    lab.up(more=OWN)
    run = lab.submit(lab.scenario("run", {"a": TWO}))
    noted(lab.folder / "held")
    lab.fmu("m", [Y, GAIN, var("brand_new", 4, "parameter", 0)], **parts)
    until(lambda: "brand_new" in lab.convoy("models", "s/m").stdout)
    release(lab)
    assert lab.columns(run)["a.y"][1:] == list(range(2, 12))


def test_a_unit_is_rebuilt_while_another_of_its_run_has_the_same_port(lab):  # bug 628
    lab.fmu("m", [U, Y, GAIN], top=SOLVER, leave=START, step=ASK + hold(lab))
    lab.up(more=OWN + "cores = 4")
    run = lab.submit(lab.scenario("run", {"a": TWO, "b": SEVEN}, [("a.y", "b.u")]))
    noted(lab.folder / "held").kill()
    release(lab)
    assert [values(lab, run, unit) for unit in "ab"] == [{2}, {7}]


def test_a_unit_that_moves_on_its_machine_does_not_find_its_port_in_use(lab):  # bug 629
    step = f'R[2] = R[9]; if (R[3] == 2 && !access("{lab.write("gate", "")}", F_OK)) usleep(20000);'
    start = "R[9] = R[3] * on_port(5000, R[3]);"
    lab.fmu("m", [U, Y, GAIN], top=SOLVER, leave=start, step=step)
    lab.up(hosts=2, more=OWN + "cores = 4\ndefaults.seats = 9")
    run = lab.submit(lab.scenario("run", {"a": TWO, "b": SEVEN}, [("a.y", "b.u")], stop=1000))
    host = lab.wait(run, lambda status: (status["saved_step"] or 0) > 0)["units"]["b"]["host"]
    assert not lab.convoy("host", "drain", "--config", lab.dir / f"nodes/{host}/host.toml").returncode
    moved = lab.wait(run, lambda status: status["units"]["b"]["host"] not in (host, None))
    release(lab)
    assert moved["state"] == "running" and not moved["recoveries"]
    assert [values(lab, run, unit) for unit in "ab"] == [{2}, {7}]


def test_an_instance_is_rebuilt_if_its_forwarder_is_killed(lab):  # bug 822
    """It is waiting for its server just then, and would go on without."""
    with licence_server() as (tcp, _, asked):
        dial, gate = f'dial("localhost", "{tcp}", SOCK_STREAM)', lab.write("gate", "")
        step = f"""if (R[3] == 2 && m->s.k == 10 && !access("{gate}", F_OK))
                write(N[0] = {dial}, &(double){{9}}, 8), read(N[0], R, 8), read(N[0], R, 8), R[2] = 0;
            else R[2] = doubled({dial}, R[3]);"""
        lab.fmu("m", [Y, GAIN], top=CLIENT, step=step)
        lab.up(more=f'defaults.forward = ["localhost:{tcp}"]')
        run = lab.submit(lab.scenario("run", {"a": TWO}))
        until(lambda: 9 in asked)
        release(lab)
        calls = psutil.net_connections("tcp")
        (forwarder,) = {each.pid for each in calls if each.pid and each.raddr == ("127.0.0.1", tcp)}
        os.kill(forwarder, signal.SIGKILL)
        assert values(lab, run) == {4}


def test_an_answer_that_its_server_breaks_off_does_not_look_whole(lab):  # bug 823
    def break_off():
        with server.accept()[0] as peer:
            peer.send(b"abc"), peer.recv(1)
            peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))

    with ThreadPoolExecutor() as pool, socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        start = f"""int s = dial("localhost", "{port}", SOCK_STREAM);
            read(s, m->text, 3), write(s, "+", 1), R[2] = read(s, m->text, 3);"""
        lab.fmu("m", [Y], top=CLIENT, leave=start)
        lab.scenario("run", {"a": "m"})
        server.settimeout(60), pool.submit(break_off)
        assert lab.reference("--forward", f"localhost:{port}")["a.y"][-1] == -1
