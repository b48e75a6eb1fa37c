"""A model's sockets behave as they do in a plain loop, though its calls are watched."""

import contextlib
import os
import socket
import struct
import subprocess
import threading

import pytest
from support.lab import GAIN, U, Y
from support.solvers import PARTS, SOLVER, in_turn, two_runs
from support.solvers import port as port

TOP = """#include <arpa/inet.h>
#include <errno.h>
#include <signal.h>
#include <sys/time.h>
static int s;
static struct sockaddr_in A(int host, int port) {
    return (struct sockaddr_in){AF_INET, htons(port), {htonl(0x7f000000 + host)}};
}
static int udp(int port) {
    struct sockaddr_in a = A(1, port);
    s = socket(AF_INET, SOCK_DGRAM, 0);
    setsockopt(s, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){3}, sizeof(struct timeval));
    return bind(s, &a, sizeof a);
}
static int tell(int host, int port) {
    struct sockaddr_in a = A(host, port);
    return sendto(s, "?", 1, 0, &a, sizeof a) == 1;
}
static void tick(int n) {}
static void timer(int us, int flags) {
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick, .sa_flags = flags}, 0);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, us}, {0, us}}, 0);
}
"""
FIVE = struct.pack("d", 5)
GAIN_2 = {"a": ("m", "parameters.gain = 2")}


@contextlib.contextmanager
def serving(server, work):
    def loop():
        with contextlib.suppress(OSError):
            while not stopped.is_set():
                work()

    stopped = threading.Event()
    (thread := threading.Thread(target=loop)).start()
    try:
        yield server.getsockname()[1]
    finally:
        stopped.set()
        with contextlib.suppress(OSError):  # which wakes the thread all the same
            server.shutdown(socket.SHUT_RDWR)
        thread.join()
        server.close()


def peer(answers_to=None, at=("127.0.0.1", 0)):
    """For datagrams. Gives its port."""
    (server := socket.socket(type=socket.SOCK_DGRAM)).bind(at)
    return serving(
        server, lambda: server.recv(8) and answers_to and server.sendto(FIVE, ("127.0.0.1", answers_to))
    )


def values(lab, units=None):
    return set(lab.run(units or {"a": "m"})["a.y"][1:])


@pytest.mark.parametrize("is_same", [True, False])
def test_a_peer_may_use_the_same_port_number(lab, port, is_same):
    with peer(port, ("127.0.0.2", port * is_same)) as theirs:
        step = f"tell(2, {theirs}), recv(s, &R[2], 8, 0);"
        lab.fmu("m", [Y, GAIN], top=TOP, leave=f"if (udp({port})) return 3;", step=step)
        assert values(lab) == {5}


def test_a_model_may_check_who_answered(lab, port):
    start = f"""if (udp({port})) return 3;
        if (!fork()) for (;;) {{
            struct sockaddr_in f; socklen_t n = sizeof f; double x;
            if (recvfrom(s, &x, 8, 0, &f, &n) > 0) x = 5, sendto(s, &x, 8, 0, &f, n);
        }}
        close(s), udp(0);"""
    step = f"""struct sockaddr_in f; socklen_t n = sizeof f; double x; tell(1, {port});
        if (recvfrom(s, &x, 8, 0, &f, &n) == 8 && f.sin_port == htons({port})) R[2] = x;"""
    lab.fmu("m", [Y, GAIN], top=TOP, leave=start, step=step)
    assert values(lab) == {5}


def test_a_model_finds_that_its_suppliers_server_has_the_port(lab):
    server = socket.create_server(("127.0.0.1", 0))

    def answer():
        with server.accept()[0] as asked:
            asked.send(FIVE)

    with serving(server, answer) as port:
        start = f"""int l = listener({port});
            if (l >= 0 && !fork()) for (int c;; close(c)) write(c = accept(l, 0, 0), &R[3], 8);
            close(l);"""
        lab.fmu("m", [Y, GAIN], top=PARTS, leave=start, step="if (!ask(&R[2])) return 3;")
        assert values(lab) == {5}


