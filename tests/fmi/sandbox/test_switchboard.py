"""No way to name an address reaches another instance's solver, and other servers stay within reach."""

import os
import signal
import socket
import subprocess
import sys
from contextlib import ExitStack, contextmanager
from textwrap import dedent

import psutil
import pytest
from support.lab import Lab, Y
from support.solvers import port as port

from convoy.fmi.sandbox import addresses, calls, child_programs, sockets
from convoy.fmi.sandbox.switchboard import Switchboard

JOIN = """
import ctypes, errno, socket, struct, sys, threading, types
from socket import AF_INET, AF_INET6, AF_UNIX, SOCK_DGRAM
from convoy.fmi.sandbox import switchboard
from convoy.fmi.package.model import Ports
switchboard.plug_in(int(sys.argv[1]), sees_datagrams=sys.argv[3] == "True")
model = types.SimpleNamespace(
    own_process="y", addresses=(), optional_addresses=(), ports=Ports(), sha256="", shared_paths=()
)
switchboard.join([model], "a")
HERE = "127.0.0.1", int(sys.argv[2])
asking = socket.socket(type=SOCK_DGRAM)
"""
KILLED = -signal.SIGKILL


def status_of(code, port, sees_datagrams=False):
    with Switchboard().serving() as line:
        arguments = map(str, (line, port, sees_datagrams))
        command = [sys.executable, "-c", JOIN + dedent(code), *arguments]
        return subprocess.run(command, pass_fds=[line], timeout=60, check=False).returncode


def status_beside_another(code, port, sees_datagrams=False):
    with addresses.lock(f"port {port}"):
        return status_of(code, port, sees_datagrams)


def test_a_connection_to_any_of_the_machines_addresses(port):
    found = [each for card in psutil.net_if_addrs().values() for each in card]
    for host in [each.address for each in found if each.family == socket.AF_INET][:2]:
        assert status_beside_another(f"asking.connect(({host!r}, HERE[1]))", port) == KILLED


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="no IPv6")
def test_an_ipv4_address_in_the_form_of_ipv6(port):
    code = "socket.socket(AF_INET6).connect(('::ffff:127.0.0.1', HERE[1]))"
    assert status_beside_another(code, port) == KILLED


def test_an_abstract_socket(port):
    name = f"\0convoy-test-{os.getpid()}"
    with addresses.lock(addresses.abstract(name.encode())):
        assert status_of(f"socket.socket(AF_UNIX).connect({name!r})", port) == KILLED


MANY = """
    name = ctypes.create_string_buffer(struct.pack("H", AF_INET) + struct.pack(">HI8x", HERE[1], 0x7F000001))
    one = struct.pack("8Q", ctypes.addressof(name), 16, 0, 0, 0, 0, 0, 0)
    assert ctypes.CDLL(None).sendmmsg(asking.fileno(), ctypes.create_string_buffer(2 * one), 2, 0) == 2
"""


@pytest.mark.parametrize(
    "send",
    [
        "asking.sendto(b'', HERE)",
        "asking.sendmsg([b''], [], 0, HERE)",
        "threading.Thread(target=asking.sendto, args=(b'', HERE)).start()",
        MANY,
    ],
    ids=["sendto", "sendmsg", "from a thread", "sendmmsg"],
)
def test_a_trials_datagram(port, send):
    assert status_of(send, port, sees_datagrams=True) == 0
    assert status_beside_another(send, port, sees_datagrams=True) == KILLED


@pytest.fixture
def loaded(tmp_path):
    """Code that loads a model, which puts the calls of steady.h in place."""
    return dedent(f"""
        from pathlib import Path
        from tempfile import mkdtemp
        from convoy.fmi.probe import describe
        from convoy.fmi.run import group
        from convoy.scenario.model.plan import GroupSpec, UnitSpec
        folder = Path(mkdtemp(dir={str(tmp_path)!r}))
        m = describe.unpack(Path({str(Lab(tmp_path).fmu("m", [Y]))!r}), folder / "unpacked")
        unit = UnitSpec("a", "m", m.sha256, "", {{}}, (), ())
        kept = group.Group(GroupSpec(1.0, (unit,), 0, 0), [m], folder)
    """)


@pytest.mark.parametrize("send", ["sendto(b'', HERE)", "sendmsg([b''], [], 0, HERE)"])
def test_a_datagram_of_a_python_model(loaded, port, send):
    assert status_of(f"{loaded}asking.{send}", port) == 0
    assert status_beside_another(f"{loaded}asking.{send}", port) == KILLED


