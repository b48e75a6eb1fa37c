"""No instance talks to the solver of another, and each reaches the servers that its owner has listed."""

import ctypes
import json
import socket
import socketserver
import struct
import subprocess
import threading
from contextlib import contextmanager

import pytest
from host.sandbox.test_fixed_paths import findings, host_file
from msgspec.structs import replace
from support.lab import GAIN, U, Y
from support.solvers import OWN, SOLVER, needs_namespaces, two_runs
from support.solvers import port as port
from support.waiting import until

from convoy.fmi.package.model import Access
from convoy.fmi.probe.describe import unpack
from convoy.fmi.probe.qualify import probe
from convoy.fmi.sandbox import namespaces
from convoy.host.owner.config import Policy

STARTS = {
    "port": "on_port(5000, R[3]);",
    "port that no probe sees": "on_port(R[3] > 1 ? 5000 : 0, R[3]);",
    "port that it could do without": "if (!on_port(5000, R[3])) on_port(0, 1);",
    "undumpable": "prctl(PR_SET_DUMPABLE, 0), on_port(5000, R[3]);",
    "abstract socket": 'on_name("solver", R[3]);',
}
# Its socket is connected long before it asks, and it starts a solver only if none answers.
BY_DATAGRAM = {
    "leave": """at.in = (struct sockaddr_in){AF_INET, htons(5000), {htonl(INADDR_LOOPBACK)}};
        connect(N[0] = socket(AF_INET, SOCK_DGRAM, 0), &at.any, size = sizeof at.in);""",
    "step": """while (send(N[0], "?", 1, 0), recv(N[0], &R[2], 8, 0) != 8) {
        int l = socket(AF_INET, SOCK_DGRAM, 0);
        if (bind(l, &at.any, size)) return 3;
        if (!fork()) for (char c;;)
            recvfrom(l, &c, 1, 0, &at.any, &size), sendto(l, &R[3], 8, 0, &at.any, size);
    }""",
}
CLIENT = """#include <netdb.h>
#include <sys/wait.h>
static int dial(const char *host, const char *port, int type) {
    struct addrinfo *found, hints = {.ai_socktype = type};
    if (getaddrinfo(host, port, &hints, &found)) return -1;
    for (int s; found; found = found->ai_next, close(s))
        if (!connect(s = socket(found->ai_family, type, 0), found->ai_addr, found->ai_addrlen)) return s;
    return -1;
}
static double doubled(int s, double x) {
    double answer = send(s, &x, 8, MSG_NOSIGNAL) == 8 && read(s, &x, 8) == 8 ? x : 0;
    return close(s), answer;
}"""


@needs_namespaces
def test_a_run_finishes_with_its_own_solver_while_another_has_that_port(lab):
    assert two_runs(lab, STARTS["port"]) == [{2}, {7}]


@needs_namespaces
def test_each_unit_gets_the_values_of_its_own_solver(lab):
    models = [{"leave": start, "step": "if (!ask(&R[2])) return 3;"} for start in STARTS.values()]
    units = {}
    for number, parts in enumerate([*models, BY_DATAGRAM]):
        lab.fmu(f"m{number}", [U, Y, GAIN], top=f"#include <sys/prctl.h>\n{SOLVER}", **parts)
        units |= {f"u{number}_{gain}": (f"m{number}", f"parameters.gain = {gain}") for gain in (2, 7)}
    lab.up(more=OWN)
    found = lab.run(units, [("u0_2.y", "u0_7.u"), ("u0_7.y", "u0_2.u")])
    assert [set(found[f"{unit}.y"][1:]) for unit in units] == [{2}, {7}] * (len(models) + 1)
    assert found == lab.reference("--network", "own")


# A program with a quick timer has a port for a moment, again and again: a fixed one, or one by chance.
BUSY = """#include <arpa/inet.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>
static void tick(int signal) {}
int main(void) {
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0), ualarm(200, 200), srand(getpid());
    for (int i = 0, s; i < 5000; i++, close(s)) {
        struct sockaddr_in at = {AF_INET, htons(5000 + i % 2 * rand() % 99), {htonl(INADDR_LOOPBACK)}};
        s = socket(AF_INET, SOCK_DGRAM, 0);
        if (bind(s, (void *)&at, sizeof at) || connect(s, (void *)&at, sizeof at)) return 1;
    }
    return 6;
}"""


