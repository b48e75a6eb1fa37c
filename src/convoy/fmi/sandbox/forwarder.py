"""The process that carries one instance's connections and datagrams to the servers that its owner has listed.

It stays in the host's network, and serves sockets that were opened in the instance's.
"""

import fcntl
import gc
import os
import resource
import selectors
import signal
import socket
import struct
import sys
import threading
import traceback
from contextlib import suppress
from functools import partial
from typing import NamedTuple, NoReturn

from convoy.fmi.sandbox import child_programs, trouble

Servers = dict[tuple[str, int], list[str]]
"""By each address and port that an instance may call: all the addresses of that server."""

_CONNECT_S = 10.0  # for each of a server's addresses, so that several fit in a model's time for a call
_PARTING_S = 2  # after its instance has ended, for the last words, which may give a licence back
_MOST_CONNECTIONS = 1024  # not counting those that the server has closed
_MOST_SENDERS = 256  # of datagrams. The one that has been silent for longest gets no more answers.
_MOST_FILES = 4096  # enough for those, and for 256 servers
_READ_BYTES = 64 << 10
_RESET_AT_CLOSE = socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)


def start(servers: Servers) -> socket.socket:
    """Send the sockets to serve through the one that this gives, and close it. Raises OSError."""
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    instance = os.pidfd_open(os.getpid())
    lifeline, held = os.pipe()
    if not (between := os.fork()):
        try:
            child_programs.spare()
            if not os.fork():  # a model that waits for all its children must not find this one
                _keep_only(theirs.fileno(), instance, _as_last_file(held))
                _Forwarder(servers, theirs).serve_until_end_of(instance)
            os._exit(0)
        except Exception:
            traceback.print_exc()
        finally:
            os._exit(1)
    theirs.close()
    os.close(instance)
    os.close(held)
    if os.waitpid(between, 0)[1]:
        raise OSError("no process could be started to forward its addresses")
    _die_at_end_of(lifeline)  # or the model would go on as if its server were down, with other rows
    return ours