def test_a_timer_interrupts_no_call_of_a_python_model(loaded, port):
    code = """
        import signal
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 1e-4, 1e-4)
        for _ in range(1000):
            with socket.socket() as one:
                one.bind(("127.0.0.1", 0))
                assert one.connect_ex(HERE) == errno.ECONNREFUSED
        signal.setitimer(signal.ITIMER_REAL, 0)
    """
    assert status_of(loaded + dedent(code), port) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 241: a program has libc's own `sendto`")
def test_a_runs_datagram(port):
    assert status_beside_another("asking.sendto(b'', HERE)", port) == KILLED


def test_calls_fail_as_they_would_unwatched(port):
    code = """
        assert socket.socket().connect_ex(HERE) == errno.ECONNREFUSED
        libc = ctypes.CDLL(None, use_errno=True)
        assert libc.bind(asking.fileno(), 8, 16) == -1 and ctypes.get_errno() == errno.EFAULT
        asking.bind(HERE)
        try:
            socket.socket(type=SOCK_DGRAM).bind(HERE)
        except OSError as error:
            sys.exit(error.errno != errno.EADDRINUSE)
        sys.exit(1)
    """
    assert status_of(code, port) == 0


def test_a_licence_server_is_reached_even_from_a_datagram_port_of_the_same_number(port):
    with socket.create_server(("127.0.0.1", port)) as server:
        assert status_of("asking.bind(HERE); socket.create_connection(HERE).send(b'?')", port) == 0
        with server.accept()[0] as asked:
            assert asked.recv(9) == b"?"


def test_a_fault_of_the_switchboard_ends_only_the_caller(port, monkeypatch):
    monkeypatch.setattr(addresses, "fixed", lambda _: ""[1])
    assert status_of("asking.bind(HERE)", port) == KILLED


@contextmanager
def left_by_a_model(port, folder):
    code = f"""import socket; from convoy.fmi.sandbox import child_programs
child_programs.join({child_programs.family_of(folder)})
left = socket.create_server(("127.0.0.1", {port})); print(flush=True); input()"""
    with subprocess.Popen(
        [sys.executable, "-c", code], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as left:
        try:
            left.stdout.readline()
            yield
        finally:
            left.kill()


def test_another_server_at_the_same_number_does_not_hide_a_solver(port, tmp_path):
    with left_by_a_model(port, tmp_path), socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("127.0.0.2", port))
        assert status_of("asking.bind(HERE)", port) == KILLED


def test_none_reaches_a_solver_that_was_left_on_a_real_port(port, tmp_path):
    with left_by_a_model(port, tmp_path):
        addresses._served_by_others.cache_clear()  # an earlier test may have looked in this second
        assert status_of("socket.socket().connect(HERE)", port) == KILLED


LOCKED = """
    import time
    from convoy.fmi.sandbox import addresses
    def is_given_up(port, seconds):
        for _ in range(50 * seconds):
            time.sleep(0.02)
            with open("/proc/net/unix", "rb") as names:
                if addresses._lock_name(f"port {port}")[1:].encode() not in names.read():
                    return True
        return False
    with socket.socket() as free:
        free.bind(("127.0.0.1", 0))
        port = free.getsockname()[1]
    first = socket.socket()
    first.bind(("127.0.0.1", port))
"""


def test_a_port_is_given_up_with_its_socket(port):
    assert status_of(LOCKED + "    first.close(); assert is_given_up(port, 20)", port) == 0


def test_a_datagram_port_that_was_only_checked_stays_its_instances(port):
    code = """
    asking.bind(("127.0.0.1", port)); asking.close(); first.close()
    assert not is_given_up(port, 2)"""
    assert status_of(LOCKED + code, port) == 0


def test_but_not_while_a_copy_of_that_is_yet_to_listen(port):
    code = "    copy = first.dup(); first.close(); assert not is_given_up(port, 1)"
    assert status_of(LOCKED + code, port) == 0


def test_no_process_is_looked_into_for_a_port_that_nobody_serves(port, monkeypatch):
    monkeypatch.delattr(addresses, "listeners")
    assert status_of("asking.bind(HERE)", port) == 0


def test_another_processs_look_at_a_port_is_not_taken_for_its_use(port):
    """The look has bound the port, and is then held up."""
    with addresses.lock(f"a look at port {port + 1}"), socket.socket(type=socket.SOCK_STREAM) as looking:
        looking.bind(("", port + 1))
        assert status_of("socket.socket().bind((HERE[0], HERE[1] + 1))", port) == KILLED


