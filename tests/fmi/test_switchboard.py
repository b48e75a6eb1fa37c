"""Each way to name an address reaches the instance's own solver, and other servers stay within reach."""

import os
import socket
import subprocess
import sys
from contextlib import ExitStack
from textwrap import dedent

import psutil
import pytest
from support.solvers import port as port

from convoy.fmi import addresses, calls, offspring
from convoy.fmi.switchboard import Switchboard

pytestmark = pytest.mark.skipif(not calls.can_borrow_from(os.getpid()), reason="pidfd_getfd is refused")

JOIN = """
import ctypes, errno, os, socket, struct, sys, threading, types
from socket import AF_INET, AF_INET6, AF_UNIX, SOCK_DGRAM, SOCK_STREAM
from convoy.fmi import switchboard
from convoy.fmi.model import Ports
switchboard.plug_in(int(sys.argv[1]))
switchboard.join([types.SimpleNamespace(own_process="yes", addresses=(), ports=Ports(), sha256="")], "a")
HERE, ME = ("127.0.0.1", int(sys.argv[2])), sys.argv[3].encode()

def solver(at=HERE, kind=SOCK_STREAM, family=AF_INET, backlog=9):
    made = socket.socket(family, kind)
    made.bind(at)
    if kind == SOCK_STREAM:
        made.listen(backlog)
    return made

def meet():
    print(flush=True), input()
"""


def instances(code, port, count=2):
    """Runs it in instances, of which none passes `meet` before all have come there."""
    with Switchboard().serving() as line, ExitStack() as stack:
        started = []
        for name in range(count):
            command = [sys.executable, "-c", JOIN + dedent(code), str(line), str(port), str(name)]
            each = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, pass_fds=[line])
            started.append(stack.enter_context(each))
            stack.callback(each.kill)
        for each in started:
            each.stdout.readline()
        for each in started:
            each.communicate(b"\n", timeout=60)
        assert [each.returncode for each in started] == [0] * count


def own_addresses():
    found = [each for card in psutil.net_if_addrs().values() for each in card]
    return [each.address for each in found if each.family == socket.AF_INET][:2]


ASK = """
    ours = solver({at}, family={family}); meet()
    asking = socket.socket({family}); asking.connect({to}), asking.send(ME)
    assert ours.accept()[0].recv(9) == ME and os.get_blocking(asking.fileno())
"""
V6 = pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="no IPv6")


def test_a_connection_to_any_of_the_machines_addresses(port):
    for host in own_addresses():
        instances(ASK.format(at="('', HERE[1])", to=f"({host!r}, HERE[1])", family="AF_INET"), port)


@V6
def test_an_ipv4_address_in_the_form_of_ipv6(port):
    instances(ASK.format(at="('::', HERE[1])", to="('::ffff:127.0.0.1', HERE[1])", family="AF_INET6"), port)


def test_an_abstract_socket(port):
    name = repr(f"\0convoy-test-{os.getpid()}")
    instances(ASK.format(at=name, to=name, family="AF_UNIX"), port)


MANY = """
    name = ctypes.create_string_buffer(struct.pack("H", AF_INET) + struct.pack(">HI8x", HERE[1], 0x7F000001))
    data = ctypes.create_string_buffer(ME)
    part = ctypes.create_string_buffer(struct.pack("2Q", ctypes.addressof(data), 1))
    one = struct.pack("8Q", ctypes.addressof(name), 16, ctypes.addressof(part), 1, 0, 0, 0, 0)
    headers = ctypes.create_string_buffer(2 * one, 128)
    assert ctypes.CDLL(None).sendmmsg(asking.fileno(), headers, 2, 0) == 2
    assert struct.unpack("16Q", headers)[7::8] == (1, 1) and ours.recv(9) == ME
"""


@pytest.mark.parametrize(
    "send",
    [
        "assert asking.sendto(ME, HERE) == 1",
        "assert asking.sendmsg([b'', ME], [], 0, HERE) == 1",
        "asking.connect(HERE), asking.sendmsg([ME])",
        "early.send(ME)",
        "threading.Thread(target=asking.sendto, args=(ME, HERE)).start()",
        dedent(MANY),
    ],
    ids=["sendto", "sendmsg", "connected", "connected before the bind", "from a thread", "sendmmsg"],
)
def test_a_datagram(port, send):
    start = "asking, early = (socket.socket(type=SOCK_DGRAM) for _ in 'ab'); early.connect(HERE)"
    instances(f"{start}\nours = solver(kind=SOCK_DGRAM); meet()\n{send}\nassert ours.recv(9) == ME", port)


def test_calls_fail_as_they_would_with_the_real_port(port):
    code = """
        def error(deed, *arguments):
            try:
                deed(*arguments)
            except OSError as raised:
                return raised.errno
        ours = solver(); meet()
        assert error(solver) == errno.EADDRINUSE
        (asking := socket.socket()).setblocking(False)
        assert error(asking.connect, HERE) == errno.EINPROGRESS
        ours.close()
        assert error(socket.socket().connect, HERE) == errno.ECONNREFUSED
        assert ctypes.CDLL(None).bind(asking.fileno(), 8, 16) == -1
    """
    instances(code, port)


def test_a_connection_that_must_wait_holds_up_no_other_call(port):
    code = """
        name = f"\\0convoy-test-{HERE[1]}"
        ours, asking = solver(name, family=AF_UNIX, backlog=0), [socket.socket(AF_UNIX) for _ in "ab"]; meet()
        asking[0].connect(name)
        (waiting := threading.Thread(target=asking[1].connect, args=(name,))).start()
        waiting.join(0.2)
        assert waiting.is_alive()
        solver(), ours.accept(), waiting.join(), asking[1].send(ME)
        assert ours.accept()[0].recv(9) == ME
    """
    instances(code, port, 1)


def test_a_licence_server_is_reached_even_from_a_datagram_port_of_the_same_number(port):
    with socket.create_server(("127.0.0.1", port)) as server:
        instances("ours = solver(kind=SOCK_DGRAM); meet(); socket.create_connection(HERE).send(ME)", port, 1)
        with server.accept()[0] as asked:
            assert asked.recv(9) == b"0"


def test_but_not_an_instance_that_has_the_real_port(port):
    with addresses.lock(f"port {port}"), socket.create_server(("127.0.0.1", port)):
        instances("meet(); assert socket.socket().connect_ex(HERE) == errno.ECONNREFUSED", port, 1)


def test_a_model_that_binds_ever_new_ports_keeps_those_in_use_and_no_others(port):
    code = """
        ours = solver(); meet()
        for number in range(2000, 2400):
            solver(("127.0.0.1", number)).close()
        assert len(os.listdir(f"/proc/{os.getppid()}/fd")) < BEFORE + 200
        socket.create_connection(HERE).send(ME)
        assert ours.accept()[0].recv(9) == ME
    """
    instances(code.replace("BEFORE", str(psutil.Process().num_fds())), port, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 301: it passes for a licence server")
def test_none_reaches_a_solver_that_was_left_on_a_real_port(port, tmp_path):
    family = offspring.family_of(tmp_path)
    code = f"""import socket; from convoy.fmi import offspring; offspring.join({family})
left = socket.create_server(("127.0.0.1", {port})); print(flush=True); input()"""
    with subprocess.Popen(
        [sys.executable, "-c", code], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as left:
        try:
            left.stdout.readline()
            instances("meet(); assert socket.socket().connect_ex(HERE) == errno.ECONNREFUSED", port, 1)
        finally:
            left.kill()