@pytest.mark.parametrize("opens", ["1", "R[3] == 2"])
def test_a_port_that_only_some_parameters_use(lab, port, opens):
    with peer(port) as theirs:
        step = f"if (R[3] == 2) tell(1, {theirs}), recv(s, &R[2], 8, 0);"
        lab.fmu("m", [Y, GAIN], top=TOP, leave=f"if ({opens} && udp({port})) return 3;", step=step)
        lab.up(more="defaults.host_seats = 1")
        assert values(lab, GAIN_2) == {5}


@pytest.mark.parametrize("flags", ["0", "SA_RESTART"])
def test_a_timer_interrupts_no_datagram(lab, flags):
    with peer() as theirs:
        step = f"if (!tell(1, {theirs})) return 3; R[2] += 1;"
        lab.fmu("m", [Y, GAIN], top=TOP, leave=f"udp(0), timer(10000, {flags});", step=step)
        lab.up()
        status = lab.wait(lab.submit(lab.scenario("run", {"a": "m"}, step=0.001, stop=20)))
        assert status["state"] == "finished"


CALLS = """timer(100, 0);
    for (int i = 0; i < 300; i++) {{
        struct sockaddr_in a = A(1, {port});
        errors += !!udp(0) + !tell(1, {port}) + !!connect(s, &a, sizeof a), close(s);
        errors += connect(s = socket(AF_INET, SOCK_STREAM, 0), &a, sizeof a) && errno != ECONNREFUSED;
        close(s);
    }}
    timer(0, 0);"""


def test_nor_a_bind_or_a_connection_that_need_not_wait(lab, port):
    lab.fmu("m", [Y], top=TOP + "static int errors;", leave=CALLS.format(port=port), step="R[2] = errors;")
    lab.scenario("run", {"a": "m"})
    assert set(lab.reference()["a.y"][1:]) == {0}


@pytest.mark.xfail(raises=AssertionError, reason="bug 343: a program has libc's own calls, and it is a race")
def test_nor_those_of_a_program_that_it_starts(lab, port):
    main = f"#include <unistd.h>\nint main() {{ int errors = 0; {CALLS.format(port=port)} return !!errors; }}"
    program = compiled(lab, TOP + main, "-D_GNU_SOURCE")
    lab.fmu("m", [Y], leave=f'R[9] = system("{program}");', step="R[2] = R[9];")
    lab.scenario("run", {"a": "m"})
    assert set(lab.reference()["a.y"][1:]) == {0}


def test_but_it_ends_the_wait_for_a_server(lab):
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as full,
        socket.create_connection(at := full.getsockname()),
    ):
        start = f"""struct sockaddr_in a = A(1, {at[1]}); timer(50000, 0);
            R[9] = connect(socket(AF_INET, SOCK_STREAM, 0), &a, sizeof a) && errno == EINTR, timer(0, 0);"""
        lab.fmu("m", [Y], top=TOP, leave=start, step="R[2] = R[9];")
        lab.scenario("run", {"a": "m"})
        assert set(lab.reference()["a.y"][1:]) == {1}


@pytest.mark.parametrize("when", ["1", "R[3] > 1"])
def test_a_port_that_the_kernel_picked_may_be_bound_on_a_second_address(lab, when):
    start = f"""on_port(0, R[3]);
        struct sockaddr_in b = at.in; b.sin_addr.s_addr = htonl(0x7f000002);
        int l = socket(AF_INET, SOCK_STREAM, 0);
        if ({when}) bind(l, &b, sizeof b), listen(l, 9);"""
    lab.fmu("m", [Y, GAIN], top=SOLVER, leave=start, step="if (!ask(&R[2])) return 3;")
    assert values(lab, GAIN_2) == {2}


def test_a_socket_pair_may_take_the_place_of_a_connected_socket(lab, port):
    start = f"""struct sockaddr_in a = A(1, {port}); int pair[2];
        if (R[3] > 1) {{
            connect(s = socket(AF_INET, SOCK_DGRAM, 0), &a, sizeof a), close(s);
            socketpair(AF_UNIX, SOCK_DGRAM, 0, pair);
            if (udp({port})) return 3;
        }}"""
    lab.fmu("m", [Y, GAIN], top=TOP, leave=start, step="R[2] = 5;")
    assert values(lab, GAIN_2) == {5}


