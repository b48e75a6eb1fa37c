"""Answers the calls by which one instance, and the programs that it starts, bind and dial fixed addresses.

Instances share their machine's network, as they must reach licence servers. So a model whose solver finds its
port taken would talk to the solver of another instance. See journal/private-ports.md.
"""

import errno
import os
import socket
from collections.abc import Collection
from contextlib import suppress

from convoy.fmi import addresses, calls, offspring
from convoy.fmi.calls import Call
from convoy.fmi.model import Ports
from convoy.fmi.namespaces import call as libc
from convoy.fmi.stand_ins import StandIns

_MOST_REMEMBERED = 1024


class Later(Exception):
    """The call cannot be answered yet."""


class Unprobed(Exception):
    """A model binds a fixed address, and only a probe can tell what it needs."""


class Notes:
    """What a trial has done with fixed addresses, and what it may do."""

    def __init__(self) -> None:
        self.stood_in: set[str] = set()  # that it has bound, and got a stand-in for
        self.fixed: set[str] = set()  # the real ones that it has asked for
        self.dialled: set[str] = set()  # on any machine
        self.has_bound_another = False  # than those that are `refused`
        self.awaited: addresses.Taken | None = None
        self.refused: Collection[str] = ()
        self.has_turn = False  # until then it gets no real address

    def give_turn(self, refused: Collection[str]) -> None:
        """It will be told that the `refused` addresses are in use."""
        self.refused, self.has_turn = refused, True


class Private:
    """The instance never has a fixed address. It gets a stand-in, to which its own calls are led."""

    def __init__(self, notes: Notes | None, is_probed: bool) -> None:
        self._notes = notes
        self._is_probed = is_probed
        self._stand_ins = StandIns()
        self._connected: dict[tuple[int, int], bytes] = {}  # to no stand-in, by thread and descriptor

    def answer(self, call: Call) -> None:
        """Raises Later, Unprobed, or the OSError that the call is to fail with."""
        messages = call.messages()
        named = {each.sockaddr: name for each in messages if (name := addresses.fixed(each.sockaddr))}
        if call.kind == calls.BIND:
            is_answered = bool(named) and self._bind(call, *named.popitem())
        else:
            is_answered = self._dial(call, messages, named)
        if not is_answered:
            call.let_go_on()

    def close(self) -> None:
        self._stand_ins.close()

    def _dial(self, call: Call, messages: list[calls.Message], named: dict[bytes, str]) -> bool:
        if self._notes:
            self._notes.dialled.update(named.values())
        here = [name for sockaddr, name in named.items() if addresses.is_here(sockaddr)]
        others = [name for name in here if name not in self._stand_ins and self._is_anothers(name)]
        if others or any(name in self._stand_ins for name in here):
            with calls.borrowed(call.thread, call.fd) as theirs:
                call.check()
                for name in others:  # its own solver may be yet to bind
                    self._stand_ins.add(name, theirs)
                targets = [self._stand_ins.translated(each.sockaddr, theirs) for each in messages]
                if targets != [each.sockaddr for each in messages]:
                    if call.kind == calls.CONNECT:
                        _connect(call, theirs, targets[0])
                    else:
                        _send(call, theirs, messages, targets)
                    return True
        if here and call.kind == calls.CONNECT:
            self._connected[call.thread, call.fd] = messages[0].sockaddr
            if len(self._connected) > _MOST_REMEMBERED:
                del self._connected[next(iter(self._connected))]
        return False

    def _is_anothers(self, address: str) -> bool:
        return addresses.is_locked(address) and not self._stand_ins.is_one(address)

    def _bind(self, call: Call, sockaddr: bytes, address: str) -> bool:
        if not self._is_probed:
            raise Unprobed
        if self._notes:
            self._notes.stood_in.add(address)
        with calls.borrowed(call.thread, call.fd) as theirs:
            call.check()
            self._stand_ins.add(address, theirs)
            target = self._stand_ins.translated(sockaddr, theirs)
            libc("bind", theirs.fileno(), target, len(target))
            if theirs.type == socket.SOCK_DGRAM:
                self._connect_again(address)
        call.answer()
        return True

    def _connect_again(self, address: str) -> None:
        """A socket for datagrams can be connected before anyone is there."""
        for place, sockaddr in self._connected.items():
            if addresses.fixed(sockaddr) == address:
                with suppress(OSError), calls.borrowed(*place) as theirs:
                    if theirs.type == socket.SOCK_DGRAM and f"port {theirs.getpeername()[1]}" == address:
                        target = self._stand_ins.translated(sockaddr, theirs)
                        libc("connect", theirs.fileno(), target, len(target))