@needs_namespaces
def test_no_call_of_a_program_is_interrupted_or_meets_the_passing_port_of_another(lab):
    subprocess.run(["cc", lab.write("busy.c", BUSY), "-o", busy := lab.folder / "busy"], check=True)
    start = 'char it[3000]; sprintf(it, "%s/busy", m->resources + 7); R[2] = system(it) >> 8;'
    lab.fmu("m", [Y], leave=start, files={"resources/busy": busy.read_bytes()})
    lab.up(more=OWN)
    found = lab.run(dict.fromkeys("abc", "m"))
    assert [found[f"{unit}.y"][-1] for unit in "abc"] == [6, 6, 6]


@contextmanager
def licence_server(host="127.0.0.1"):
    """It doubles numbers, by TCP and UDP. Gives its two ports, and a list of what it was asked by TCP."""
    asked = []

    def doubled(data):
        return struct.pack("d", 2 * struct.unpack("d", data)[0])

    def talk(peer, *_):
        while data := peer.recv(8):
            asked.extend(struct.unpack("d", data))
            peer.send(doubled(data))

    with (
        socketserver.ThreadingTCPServer((host, 0), talk) as tcp,
        socketserver.UDPServer((host, 0), lambda got, peer, _: got[1].sendto(doubled(got[0]), peer)) as udp,
    ):
        for server in tcp, udp:
            threading.Thread(target=server.serve_forever, args=(0.02,)).start()
        try:
            yield tcp.server_address[1], udp.server_address[1], asked
        finally:
            tcp.shutdown(), udp.shutdown()


def licensed(lab, host, tcp, udp):
    """It gives 6 if both ways work, and goes on with less if they do not."""
    calls = (
        f'doubled(dial("{host}", "{tcp}", SOCK_STREAM), 1) + doubled(dial("{host}", "{udp}", SOCK_DGRAM), 2)'
    )
    lab.fmu("m", [Y], top=CLIENT, step=f"R[2] = {calls};")
    lab.scenario("run", {"a": "m"}, stop=30)  # more senders than the forwarder remembers


@needs_namespaces
def test_a_model_that_misses_its_server_is_not_offered_until_that_is_forwarded(lab):
    with licence_server() as (tcp, udp, asked):
        licensed(lab, "localhost", tcp, udp)
        lab.fmu("other", [Y])
        lab.up(more=f'defaults.forward = ["localhost:{udp}"]')
        assert lab.convoy("submit", "run.toml").returncode == 2
        qualified = lab.convoy("qualify", "models/s/m.fmu", "--steps", 100, "--forward", f"localhost:{udp}")
        for said in findings(lab), qualified.stdout:
            assert f'forward = ["localhost:{tcp}"]' in " ".join(said.split())
        assert not asked
        with host_file(lab).open("a") as file:
            file.write(f'\n[policy.m]\nforward = ["localhost:{tcp}", "localhost:{udp}"]\n')
        until(lambda: not lab.convoy("models", "s/m").returncode)
        assert set(lab.run({"a": "m"})["a.y"][1:]) == {6}
        assert "forward" not in findings(lab).replace(str(lab.folder), "")
        assert set(lab.reference("--network", "host")["a.y"][1:]) == {6}


@needs_namespaces
@pytest.mark.own_mounts
def test_a_server_on_another_machine_keeps_its_name_and_its_address(lab):
    """The test has a network of its own, in which that machine is made up."""
    with namespaces.entering(own_ipc=False, own_network=True, sees_later_mounts=False):
        namespaces.add_address(socket.AF_INET, "192.0.2.7")
        namespaces.cover("/etc/hosts", str(lab.write("hosts", "192.0.2.7 licences.test\n")))
    with licence_server("192.0.2.7") as (tcp, udp, _):
        for host in "licences.test", "192.0.2.7":
            licensed(lab, host, tcp, udp)
            found = lab.reference("--forward", f"licences.test:{tcp}", "--forward", f"{host}:{udp}")
            assert set(found["a.y"][1:]) == {6}
        with pytest.raises(AssertionError, match=f"192.0.2.7:{tcp}"):
            lab.reference("--forward", f"licences.test:{udp}", "--network", "own")
    for command in ("qualify", "models/s/m.fmu"), ("reference", "run.toml", "-o", "out.csv"):
        done = lab.convoy(*command, "--forward", "misspelt.test:1")
        said = " ".join((done.stdout + done.stderr).split())
        assert done.returncode and "misspelt.test cannot be found" in said and "Traceback" not in said


@needs_namespaces
def test_a_licence_that_is_given_back_in_the_last_moment_reaches_its_server(lab):
    with licence_server() as (tcp, _, asked):
        start = f'N[0] = dial("localhost", "{tcp}", SOCK_STREAM); R[2] = wait(0);'
        lab.fmu("m", [Y, GAIN], top=CLIENT, leave=start, free="write(N[0], &R[3], 8);")
        lab.up(more=f'defaults.forward = ["localhost:{tcp}"]')
        assert lab.run({"a": ("m", "parameters.gain = 7")})["a.y"][-1] == -1  # it has no child to wait for
        until(lambda: asked.count(7) == 2, 30)


