"""Habits of models that are, or were, hard for hosts. Each has a file in journal/bugs."""

import json
import socket
import subprocess

import psutil
import pytest
from broker.runs.test_reruns_fleet import install
from broker.runs.test_reruns_fleet import start as start
from host.sandbox.test_child_programs import START
from host.sandbox.test_child_programs import solvers as solvers
from support import windows
from support.lab import GAIN, U, Y, source
from support.solvers import needs_namespaces
from support.waiting import find, until

from convoy.client.api import Client

DIAL = """#include <arpa/inet.h>
static int answers(void) {
    struct sockaddr_in to = {AF_INET, htons(%d), {htonl(INADDR_LOOPBACK)}};
    int s = socket(AF_INET, SOCK_STREAM, 0), failed = connect(s, (void *)&to, sizeof to);
    return close(s), !failed;
}"""


def still_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture
def dial():
    with socket.create_server(("127.0.0.1", 0)) as server:
        yield DIAL % server.getsockname()[1]


@needs_namespaces
def test_a_model_with_its_own_network_does_not_finish_without_a_server_that_no_probe_called(lab, dial):
    lab.fmu("m", [Y, GAIN], top=dial, step="R[2] = R[3] > 1 && answers();")
    lab.up(more='defaults.network = "own"')
    run = lab.submit(lab.scenario("run", {"a": ("m", "parameters.gain = 2")}))
    assert "has not listed" in lab.wait(run)["error"]  # bug 4025


@needs_namespaces
@still_open("bug 5790: with its own network and no `forward`, its programs are watched only in its probe")
def test_nor_if_its_program_calls_that_server(lab, dial):
    main = "#include <unistd.h>\n" + dial + "int main(void) { return !answers(); }"
    subprocess.run(["cc", lab.write("ask.c", main), "-o", program := lab.folder / "ask"], check=True)
    step = 'char it[3000]; sprintf(it, "%s/ask", m->resources + 7); R[2] = R[3] > 1 && !system(it);'
    lab.fmu("m", [Y, GAIN], step=step, files={"resources/ask": program.read_bytes()})
    lab.up(more='defaults.network = "own"')
    assert lab.wait(lab.submit(lab.scenario("run", {"a": ("m", "parameters.gain = 2")})))["state"] == "failed"


@needs_namespaces
def test_a_call_of_an_unlisted_server_after_the_stop_does_not_count(lab, dial):  # bug 2060
    lab.fmu("m", [Y], top=dial, step="if (++R[2] > 101) answers();")
    lab.up()
    stop = '[stops.full]\nsignal = "a.y"\nmax = 100'
    file = lab.scenario("run", {"a": "m"}, step=1, stop=1000, more=stop)
    for _ in range(3):  # a slice may end at the stop by chance
        assert lab.wait(lab.submit(file))["error"] is None


@needs_namespaces
@pytest.mark.parametrize("wires", [[], [("a.y", "b.u"), ("b.y", "a.u")]], ids=["alone", "in a loop"])
def test_a_run_fails_at_the_step_that_calls_an_unlisted_server(lab, dial, wires):  # bug 2060
    lab.fmu("m", [U, Y, GAIN], top=dial, step="if (++R[2] == R[3] && R[3] > 1) answers();")
    units = {"a": ("m", "parameters.gain = 502"), "b": ("m", "parameters.gain = 500")}
    lab.up()
    status = lab.wait(lab.submit(lab.scenario("run", units, wires, step=1, stop=1000)))
    assert "at step 500" in status["error"] and status["saved_step"] == 499


@still_open("bug 274: a library that no probe loaded is in no platform")
def test_an_update_of_a_library_that_no_probe_saw_changes_the_platform(lab, start):
    before = start("t")
    lab.fleet("kill", "s-1").check_returncode()
    install(lab, "2 * t")
    lab.fleet("start", "s-1").check_returncode()
    after = lab.wait(lab.submit("run.toml"))
    with Client(lab.dir / "profile.toml") as client:
        old, new = (client.job(each["id"]).plan.groups[0].spec.units[0].platform for each in (before, after))
    assert old != new


@windows.needs_wine
@pytest.mark.parametrize("lacks_fmi", [False, True])
def test_a_windows_model_whose_sources_lack_its_solver_runs_under_wine(lab, lacks_fmi):  # bug 2070
    code = source([Y], top="double solve(double);", step="R[2] = solve(R[2]);")
    library = windows.dll(lab, code + "double solve(double x) { return x + 2; }")
    files = {"binaries/win64/m.dll": library, "sources/m.c": "double slope = 2;" if lacks_fmi else code}
    listed = {"inside": '<SourceFiles><File name="m.c"/></SourceFiles>'}
    lab.fmu("m", [Y], binary=False, files=files, xml=listed)
    lab.scenario("run", {"a": "m"}, step=1, stop=3)
    assert lab.reference()["a.y"] == [0, 2, 4, 6]


@needs_namespaces
def test_a_program_that_resets_its_limits_ends_with_its_model(lab, solvers):
    reset = "setsid(); setrlimit(RLIMIT_LOCKS, &(struct rlimit){RLIM_INFINITY, RLIM_INFINITY});"
    leave = (START % (lab.folder / "solvers")).replace("setsid();", reset)
    lab.fmu("m", [Y], top="#include <sys/resource.h>", leave=leave)
    lab.scenario("run", {"a": "m"})
    lab.reference()
    until(lambda: solvers.alive() or not any(psutil.pid_exists(pid) for _, pid in solvers.started()))
    assert not solvers.alive()


def test_the_reference_shows_what_a_model_logs_as_it_ends(lab):  # bug 2428
    lab.fmu("m", [Y], end='sleep(20); fputs("closing words", stderr);')
    done = lab.convoy("reference", lab.scenario("run", {"a": "m"}), "-o", "out.csv", "--once")
    done.check_returncode()
    assert "closing words" in done.stderr


def test_nor_is_it_lost_if_many_models_end_slowly(lab):  # bug 2984
    lab.fmu("m", [Y], end='sleep(4); fputs("closing words", stderr);')
    scenario = lab.scenario("run", dict.fromkeys("abcd", "m"))
    done = lab.convoy("reference", scenario, "-o", "out.csv", "--once", "--hang-timeout", "14")
    assert done.stderr.count("closing words") == 4


def test_a_model_that_never_ends_keeps_its_rows_in_the_reference(lab):  # bug 2428
    lab.fmu("m", [Y], step="R[2] += 1;", end="for (;;) pause();")
    lab.scenario("run", {"a": "m"})
    assert lab.reference("--hang-timeout", "10")["a.y"][-1] == 10


@pytest.mark.parametrize("images", ["true", "false"])
def test_usage_gives_a_busy_model_more_cpu_than_an_idle_one_in_its_group(lab, images):  # bug 3610
    lab.fmu("busy", [U, Y], step="for (volatile int i = 0; i < 9999999; i++);")
    lab.fmu("idle", [U, Y], step="usleep(20000);")
    lab.up(more=f"defaults.images = {images}")
    lab.columns(lab.submit(lab.scenario("run", {"a": "busy", "b": "idle"}, [("a.y", "b.u"), ("b.y", "a.u")])))
    host = next(find(lab.dir, "s-1/host.toml"))
    sums = until(lambda: json.loads(lab.convoy("host", "usage", "--json", "--config", host).stdout)["usage"])
    cpu_s = {each["model"]: each["cpu_s"] for each in sums}
    assert cpu_s["busy"] > 3 * cpu_s["idle"] > 0