def _connect(call: Call, theirs: socket.socket, sockaddr: bytes) -> None:
    """This process must not wait, so for a socket that blocks it asks again until there is an outcome."""
    fd = theirs.fileno()
    blocks = os.get_blocking(fd)
    os.set_blocking(fd, False)
    try:
        try:
            libc("connect", fd, sockaddr, len(sockaddr))
        except BlockingIOError:
            if not blocks:
                raise
            libc("connect", fd, sockaddr, len(sockaddr))  # on one machine, it is mostly known by now
    except BlockingIOError as error:
        raise (Later() if blocks else error) from None
    finally:
        os.set_blocking(fd, blocks)
    call.answer()


def _send(call: Call, theirs: socket.socket, messages: list[calls.Message], targets: list[bytes]) -> None:
    sizes: list[int] = []
    try:
        for message, target in zip(messages, targets, strict=True):
            sizes.append(call.send(theirs, message, target))
    except OSError as error:
        if not sizes:
            blocks = os.get_blocking(theirs.fileno()) and not call.flags & socket.MSG_DONTWAIT
            raise (Later() if blocks and isinstance(error, BlockingIOError) else error) from None
    call.answer_sent(sizes)


class Real:
    """The instance has the very addresses that it binds, and a lock on each."""

    def __init__(
        self,
        notes: Notes | None,
        ports: Ports | None,
        holder: addresses.Holder,
        locks: dict[str, socket.socket],
    ) -> None:
        self._notes = notes
        self._ports = ports
        self._holder = holder
        self._locks = {address: [held, *holder.sign(address)] for address, held in locks.items()}
        self._denied: dict[str, addresses.Taken] = {}
        self._innocent: set[str] = set()

    def answer(self, call: Call) -> None:
        """Raises as `Private.answer` does, or Taken if the instance must not go on."""
        for message in call.messages():
            address = addresses.fixed(message.sockaddr)
            if call.kind == calls.BIND:
                self._bind(address)
            elif address:
                self._dial(call, message.sockaddr, address)
        call.let_go_on()

    def close(self) -> None:
        self._let_go(set(self._locks))

    def _bind(self, address: str | None) -> None:
        notes = self._notes
        if address:
            if not self._ports:
                raise Unprobed
            if not (self._take(address) or self._ports.are_optional):
                raise self._denied[address]
            if address in self._denied or (notes and address in notes.refused):
                raise OSError(errno.EADDRINUSE, "it may do without")
        if notes:
            notes.has_bound_another |= not notes.fixed.isdisjoint(notes.refused)

    def _dial(self, call: Call, sockaddr: bytes, address: str) -> None:
        """Where another instance has the address, it is that one's solver which would answer."""
        if self._notes:
            self._notes.dialled.add(address)
        if address not in self._locks and addresses.is_here(sockaddr):
            if address not in self._denied and (addresses.is_locked(address) or self._is_left(call, address)):
                self._take(address)
            if address in self._denied:
                raise self._denied[address]

    def _is_left(self, call: Call, address: str) -> bool:
        """By a killed instance. That takes long to tell, and a run has claimed what its probe needed."""
        if (self._ports and not self._notes) or address in self._innocent:
            return False
        family = (pid := addresses.listeners().get(address)) and offspring.family_by_pid(pid)
        if family and family != offspring.family_by_pid(call.thread):
            return True
        self._innocent.add(address)  # there are only so many ports
        return False

    def _take(self, address: str) -> bool:
        """False if it is denied. A trial waits instead."""
        if notes := self._notes:
            notes.fixed.add(address)
        try:
            if notes and not notes.has_turn:
                raise addresses.Taken(address)
            if address not in self._locks and (held := addresses.take(address)):
                if len(self._locks) >= _MOST_REMEMBERED:
                    self._let_go(self._locks.keys() - addresses.listeners().keys())
                self._locks[address] = [held, *self._holder.sign(address)]
        except addresses.Taken as taken:
            if notes:
                notes.awaited = taken
                raise Later from None
            self._denied[address] = taken
            return False
        if notes:
            notes.awaited = None
        self._denied.pop(address, None)
        return True

    def _let_go(self, unused: set[str]) -> None:
        for address in unused:
            for each in self._locks.pop(address):
                each.close()