@needs_namespaces
def test_a_call_of_a_server_that_is_down_fails(lab, port):
    lab.fmu("m", [Y], top=CLIENT, step=f'R[2] = 1 + doubled(dial("localhost", "{port}", SOCK_STREAM), 1);')
    done = lab.convoy(
        "reference", lab.scenario("run", {"a": "m"}), "-o", "o.csv", "--forward", f"localhost:{port}"
    )
    assert lab.read("o.csv")["a.y"][-1] == 1 and "was not forwarded" in done.stderr


@needs_namespaces
def test_a_run_and_the_reference_fail_if_a_model_misses_a_server_that_no_probe_called(lab):  # bug 820
    step = 'if (R[3] > 1 && m->s.k == 10) R[2] = dial("localhost", "5053", SOCK_STREAM);'
    lab.fmu("m", [U, Y, GAIN], top=CLIENT, step=step)
    lab.up()
    for wires in [], [("a.y", "b.u"), ("b.y", "a.u")]:
        status = lab.wait(
            lab.submit(lab.scenario("run", {"a": "m", "b": ("m", "parameters.gain = 2")}, wires))
        )
        assert status["state"] == "failed" and status["saved_step"] < 10
        assert '"b" (s/m) called a server' in status["error"]
    with pytest.raises(AssertionError, match="b failed, as it calls"):
        lab.reference()
    assert lab.reference("--absent", "localhost:5053")["b.y"][-1] == -1


@needs_namespaces
def test_a_missed_server_is_named_beside_one_that_answers(lab):  # bug 821
    calls = 'for (int i = 0; i < 2000; i++) ask(R); dial("127.0.0.9", "5053", SOCK_STREAM);'
    lab.fmu("m", [Y], top=f"{SOLVER}\n{CLIENT}", leave=f"on_port(5000, 1); {calls}")
    done = lab.convoy("reference", lab.scenario("run", {"a": "m"}), "-o", "o.csv")
    assert done.returncode and 'forward = ["127.0.0.9:5053", "localhost:5000"]' in " ".join(
        done.stderr.split()
    )


FILE = 'at.un = (struct sockaddr_un){AF_UNIX, "%s"}, size = sizeof at.un, ask(R);'
VACANT = "at.in = (struct sockaddr_in){AF_INET, htons(5053), {htonl(INADDR_LOOPBACK)}};"
DATAGRAMS = "socket(AF_INET, SOCK_DGRAM, 0)"
USES = {
    "after a long wait": (
        'for (int i = 0; i < 2000; i++) dial("localhost", "5000", SOCK_STREAM);'
        'dial("localhost", "5053", SOCK_STREAM), on_port(5000, 1), ask(R);',
        "localhost:5053",
    ),
    "socket file": (FILE % "/run/licences", 'shared_paths = ["/run/licences"]'),
    "abstract socket": ('at.un = (struct sockaddr_un){AF_UNIX, "\\0licences"}, size = 11, ask(R);', "Unix"),
    "connected datagram": ('doubled(dial("127.0.0.1", "5053", SOCK_DGRAM), 1);', "localhost:5053"),
    "sendto": (f'{VACANT} sendto({DATAGRAMS}, "?", 1, 0, &at.any, 16);', "localhost:5053"),
    "sendmsg": (f"{VACANT} sendmsg({DATAGRAMS}, &(struct msghdr){{&at, 16}}, 0);", "localhost:5053"),
    "waits to be called": ("listen(socket(AF_INET, SOCK_STREAM, 0), 1);", "server of its own"),
    "waits for a datagram": (f"{VACANT} bind({DATAGRAMS}, &at.any, 16);", "server of its own"),
    "a program": ("system(\"bash -c 'echo >/dev/udp/127.0.0.1/5053'\");", "localhost:5053"),
    "libc's own": (
        'getpwuid(0), syslog(LOG_DEBUG, "m"), gethostid(), system("bash -c id >/dev/null");',
        None,
    ),
}


@needs_namespaces
@pytest.mark.parametrize(("calls", "named"), USES.values(), ids=USES)
def test_each_use_of_a_socket_that_is_not_declared_is_named(lab, calls, named):  # bug 821
    top = f"#include <pwd.h>\n#include <syslog.h>\n{SOLVER}\n{CLIENT}"
    found = probe(unpack(lab.fmu("m", [Y], top=top, leave=calls), lab.folder / "unpacked"))
    assert not found.problem and (named in found.missed_server if named else found.missed_server is None)