BY_CHANCE = """
    from convoy.fmi.sandbox.binds import FEW_PORTS
    picked = range(HERE[1] + 16, HERE[1] + 17 + FEW_PORTS)
    for number in picked:
        with socket.socket(type=SOCK_DGRAM) as used:
            used.bind(("127.0.0.1", number))
    assert is_given_up(min(picked), 20)
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 463: any socket at its number keeps it")
def test_a_datagram_port_is_given_up_though_a_connection_has_its_number(port):
    code = "    asking.bind(HERE); asking.close(); assert is_given_up(HERE[1], 1)"
    assert status_of(LOCKED + BY_CHANCE + code, port) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 463: any socket at its number keeps it")
def test_as_is_one_whose_closed_connection_lingers(port):
    code = """
    first.listen(); dialler = socket.create_connection(("127.0.0.1", port))
    first.accept()[0].close(); dialler.close(); first.close()
    assert is_given_up(port, 1)"""
    assert status_of(LOCKED + code, port) == 0


def test_but_not_one_that_an_accepted_connection_still_has(port):
    code = """
    first.listen(); dialler = socket.create_connection(("127.0.0.1", port))
    accepted = first.accept(); first.close()
    assert not is_given_up(port, 2)"""
    assert status_of(LOCKED + code, port) == 0


def test_not_even_an_instance_that_picks_by_chance_is_told_that_a_port_is_in_use(port):
    code = """
    try:
        asking.bind(HERE)
    except OSError as error:
        sys.exit(error.errno)"""
    assert status_beside_another(LOCKED + code, port) == KILLED
    assert status_beside_another(LOCKED + BY_CHANCE + code, port) == KILLED


def test_an_instance_reaches_its_own_server_at_a_number_that_another_has_locked(port):
    """The kernel picks ports without regard to locks."""
    code = """
        from convoy.fmi.sandbox import addresses
        server = socket.create_server(("127.0.0.1", 0))
        held = addresses.lock(f"port {server.getsockname()[1]}")
        socket.create_connection(server.getsockname())
    """
    assert status_of(code, port) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 475: no `send` is seen")
def test_a_socket_that_was_connected_early_reaches_no_later_solver(port):
    code = """
        from convoy.fmi.sandbox import addresses
        asking.connect(HERE)
        if held := addresses.lock(f"port {HERE[1]}"):  # as another instance's `bind` would
            asking.send(b"")
            sys.exit(1)
    """
    assert status_of(code, port) != 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 476: it could be a bind of any address")
def test_a_hidden_bind_of_getaddrinfo_waits_for_no_other_run(port, monkeypatch):
    def hidden(_):
        raise sockets.Hidden

    monkeypatch.setattr(calls.Call, "sockaddrs", hidden)
    with addresses.Holder("another", "a").share(addresses.HIDDEN):
        assert status_of("socket.socket(socket.AF_NETLINK, socket.SOCK_RAW).bind((0, 0))", port) == 0


SERVES_IN_RUN_ONE = JOIN.replace("Ports()", "Ports(are_optional=True)").replace(
    "switchboard.join", "switchboard.work_for('one'); switchboard.join"
)
SERVES_IN_RUN_ONE += "kept = socket.create_server(('127.0.0.3', HERE[1])); print(flush=True); input()"


def test_a_port_stays_a_runs_while_a_unit_that_bound_it_without_the_lock_lives(port):
    """Unit b has the lock, and ends. Unit a serves at another of the machine's addresses."""
    address, dial = f"port {port}", "socket.socket().connect(('127.0.0.3', HERE[1]))"
    of_b = [addresses.lock(address), *addresses.Holder("one", "b").sign(address)]
    with Switchboard().serving() as line, socket.create_server(("127.0.0.2", port)) as server:
        command = [sys.executable, "-c", SERVES_IN_RUN_ONE, str(line), str(port), "False"]
        with subprocess.Popen(command, pass_fds=[line], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as a:
            assert a.stdout.readline()
            for each in server, *of_b:
                each.close()
            assert status_of(dial, port) == KILLED
            with pytest.raises(addresses.Taken):
                addresses.take(address, addresses.Holder("two", "a"))
            a.communicate(b"\n")
    assert status_of("asking.bind(HERE)", port) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 629: a share is its run's, not its unit's")
def test_a_second_copy_of_such_a_unit_does_not_find_the_port_in_use_by_the_first(port):
    with ExitStack() as stack:
        for each in addresses.lock(address := f"port {port}"), *addresses.Holder("one", "b").sign(address):
            stack.enter_context(each)
        stack.enter_context(socket.create_server(("127.0.0.2", port)))
        line = stack.enter_context(Switchboard().serving())
        command = [sys.executable, "-c", SERVES_IN_RUN_ONE, str(line), str(port), "False"]
        with subprocess.Popen(command, pass_fds=[line], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as a:
            a.stdout.readline()
            second = subprocess.run(command, pass_fds=[line], input=b"\n", timeout=60, check=False)
            a.communicate(b"\n")
    assert second.returncode == KILLED