def _die_at_end_of(pipe: int) -> None:
    fcntl.fcntl(pipe, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(pipe, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(pipe, fcntl.F_SETFL, os.O_ASYNC)


def _as_last_file(fd: int) -> int:
    """Linux releases a dead process's files from the last down, so this one ends before any connection."""
    return os.dup2(fd, _last_file())


def _last_file() -> int:
    return min(_MOST_FILES, resource.getrlimit(resource.RLIMIT_NOFILE)[0]) - 1


def _keep_only(*kept: int) -> None:
    gc.freeze()  # or an inherited file's end could close a number that has been given out again
    for fd in {*map(int, os.listdir("/proc/self/fd"))} - {0, 1, 2, *kept}:
        with suppress(OSError):  # the listing's own
            os.close(fd)


class _Connection(NamedTuple):
    """One that the instance has made."""

    inner: socket.socket
    thread: threading.Thread
    is_spent: threading.Event  # the server has said all


def _give_up(why: str) -> NoReturn:
    """That ends the instance, which would take a reset for its server's."""
    print(f"the model's connections cannot be forwarded: {why}", file=sys.stderr, flush=True)
    with suppress(OSError):  # another thread may have been first
        os.close(_last_file())
    os._exit(1)


class _Forwarder:
    """Datagrams pass through its loop. Each connection has a thread for each direction."""

    def __init__(self, servers: Servers, line: socket.socket) -> None:
        self._servers = servers
        self._ready = selectors.DefaultSelector()
        self._connections: list[_Connection] = []
        self._senders: dict[tuple[socket.socket, object], socket.socket] = {}  # the latest last
        while fds := socket.recv_fds(line, 1, 2)[1]:
            for fd, serve in zip(fds, (self._accept, self._send), strict=True):
                self._watch(inner := socket.socket(fileno=fd), partial(serve, inner))

    def serve_until_end_of(self, instance: int) -> None:
        self._ready.register(instance, selectors.EVENT_READ, partial(self._ready.unregister, instance))
        while instance in self._ready.get_map():
            self._serve(None)
        signal.alarm(_PARTING_S)
        while self._serve(0):
            pass
        for connection in self._connections:
            connection.thread.join()

    def _watch(self, end: socket.socket, serve: partial[None]) -> None:
        end.setblocking(False)
        self._ready.register(end, selectors.EVENT_READ, serve)

    def _serve(self, timeout_s: float | None) -> bool:
        for key, _ in (ready := self._ready.select(timeout_s)):
            with suppress(OSError):  # as on any network, a datagram may be lost
                key.data()
        return bool(ready)

    def _accept(self, listener: socket.socket) -> None:
        inner, (called, port) = listener.accept()[0], listener.getsockname()[:2]
        self._make_room()
        # The model takes its first call for answered, and so will not try the server's other addresses.
        addresses = sorted(self._servers[called, port], key=lambda each: each != called)
        is_spent = threading.Event()
        thread = threading.Thread(target=_connect, args=(inner, addresses, port, is_spent))
        self._connections.append(_Connection(inner, thread, is_spent))
        thread.start()

    def _make_room(self) -> None:
        """A model may never close its end."""
        self._connections = [each for each in self._connections if each.thread.is_alive()]
        if len(self._connections) >= _MOST_CONNECTIONS:
            if not (spent := next((each for each in self._connections if each.is_spent.is_set()), None)):
                _give_up(f"it has {_MOST_CONNECTIONS:,} open already")
            self._connections.remove(spent)
            with suppress(OSError):
                spent.inner.shutdown(socket.SHUT_RD)  # wakes its thread, which closes it

    def _send(self, inner: socket.socket) -> None:
        data, sender = inner.recvfrom(_READ_BYTES)
        if not (outer := self._senders.pop((inner, sender), None)):
            if len(self._senders) >= _MOST_SENDERS:
                with self._senders.pop(next(iter(self._senders))) as oldest:
                    self._ready.unregister(oldest)
            outer = socket.socket(inner.family, socket.SOCK_DGRAM)
            outer.connect(inner.getsockname())
            self._watch(outer, partial(_answer, outer, inner, sender))
        self._senders[inner, sender] = outer
        outer.send(data)


def _answer(outer: socket.socket, inner: socket.socket, sender: tuple[str, int]) -> None:
    inner.sendto(outer.recv(_READ_BYTES), sender)


def _connect(inner: socket.socket, addresses: list[str], port: int, is_spent: threading.Event) -> None:
    for address in addresses:
        try:
            outer = socket.create_connection((address, port), _CONNECT_S)
        except OSError as error:
            if error.errno in trouble.ERRORS:
                _give_up(str(error))
            problem = f"{address}, port {port}: {error}"
            continue
        with inner, outer:
            outer.settimeout(None)
            (back := threading.Thread(target=_carry_back, args=(outer, inner, is_spent))).start()
            with suppress(OSError):
                _carry(inner, outer)
            with suppress(OSError):
                outer.shutdown(socket.SHUT_WR)
            back.join()
        return
    _reset(inner, problem)


def _carry(source: socket.socket, sink: socket.socket) -> None:
    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    while data := source.recv(_READ_BYTES):
        sink.sendall(data)


def _carry_back(outer: socket.socket, inner: socket.socket, is_spent: threading.Event) -> None:
    """An answer that breaks off ends in a reset, lest the model take it for whole."""
    try:
        _carry(outer, inner)
        is_spent.set()
        inner.shutdown(socket.SHUT_WR)
    except OSError:
        inner.setsockopt(*_RESET_AT_CLOSE)
        with suppress(OSError):
            inner.shutdown(socket.SHUT_RD)  # wakes the other thread, which closes it


def _reset(inner: socket.socket, why: str) -> None:
    with inner:
        inner.setsockopt(*_RESET_AT_CLOSE)
        print(f"a connection of the model was not forwarded: {why}", file=sys.stderr, flush=True)