@needs_namespaces
def test_a_model_may_ask_for_its_machines_ipv6_address(lab):  # bug 1283
    calls = "char name[99]; gethostname(name, 99), gethostbyname2(name, AF_INET6);"
    assert not probe(
        unpack(lab.fmu("m", [Y], top=CLIENT, leave=calls), lab.folder / "unpacked")
    ).missed_server


@needs_namespaces
@pytest.mark.parametrize(
    "access",
    [Access(forward=(("localhost", 1),), network="own"), Access(network="host")],
    ids=["own", "host"],
)
def test_a_declared_model_may_call_what_it_serves_itself_and_no_unlisted_server(lab, access):  # bug 821
    own = f"on_port(0, 1), ask(R); {FILE % '/tmp/solver'} serve(1), ask(R); {FILE % '/run/licences'}"
    if access.forward:
        own += 'dial("localhost", "5000", SOCK_STREAM), on_port(5000, 1), dial("localhost", "5053", 2);'
    fmu = lab.fmu("m", [Y], top=f"{SOLVER}\n{CLIENT}", leave=own)
    said = probe(replace(unpack(fmu, lab.folder / "unpacked"), access=access)).missed_server
    unlisted = 'calls what `forward = ["localhost:5053"]` lists, and ' * bool(access.forward)
    assert said.startswith(f'it {unlisted}calls what `shared_paths = ["/run/licences"]` lists. If')


OPTIONAL = {
    "localhost:5053": 'dial("127.0.0.1", "5053", SOCK_STREAM);',
    "192.0.2.7:27000": 'dial("192.0.2.7", "27000", SOCK_STREAM);',
    "/run/licences": FILE % "/run/licences",
    "./licences": FILE % "licences",
    "@licences": USES["abstract socket"][0],
    "DNS": 'dial("licences.test", "27000", SOCK_STREAM);',
}


@needs_namespaces
@pytest.mark.parametrize("network", ["own", None])
def test_a_probe_names_each_server_that_is_neither_forwarded_nor_absent(lab, network):  # bug 821
    fmu = lab.fmu("m", [Y], top=f"{SOLVER}\n{CLIENT}", leave="".join(OPTIONAL.values()))
    model = unpack(fmu, lab.folder / "unpacked")

    def missed(*absent):
        return probe(replace(model, access=Policy(absent=absent, network=network).access())).missed_server

    assert f"add `absent = {json.dumps(sorted(OPTIONAL))}`" in missed()
    assert missed(*OPTIONAL) is None
    by_name = "[::1]:5053", "Licences.test:27000", *list(OPTIONAL)[1:-2]
    assert missed(*by_name).endswith('add `absent = ["@licences"]`')


@needs_namespaces
def test_a_model_with_its_own_network_is_offered_once_its_optional_server_is_listed(lab):  # bug 821
    step = 'R[2] = dial("localhost", "5053", SOCK_STREAM) < 0 && ask(R);'
    lab.fmu("m", [Y], top=f"{SOLVER}\n{CLIENT}", leave="on_port(5000, 1);", step=step)
    lab.fmu("other", [Y])
    lab.up(more=OWN)
    assert lab.convoy("submit", lab.scenario("run", {"a": "m"})).returncode == 2
    line = 'absent = ["localhost:5053"]'
    assert line in " ".join(findings(lab).split())
    with host_file(lab).open("a") as file:
        file.write(f"\n[policy.m]\n{line}\n")
    until(lambda: not lab.convoy("models", "s/m").returncode)
    assert lab.run({"a": "m"})["a.y"][-1] == 1


def test_a_licence_that_is_tied_to_the_machine_finds_its_host_id(lab):  # bug 824
    lab.fmu("m", [Y], step="R[2] = (int)gethostid();")
    lab.scenario("run", {"a": "m"})
    assert lab.reference()["a.y"][-1] == ctypes.CDLL(None).gethostid()


@pytest.mark.parametrize(
    "address", ["licences", "27000@licences", "licences:0", "0.0.0.0:1", "[::]:1", "224.0.0.1:1", "1.2.3:1"]
)
def test_only_one_servers_address_can_be_forwarded(address):
    sound = "Licences.example.com:27000", "[::1]:1", "10.0.0.5:2"
    assert Policy(forward=sound).access().forward[1:] == (("::1", 1), ("10.0.0.5", 2))
    for key in "forward", "absent":
        with pytest.raises(ValueError, match=f"{key}: .* is not one server's address"):
            Policy(**{key: (*sound, address)})
