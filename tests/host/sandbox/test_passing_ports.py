"""Models that have a port only for a moment, or share one on purpose."""

import pytest
from msgspec.structs import replace
from support.lab import GAIN, U, Y
from support.solvers import PARTS
from support.solvers import port as port

from convoy.fmi.package.model import Ports
from convoy.fmi.probe.describe import unpack
from convoy.fmi.probe.qualify import probe

FREE_PORT = """int l = listener(0), n = sizeof at;
    getsockname(l, &at, &n), close(l);
    while ((l = listener(ntohs(at.sin_port))) < 0) l = listener(0), getsockname(l, &at, &n), close(l);
    int c = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(c, &at, sizeof at)) return 3;
    int s = accept(l, 0, 0);
    write(s, &R[3], 8), read(c, &R[2], 8), close(c), close(s), close(l);"""


def test_two_units_that_ask_for_a_free_port_in_each_step_finish(lab):
    lab.fmu("m", [Y, GAIN], top=PARTS, step=FREE_PORT)
    lab.up(more="cores = 4")
    units = {"a": ("m", "parameters.gain = 2"), "b": ("m", "parameters.gain = 7")}
    run = lab.submit(lab.scenario("run", units, step=0.001, stop=0.3))
    assert lab.wait(run, seconds=90)["state"] == "finished"
    assert [set(lab.columns(run)[name][1:]) for name in ("a.y", "b.y")] == [{2}, {7}]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 461: it passes for a clash")
def test_a_unit_asks_the_server_of_another_unit_of_its_run(lab, port):
    serve = f"""int l = listener({port});
        if (l >= 0 && !fork()) for (int c;; close(c)) write(c = accept(l, 0, 0), &R[3], 8);
        close(l);"""
    ask = f"""at = (struct sockaddr_in){{AF_INET, htons({port}), {{htonl(INADDR_LOOPBACK)}}}};
        if (R[3] == 2 && t < 0.05 && !ask(&R[2])) return 3;"""
    lab.fmu("server", [Y, GAIN], top=PARTS, leave=serve)
    lab.fmu("client", [U, Y, GAIN], top=PARTS, step=ask)
    lab.up(more="cores = 4")
    units = {"a": ("server", "parameters.gain = 5"), "b": ("client", "parameters.gain = 2")}
    run = lab.submit(lab.scenario("run", units, [("a.y", "b.u")]))
    assert lab.wait(run, seconds=25)["state"] == "finished"
    assert set(lab.columns(run)["b.y"][1:]) == {5}


class Refused(Exception):
    """At submission, for a limit of one instance."""


@pytest.mark.xfail(strict=True, raises=Refused, reason="bug 462: it is limited to one instance")
@pytest.mark.parametrize("kind", ["SOCK_STREAM", "SOCK_DGRAM"])
def test_two_units_that_each_have_one_port_for_a_moment_finish(lab, port, kind):
    start = (
        f"int l; while ((l = listener({port})) < 0) if (++R[9] > 99) return 3; else usleep(9999); close(l);"
    )
    top = PARTS.replace("SOCK_STREAM", kind).replace("!listen(l, 9)", "(listen(l, 9), 1)")
    lab.fmu("m", [Y, GAIN], top=top, leave=start)
    lab.up(more="cores = 4")
    done = lab.convoy("submit", lab.scenario("run", {"a": "m", "b": "m"}), "--wait")
    if done.returncode and "could never start" in done.stderr:
        raise Refused(done.stderr)
    assert not done.returncode, done.stderr


@pytest.mark.parametrize("trials", [2, 99])
def test_a_port_that_only_the_first_trials_asked_for_was_picked_by_chance(lab, port, trials):
    count = lab.write("count", "")
    start = f"""FILE *f = fopen("{count}", "a"); fputc('.', f);
        if (listener(ftell(f) <= {trials} ? {port} : 0) < 0) return 3;
        fclose(f);"""
    model = unpack(lab.fmu("m", [Y], top=PARTS, leave=start), lab.folder / "unpacked")
    found = probe(replace(model, shared_paths=(str(lab.folder),)))
    assert (found.ports, found.problem) == (Ports(needed=(f"port {port}",) * (trials > 2)), None)