def compiled(lab, code, *options):
    program = lab.folder / "program"
    subprocess.run(["cc", *options, "-xc", "-", "-o", program], input=code, text=True, check=True)
    return program


# It needs no libc for 32 bits. It answers with the number whose digit its argument is.
NARROW = """
#define SYS(n, a, b, c, d, e) ({ long r; \\
    asm volatile("int $0x80" : "=a"(r) : "a"(n), "b"(a), "c"(b), "d"(c), "S"(d), "D"(e) : "memory"); r; })
asm(".globl _start; _start: push 8(%esp); call run");
unsigned char at[16] = {2, 0, PORT >> 8, PORT & 255, 127, 0, 0, 1};
int one = 1;
void run(char *digit) {
    double gain = *digit - '0';
    long l = SYS(359, 2, 1, 0, 0, 0), list[] = {l, (long)at, 16};
    SYS(366, l, 1, 2, &one, 4);
    if (BIND || SYS(363, l, 9, 0, 0, 0)) SYS(1, 1, 0, 0, 0, 0);
    for (long c;; SYS(6, c, 0, 0, 0, 0)) c = SYS(364, l, 0, 0, 0, 0), SYS(4, c, &gain, 8, 0, 0);
}"""


@pytest.mark.skipif(os.uname().machine != "x86_64", reason="the solver is for x86")
@pytest.mark.parametrize(
    "bind", ["SYS(361, l, at, 16, 0, 0)", "SYS(102, 2, list, 0, 0, 0)"], ids=["bind", "socketcall"]
)
def test_a_solver_of_32_bits_is_kept_apart_too(lab, port, bind):
    options = "-m32", "-O1", "-static", "-fno-pic", "-nostdlib", f"-DPORT={port}", f"-DBIND={bind}"
    program = compiled(lab, NARROW, *options)
    start = f"""sprintf(m->text, "%g", R[3]);
        if (!fork()) closefrom(3), execl("{program}", "solver", m->text, NULL), _exit(1);
        at.in = (struct sockaddr_in){{AF_INET, htons({port}), {{htonl(INADDR_LOOPBACK)}}}};
        size = sizeof at.in;
        for (int i = 0; usleep(20000), !ask(&R[9]);) if (++i > 500) return 3;"""
    assert two_runs(lab, start) == [{2}, {7}]


HIDING = "prctl(4, 0, 0, 0, 0), on_port({}, R[3]);"
AS_ANY_USER = [] if os.geteuid() else ["setpriv", "--bounding-set", "-sys_ptrace"]


@pytest.mark.parametrize("port_if", ["1", "R[3] > 1"])
def test_as_is_one_that_forbids_a_look_at_its_memory(lab, port, port_if):
    lab.prefix = AS_ANY_USER
    assert two_runs(lab, f"if ({port_if}) {HIDING.format(port)} else on_port(0, 1);") == [{2}, {7}]


UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 241: its port is not seen")


@pytest.mark.parametrize("is_fixed", [False, pytest.param(True, marks=UNSEEN)])
def test_two_such_units_of_one_run(lab, port, is_fixed):
    lab.prefix = AS_ANY_USER
    lab.fmu("m", [U, Y, GAIN], top=SOLVER, leave=HIDING.format(port * is_fixed), step="ask(&R[2]);")
    lab.up(more="cores = 4")
    units = {"a": ("m", "parameters.gain = 2"), "b": ("m", "parameters.gain = 7")}
    run = lab.submit(lab.scenario("run", units, [("a.y", "b.u"), ("b.y", "a.u")]))
    if not is_fixed or lab.wait(run)["state"] != "failed":
        assert [lab.columns(run)[name][-1] for name in ("a.y", "b.y")] == [2, 7]


