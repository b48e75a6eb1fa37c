"""Carries the calls of instances that name a socket's address to an ancestor, which answers them by `binds`.

That process holds each instance's locks until the last of the instance's programs has ended. So it does with
the instance's System V objects, where those are made by `keys`.
"""

import os
import select
import signal
import socket
import struct
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from convoy.fmi.package.model import Model, Ports
from convoy.fmi.sandbox import addresses, calls, child_programs, confinement
from convoy.fmi.sandbox.binds import Binds, Later, Notes
from convoy.fmi.sandbox.keys import Keys

_MOST_FILES = 253  # that one message can carry
_REQUEST_BYTES = 1 << 17
_SWEEP_S = 0.1
_MOST_BY_CHANCE = 2  # clashes of one unit with its own run, at one address

line: int | None = None  # from this process to its switchboard, until it has joined
is_unseen = False  # this process has joined, but its kernel or container tells of no calls
_sees_datagrams = False
_run = ""  # whose units this process has
_kept: list[socket.socket] = []  # the locks of an instance whose calls cannot be seen
# A fork claims its unit's addresses as it starts. True marks one that it cannot do without.
_clashes: deque[tuple[addresses.Holder, str, bool]] = deque(maxlen=1024)
_by_chance: deque[tuple[addresses.Holder, str]] = deque(maxlen=1024)  # clashes within a run
_serving: set["Switchboard"] = set()  # in threads of this process


class _Request(msgspec.Struct):
    """With it come the instance's listener, and the lock of each of its addresses."""

    pid: int
    model: str  # its SHA-256
    ports: Ports | None
    holder: addresses.Holder
    addresses: list[str]


class _Instance(NamedTuple):
    request: _Request
    binds: Binds
    keys: Keys


def plug_in(fd: int, sees_datagrams: bool = False) -> None:
    """Only a trial `sees_datagrams`: a run that sends one in each step would take 20 times as long."""
    global line, _sees_datagrams
    _sees_datagrams = sees_datagrams
    os.set_inheritable(line := fd, False)


def work_for(run: str) -> None:
    global _run
    _run = run


def has_rival_for(address: str, unit: str) -> bool:
    return addresses.Holder(_run, unit).has_rival_for(address)


def _claim(model: Model, holder: addresses.Holder) -> dict[str, socket.socket]:
    """It only waits its run's turn for an optional port, which goes to the unit that binds it."""
    learnt = {address: is_needed for whose, address, is_needed in _clashes if whose == holder}
    known = {*learnt, *model.addresses, *model.optional_addresses}
    optional = {
        each for each in known if model.ports and model.ports.can_spare(each) and not learnt.get(each)
    }
    for address in (awaited := optional - {addresses.HIDDEN}):
        for held in addresses.claim([address], holder, holder.has_rival_for).values():
            held.close()
    kept = sorted(known - awaited)[: _MOST_FILES - 1]
    return addresses.claim(kept, holder, lambda each: each in optional and holder.has_rival_for(each))


def join(models: Sequence[Model], unit: str) -> None:
    """Call it before they are loaded. Raises addresses.Taken and OSError."""
    global line, is_unseen
    model = next((each for each in models if each.own_process), None)  # no other can use a socket
    if line is None or not model:
        return
    holder = addresses.Holder(_run, unit)
    locks = _claim(model, holder)
    sees_keys = confinement.needs_own_keys(model)
    with socket.socket(fileno=line) as ours:
        line = None
        try:
            listener = calls.install_filter(_sees_datagrams, sees_keys)
        except OSError:
            is_unseen = True
            _kept.extend(locks.values())
            return
        fds = [listener, *(each.detach() for each in locks.values())]
        request = _Request(os.getpid(), model.sha256, model.ports, holder, list(locks))
        files = socket.SOL_SOCKET, socket.SCM_RIGHTS, struct.pack(f"{len(fds)}i", *fds)
        ours.sendmsg([msgspec.msgpack.encode(request)], [files], calls.UNSEEN)
        for fd in fds:
            os.close(fd)


