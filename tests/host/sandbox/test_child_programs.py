"""The programs that a model starts end with the process that ran the model, however that ends."""

import os
import subprocess
from contextlib import suppress

import psutil
import pytest
from support import refusing
from support.lab import GAIN, Y
from support.solvers import needs_namespaces
from support.waiting import until

from convoy.fmi.sandbox import confinement, landlock

# The solver leaves its parent, its session and its environment behind. The line names the worker and it.
START = """int told[2], solver; pipe(told);
    if (!fork()) {
        setsid();
        if (!(solver = fork())) close(0), close(1), close(2), execle("/bin/sleep", "sleep", "600", NULL, NULL);
        write(told[1], &solver, sizeof solver), _exit(0);
    }
    read(told[0], &solver, sizeof solver);
    FILE *list = fopen("%s", "a"); fprintf(list, "%%d %%d\\n", getpid(), solver); fclose(list);
"""  # noqa: E501


class Solvers:
    def __init__(self, lab):
        self._list = lab.write("solvers", "")
        lab.fmu("m", [Y, GAIN], leave=START % self._list, step="if (R[3] > 1) usleep(20000);")

    def started(self):
        """The pids of each one's worker, and its own."""
        return [tuple(map(int, line.split())) for line in self._list.read_text().splitlines()]

    def alive(self):
        found = set()
        for _, pid in self.started():
            with suppress(psutil.NoSuchProcess):
                if psutil.Process(pid).cmdline() == ["sleep", "600"]:
                    found.add(pid)
        return found


@pytest.fixture
def solvers(lab):
    yield (solvers := Solvers(lab))
    lab.down()
    for pid in solvers.alive():
        psutil.Process(pid).kill()


def test_none_outlives_a_probe_a_run_or_the_reference(lab, solvers):
    for deed in lab.up, lambda: lab.run({"a": "m"}), lab.reference:
        before = len(solvers.started())
        deed()
        assert len(solvers.started()) > before
        until(lambda: not solvers.alive())


@needs_namespaces
@pytest.mark.parametrize(("limit", "generations_up"), [(-1, 0), (1000, 0), (-1, 1), (-1, 2)])
def test_nor_does_one_that_sets_its_own_limits_and_user(lab, solvers, limit, generations_up):  # bug 2424
    escape = f"setsid(), setrlimit(RLIMIT_LOCKS, &(struct rlimit){{{limit}, {limit}}}), setuid(65534);"
    leave = (START % (lab.folder / "solvers")).replace("setsid();", escape)
    lab.fmu("m", [Y, GAIN], top="#include <sys/resource.h>", leave=leave, step="if (R[3] > 1) usleep(20000);")
    test_nor_a_killed_process_while_other_workers_keep_theirs(lab, solvers, generations_up)
    lab.fleet("kill", "s-1")
    until(lambda: not solvers.alive())  # nor those of its probe


def ends_with_the_reference(lab, solvers):
    escape = "setsid(), setrlimit(RLIMIT_LOCKS, &(struct rlimit){-1, -1}), setuid(65534);"
    leave = (START % (lab.folder / "solvers")).replace("setsid();", escape)
    leave = leave.replace("execle(", "closefrom(0), prctl(PR_SET_DUMPABLE, 0), pause(), execle(")
    lab.fmu("m", [Y], top="#include <sys/resource.h>\n#include <sys/prctl.h>", leave=leave)
    lab.scenario("run", {"a": "m"})
    lab.reference()

    def alive():  # one that was killed sleeps no more
        for _, pid in solvers.started():
            with suppress(psutil.NoSuchProcess):
                if (process := psutil.Process(pid)).status() == psutil.STATUS_SLEEPING:
                    yield process

    for process in (left := list(alive())):
        process.kill()
    assert solvers.started() and not left


@needs_namespaces
def test_nor_one_that_its_host_may_not_trace(lab, solvers):  # bug 3365
    if not os.geteuid():
        lab.prefix = ["setpriv", "--bounding-set=-sys_ptrace,-sys_resource"]
    ends_with_the_reference(lab, solvers)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="bug 3491: only its limit marks it")
def test_nor_one_that_sets_its_own_limits_without_namespaces(lab, solvers, monkeypatch):
    monkeypatch.setenv(confinement.UNCONFINED, "1")
    lab.prefix = refusing.prefix("unshare")
    ends_with_the_reference(lab, solvers)


@pytest.mark.parametrize("generations_up", [0, 1, 2], ids=["worker", "fork server", "agent"])
def test_nor_a_killed_process_while_other_workers_keep_theirs(lab, solvers, generations_up):
    lab.up()
    pairs = []
    for name in "other", "run":
        run = lab.submit(lab.scenario(name, {"a": ("m", "parameters.gain = 2")}, stop=10_000))
        lab.wait(run, lambda status: (status.get("computed_step") or 0) > 0)
        pairs.append(solvers.started()[-1])
    (_, others), (worker, solver) = pairs
    assert {others, solver} <= solvers.alive()
    process = psutil.Process(worker)
    [process, *process.parents()][generations_up].kill()
    until(lambda: solver not in solvers.alive())
    if generations_up:
        until(lambda: others not in solvers.alive())
    else:
        assert others in solvers.alive()


@pytest.mark.parametrize("command", [("kill", "s-1"), ("down",)])
def test_nor_a_host_of_a_fleet_whose_processes_are_all_killed_at_once(lab, solvers, command):
    lab.up()
    run = lab.submit(lab.scenario("run", {"a": ("m", "parameters.gain = 2")}, stop=10_000))
    lab.wait(run, lambda status: (status.get("computed_step") or 0) > 0)
    assert solvers.alive()
    lab.fleet(*command)
    until(lambda: not solvers.alive())


@needs_namespaces
@pytest.mark.skipif(landlock.version() < landlock.KNOWS_SIGNALS, reason="Landlock is too old")
def test_a_model_that_tidies_up_as_pkill_does_ends_no_solver_but_its_own(lab):  # bug 825
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as others:
        lab.fmu("m", [Y], top="#include <signal.h>", leave=f"kill({others.pid}, SIGTERM);")
        lab.scenario("run", {"a": "m"})
        lab.reference()
    assert others.returncode == 0


def test_a_model_can_interrupt_its_solver(lab):  # bug 600
    """A shell cannot trap a signal that was ignored when it began."""
    solver = "trap 'exit 7' INT; echo; for n in $(seq 50); do sleep 0.1; done"
    leave = f"""int ends[2], solver, status; char ready; pipe(ends);
        if (!(solver = fork())) dup2(ends[1], 1), execl("/bin/sh", "sh", "-c", "{solver}", NULL), _exit(9);
        read(ends[0], &ready, 1); kill(solver, SIGINT); waitpid(solver, &status, 0);
        R[5] = WEXITSTATUS(status);"""
    lab.fmu("m", [Y], top="#include <signal.h>\n#include <sys/wait.h>", leave=leave, step="R[2] = R[5];")
    assert lab.run({"a": "m"})["a.y"][-1] == lab.reference()["a.y"][-1] == 7
