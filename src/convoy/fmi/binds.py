"""Answers the calls by which one instance, and the programs that it starts, bind and dial fixed addresses.

Instances share their machine's network, as they must reach licence servers. So a model whose solver finds its
port taken would talk to the solver of another instance. See journal/fixed-ports.md.
"""

import errno
import socket
import time
from collections.abc import Collection

from convoy.fmi import addresses, offspring
from convoy.fmi.calls import Call, Descriptor
from convoy.fmi.model import Ports

_MOST_REMEMBERED = 1024
_FEW_PORTS = 8  # an instance that has given up more picks them by chance


class Later(Exception):
    """The call cannot be answered yet."""


class Unprobed(Exception):
    """A model binds a fixed address, and only a probe can tell what it needs."""


class Notes:
    """What a trial has done with fixed addresses, and what it may do."""

    def __init__(self) -> None:
        self.fixed: set[str] = set()  # those that it has asked for
        self.dialled: set[str] = set()  # on any machine
        self.has_bound_another = False  # than those that are `refused`
        self.awaited: addresses.Taken | None = None
        self.refused: Collection[str] = ()
        self.has_turn = False  # until then it gets no fixed address

    def give_turn(self, refused: Collection[str]) -> None:
        """It will be told that the `refused` addresses are in use."""
        self.refused, self.has_turn = refused, True


class Binds:
    """An instance has a lock on each fixed address that it binds.

    It keeps those that it starts with. The lock of any other port lasts as long as its sockets.
    """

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
        self._passing: dict[str, set[Descriptor]] = {}  # with those whose bind may be yet to happen
        self._given_up: set[str] = set()

    @property
    def has_passing_ports(self) -> bool:
        return bool(self._passing)

    @property
    def picks_by_chance(self) -> bool:
        return len(self._given_up) > _FEW_PORTS

    def sweep(self) -> None:
        """Gives up the ports that it no longer has, as the kernel may hand them to another instance."""
        for address, binders in list(self._passing.items()):
            binders -= {each for each in binders if each.is_closed()}
            if not binders and (port := addresses.port_of(address)) and addresses.is_vacant(port):
                self._let_go({address})
                if not self.picks_by_chance:
                    self._given_up.add(address)

    def error_for(self, call: Call) -> int:
        """0 if it may go on. Raises Later, Unprobed, or Taken if the instance must not go on."""
        for sockaddr in call.sockaddrs():
            address = addresses.fixed(sockaddr)
            if call.binds:
                return self._bind(call, address)
            if address:
                self._dial(call, sockaddr, address)
        return 0

    def close(self) -> None:
        self._let_go(set(self._locks))

    def _bind(self, call: Call, address: str | None) -> int:
        notes = self._notes
        if address:
            if not self._ports:
                raise Unprobed
            is_new = address not in self._locks
            if not (self._take(call, address) or self._ports.are_optional):
                raise Later if self._may_wait(call, address) else self._denied[address]
            if address in self._locks and (is_new or address in self._passing):
                self._note_binder(call, address)
            if address in self._denied or (notes and address in notes.refused):
                return errno.EADDRINUSE  # it may do without
        if notes:
            notes.has_bound_another |= not notes.fixed.isdisjoint(notes.refused)
        return 0

    def _may_wait(self, call: Call, address: str) -> bool:
        """Not where a solver may be at a well-known port: it would get the instance's datagrams meanwhile."""
        if time.monotonic() > call.since_s + addresses.PATIENCE_S:
            return False
        return self.picks_by_chance or not addresses.may_be_served(address)

    def _note_binder(self, call: Call, address: str) -> None:
        if addresses.port_of(address) and (binder := call.descriptor()):
            self._passing.setdefault(address, set()).add(binder)
        else:
            self._passing.pop(address, None)

    def _dial(self, call: Call, sockaddr: bytes, address: str) -> None:
        """Where another instance has the address, it is that one's solver which would answer."""
        if self._notes:
            self._notes.dialled.add(address)
        if address not in self._locks and addresses.is_here(sockaddr):
            if address not in self._denied and (addresses.is_locked(address) or self._is_left(call, address)):
                self._take(call, address)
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

    def _take(self, call: Call, address: str) -> bool:
        """False if it is denied. A trial waits instead."""
        if notes := self._notes:
            notes.fixed.add(address)
        try:
            if notes and not notes.has_turn:
                raise addresses.Taken(address)
            if address not in self._locks and (held := addresses.take(address, call.thread)):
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
            self._passing.pop(address, None)
            for each in self._locks.pop(address):
                each.close()