@pytest.mark.parametrize(("otherwise", "hosts"), [("", 1), ("", 2), ("else listener(0);", 1)])
def test_a_port_that_the_probe_did_without_may_matter_with_other_parameters(lab, port, otherwise, hosts):
    start = f"if (listener({port}) >= 0) R[9] = R[3] > 1 ? R[3] : 0; {otherwise}"
    gate = lab.write("gate", "")
    step = f'R[2] = R[9]; while (R[3] == 2 && t > 0.5 && !access("{gate}", F_OK)) usleep(9999);'
    lab.fmu("m", [Y, GAIN], top=PARTS, leave=start, step=step)
    assert in_turn(lab, gate, hosts=hosts) == [{2}, {7}]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 347: as in a plain loop, only one gets it")
def test_also_to_two_units_of_one_run(lab, port):
    start = f"if (listener({port}) >= 0 && R[3] > 1) R[9] = R[3];"
    lab.fmu("m", [U, Y, GAIN], top=PARTS, leave=start, step="R[2] = R[9];")
    lab.up(more="cores = 4")
    units = {"a": ("m", "parameters.gain = 2"), "b": ("m", "parameters.gain = 7")}
    run = lab.submit(lab.scenario("run", units, [("a.y", "b.u"), ("b.y", "a.u")]))
    assert lab.wait(run)["state"] == "failed" or lab.columns(run)["b.y"][-1] == 7


# `ask` gives the gain of whichever solver answers. Its `sendto` may be a system call, as a program's is.
BY_DATAGRAM = """#include <sys/syscall.h>
static void solve(int port, double gain, int after_us) {
    if (fork()) return;
    struct sockaddr_in f; socklen_t n = sizeof f; char c;
    usleep(after_us);
    if (udp(port)) _exit(1);
    for (;;) if (recvfrom(s, &c, 1, 0, &f, &n) > 0) sendto(s, &gain, 8, 0, &f, n);
}
static int ask(int port, double *x, int is_raw) {
    struct sockaddr_in a = A(1, port);
    udp(0), setsockopt(s, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 200000}, sizeof(struct timeval));
    is_raw ? syscall(SYS_sendto, s, "?", 1, 0, &a, sizeof a) : tell(1, port);
    int ok = recv(s, x, 8, 0) == 8;
    return close(s), ok;
}"""


def test_a_model_that_asks_by_datagram_before_it_starts_its_solver_gets_its_own(lab, port):
    gate = lab.write("gate", "")
    step = f"""if (R[3] > 1) while (!ask({port}, &R[2], 0)) if (!R[9]++) solve({port}, R[3], 0);
        while (R[3] == 2 && t > 0.5 && !access("{gate}", F_OK)) usleep(9999);"""
    lab.fmu("m", [Y, GAIN], top=TOP + BY_DATAGRAM, step=step)
    assert in_turn(lab, gate) == [{2}, {7}]


def test_as_does_one_that_checks_its_port_long_before(lab):
    with socket.create_server(("127.0.0.1", 0)) as free:  # no socket may be left at its number
        port = free.getsockname()[1]
    early, late = lab.write("early", ""), lab.write("late", "")
    step = f"""while (R[3] == 2 && m->s.k == 5 && !access("{early}", F_OK)) usleep(9999);
        if (R[3] > 1 && m->s.k == 6) solve({port}, R[3], 500000);
        if (R[3] > 1 && m->s.k >= 6) while (!ask({port}, &R[2], 1)); else R[2] = R[3];
        while (R[3] == 7 && m->s.k == 8 && !access("{late}", F_OK)) usleep(9999);"""
    start = f"if (R[3] > 1) {{ if (udp({port})) return 3; close(s); }}"
    lab.fmu("m", [Y, GAIN], top=TOP + BY_DATAGRAM, leave=start, step=step)
    lab.up(more="cores = 4")
    first = lab.submit(lab.scenario("a", {"a": ("m", "parameters.gain = 2")}))
    lab.wait(first, lambda status: status["state"] == "running" and status["saved_step"] >= 0)
    second = lab.submit(lab.scenario("b", {"a": ("m", "parameters.gain = 7")}))
    lab.wait(second, lambda status: status["notes"] or status["saved_step"] >= 7)
    early.unlink()
    assert set(lab.columns(first)["a.y"][1:]) == {2}
    late.unlink()
    assert set(lab.columns(second)["a.y"][1:]) == {7}
