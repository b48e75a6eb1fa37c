"""What the watch sees where no call of a socket may wait for it, and what it sees everywhere (bug 4025)."""

import subprocess
import sys
import tempfile

import pytest

PROGRAM = """
import ctypes, fcntl, os, signal, socket, sys
from convoy.fmi.sandbox import trouble
from convoy.fmi.sandbox.calls import Calls

deed, network, of_programs, *absent = sys.argv[1:]
closed, server = socket.socket(), socket.create_server(("127.0.0.1", 0), backlog=9000)
closed.bind(("127.0.0.1", 0))
late, libc = socket.socket(), ctypes.CDLL(None)
late.bind(("127.0.0.1", 0))

early, named = socket.socket(1), socket.socket(1)
early.bind('early')

def call(to, waits=True):
    with socket.socket() as caller:
        caller.setblocking(waits)
        return caller.connect_ex(to.getsockname())

def start_timer():
    signal.signal(signal.SIGALRM, lambda *_: None), signal.setitimer(signal.ITIMER_REAL, 2e-4, 2e-4)

def allocate(size):
    fd = os.open("scratch", os.O_CREAT | os.O_RDWR)
    start_timer()
    results = {libc.fallocate(fd, 0, ctypes.c_long(0), ctypes.c_long(size)) for _ in range(3000)}
    signal.setitimer(signal.ITIMER_REAL, 0)
    assert results == {0}

def beside_a_timer():
    start_timer()
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        to = b"\\2\\0" + late.getsockname()[1].to_bytes(2) + socket.inet_aton("127.0.0.1") + bytes(8)
        assert not any(libc.connect(sender.fileno(), to, len(to)) for _ in range(5000))
    signal.setitimer(signal.ITIMER_REAL, 0)

calls = Calls(network or None, (), (), [], absent, False, bool(of_programs))
if "allocate" not in deed:  # which stands for a program
    trouble.watch()
eval(deed)
print(calls.undeclared())
"""
CARDS = [
    "libc.getifaddrs(ctypes.byref(ctypes.c_void_p()))",
    "fcntl.ioctl(closed, 0x8927, b'lo'.ljust(40, bytes(1)))",  # SIOCGIFHWADDR
]


def missed(deed, network="own", of_programs="", *absent):
    words = [sys.executable, "-c", PROGRAM, deed, network, of_programs, *absent]
    with tempfile.TemporaryDirectory() as folder:
        return subprocess.check_output(words, text=True, cwd=folder).strip()


@pytest.mark.parametrize("deed", ["call(closed)", "call(closed, waits=False)", "call(server), call(closed)"])
def test_a_call_that_nobody_answers_is_named(deed):
    assert missed(deed).count('forward = ["localhost:') == 1


@pytest.mark.parametrize(
    "deed",
    [
        "call(server), call(server, waits=False)",
        "call(late), late.listen(), call(late)",
        "call(late), late.listen()",  # bug 5911, as are the next two
        "socket.socket(1).connect_ex('own'), socket.socket(1).bind('own')",
        "named.connect_ex(early.getsockname()), early.listen()",
        "beside_a_timer()",
        "socket.getaddrinfo('localhost', 80, flags=socket.AI_ADDRCONFIG)",
    ],
)
def test_a_server_of_its_own_may_be_called_and_awaited(deed):
    assert missed(deed) == "None"


@pytest.mark.parametrize("deed", CARDS, ids=["getifaddrs", "ioctl"])
@pytest.mark.parametrize(("network", "of_programs"), [("", "yes"), ("own", "")])
def test_network_cards_must_be_listed_as_present_or_absent(deed, network, of_programs):
    assert 'absent = ["MAC"]' in missed(deed, network, of_programs)
    assert missed(deed, network, of_programs, "MAC") == missed(deed, "host", "yes") == "None"


def test_a_timer_interrupts_no_small_request_for_room():  # bug 5915
    assert missed("allocate(4096)", "", "yes") == "None"


@pytest.mark.xfail(reason="bug 5915: it waits for the watch")
def test_nor_a_large_one():
    assert missed("allocate(2 << 20)", "", "yes") == "None"


@pytest.mark.xfail(reason="bug 5910: a datagram that nobody takes looks like one that is answered")
def test_a_datagram_that_nobody_takes_is_named():
    assert missed("socket.socket(type=socket.SOCK_DGRAM).sendto(b'?', closed.getsockname())") != "None"