class Switchboard:
    """Call `serve` when it is readable, or after `timeout_s`. It never waits for an instance."""

    def __init__(
        self,
        on_kill: Callable[[str, Exception], object] = lambda *_: None,
        notes: Notes | None = None,
        key_register: Path | None = None,
    ) -> None:
        """`on_kill` is told whose instance is killed, and why. Models are named by their SHA-256."""
        self.clashed: set[int] = set()  # the members of a family that it killed for a taken address
        self._on_kill = on_kill
        self._notes = notes
        self._key_register = key_register
        self._ours, self._theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._ready = select.epoll()
        self._ready.register(self._ours, select.EPOLLIN)
        self._instances: dict[int, _Instance] = {}  # by listener
        self._waiting: list[tuple[int, calls.Call]] = []
        self._sweep_at_s = 0.0

    def fileno(self) -> int:
        return self._ready.fileno()

    @property
    def timeout_s(self) -> float | None:
        if self._waiting:
            return addresses.LOOK_S
        return _SWEEP_S if any(each.binds.has_passing_ports for each in self._instances.values()) else None

    def serve(self, timeout_s: float | None = 0) -> None:
        ready = self._ready.poll(timeout_s)
        for fd, events in ready:
            if fd == self._ours.fileno():
                self._admit()
            elif fd in self._instances and events & select.EPOLLIN:
                with suppress(OSError):  # its caller has ended, or a signal makes it call again
                    self._waiting.append((fd, calls.Call(fd)))
            elif fd in self._instances:  # no process is left
                self._ready.unregister(fd)
                self._release(fd)
        if time.monotonic() >= self._sweep_at_s:
            for instance in self._instances.values():
                instance.binds.sweep()
            self._sweep_at_s = time.monotonic() + _SWEEP_S
        self._waiting = [each for each in self._waiting if not self._answer(*each)]

    @contextmanager
    def serving(self) -> Iterator[int]:
        """In a thread. Gives the descriptor that a child is to `plug_in`. End its processes before this."""
        stop, stopped = os.eventfd(0), threading.Event()
        self._ready.register(stop, select.EPOLLIN)

        def keep_serving() -> None:
            while not stopped.is_set():
                self.serve(self.timeout_s)

        (thread := threading.Thread(target=keep_serving, daemon=True)).start()
        _serving.add(self)
        child_programs.adopt_orphans()
        with closing(self):
            try:
                yield self._theirs.fileno()
            finally:
                _serving.discard(self)
                child_programs.adopt_orphans(bool(_serving))
                stopped.set()
                os.eventfd_write(stop, 1)
                thread.join()
                os.close(stop)

    def leave(self) -> None:
        """In a fork, which is plugged in and keeps nothing of the other instances."""
        plug_in(self._theirs.detach())
        self.close()

    def close(self) -> None:
        for listener in list(self._instances):
            self._release(listener)
        for each in self._ready, self._ours, self._theirs:
            each.close()

    def _admit(self) -> None:
        data, fds, _, _ = socket.recv_fds(self._ours, _REQUEST_BYTES, _MOST_FILES)
        request = msgspec.msgpack.decode(data, type=_Request)
        if len(fds) <= len(request.addresses):  # this process has too many files
            for fd in fds:
                os.close(fd)
            _kill(request)
            return
        for fd in fds:
            os.set_inheritable(fd, False)
        listener, *locks = fds
        held = {name: socket.socket(fileno=fd) for name, fd in zip(request.addresses, locks, strict=True)}
        self._instances[listener] = _Instance(
            request,
            Binds(self._notes, request.ports, request.holder, request.pid, held),
            Keys(self._key_register),
        )
        calls.wake_on_one_core(listener)
        self._ready.register(listener, select.EPOLLIN)

    def _answer(self, listener: int, call: calls.Call) -> bool:
        request, binds, keys = self._instances[listener]
        try:
            if call.has_key:
                keys.answer(call)
            elif call.is_waiting():
                call.answer(binds.error_for(call))
        except Later:
            return False
        except Exception as why:  # the call gets no answer, so nothing is computed from one
            self._on_kill(request.model, why)
            if isinstance(why, addresses.Taken):
                self.clashed.add(child_programs.member_by_pid(request.pid))
                _learn(request.holder, why.address, call, binds)
            _kill(request)
        return True

    def _release(self, listener: int) -> None:
        self._waiting = [each for each in self._waiting if each[0] != listener]
        instance = self._instances.pop(listener)
        instance.binds.close()
        instance.keys.close()
        os.close(listener)


def _learn(holder: addresses.Holder, address: str, call: calls.Call, binds: Binds) -> None:
    """One that picks by chance may pick better next time. If it never does, its run would never end."""
    has_rival = holder.has_rival_for(address)
    if binds.picks_by_chance and has_rival:
        _by_chance.append((holder, address))
    if not binds.picks_by_chance or _by_chance.count((holder, address)) > _MOST_BY_CHANCE:
        _clashes.append((holder, address, has_rival or not call.binds))


def _kill(request: _Request) -> None:
    with suppress(ProcessLookupError):
        os.kill(request.pid, signal.SIGKILL)
