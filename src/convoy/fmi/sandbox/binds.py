"""Answers the calls by which one instance, and the programs that it starts, bind and dial fixed addresses.

Instances share their machine's network, as they must reach licence servers. Each must still find, at every
address, what it would if its run were alone on the machine. So it neither reaches another instance's solver,
nor learns that another run has a port. See journal/fixed-ports.md.
"""

import errno
import socket
import time
from collections.abc import Collection
from contextlib import suppress

import psutil

from convoy.fmi.package.model import Ports
from convoy.fmi.sandbox import addresses, sockets
from convoy.fmi.sandbox.calls import Call
from convoy.fmi.sandbox.sockets import TCP, UDP, Descriptor

_MOST_REMEMBERED = 1024
FEW_PORTS = 32  # an instance that has closed more picks them by chance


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


def _protocols(call: Call) -> list[str]:
    """Those that its socket may be for."""
    protocol = (descriptor := call.descriptor()) and descriptor.protocol()
    return [protocol] if protocol else [UDP] if call.is_notice else [TCP, UDP]


def _is_in_use(call: Call, address: str, has_waited: bool) -> bool:
    """Whether its lock's holder has bound it, so that the caller cannot take it from under that lock.

    A mere connection may be for a moment, and in a plain loop no unit would meet it. So it is waited for.
    """
    if has_waited and (port := addresses.port_of(address)):
        return any(found == port for found, _ in sockets.at_ports(_protocols(call), connected=True))
    return address == addresses.HIDDEN or addresses.is_served(address, _protocols(call))


class Binds:
    """An instance has a lock on each fixed address that it binds, and keeps it for life.

    But a port that it did not start with goes once it is vacant, if it was for TCP, whose every dial is
    seen. So does any port of an instance that picks them by chance.
    """

    def __init__(
        self,
        notes: Notes | None,
        ports: Ports | None,
        holder: addresses.Holder,
        pid: int,
        locks: dict[str, socket.socket],
    ) -> None:
        self._notes = notes
        self._ports = ports
        self._holder = holder
        self._pid = pid
        self._locks = {address: [held, *holder.sign(address)] for address, held in locks.items()}
        self._denied: dict[str, addresses.Taken] = {}
        self._passing: dict[str, set[Descriptor]] = {}  # with those whose bind may be yet to happen
        self._for_datagrams: set[str] = set()  # of those
        self._closed: set[str] = set()
        self._shares: dict[str, socket.socket] = {}  # of what it was let bind under another unit's lock
        self._shares_seen_s = 0.0  # from then on, every dial finds them

    @property
    def has_passing_ports(self) -> bool:
        return bool(self._passing.keys() - self._kept)

    @property
    def picks_by_chance(self) -> bool:
        return len(self._closed) > FEW_PORTS

    @property
    def _kept(self) -> set[str]:
        return set() if self.picks_by_chance else self._closed & self._for_datagrams

    def sweep(self) -> None:
        """Gives up the ports that it is done with, as another instance may want them.

        A port outlasts the socket that was bound, in a copy of that and in each connection that it accepted.
        """
        for address in self._passing.keys() - self._kept:
            binders = self._passing[address]
            binders -= {each for each in binders if each.is_closed()}
            if not binders and (port := addresses.port_of(address)) and addresses.is_vacant(port):
                if not self.picks_by_chance:
                    self._closed.add(address)
                if address not in self._kept:
                    self._let_go({address})

    def error_for(self, call: Call) -> int:
        """0 if it may go on. Raises Later, Unprobed, or Taken if the instance must not go on."""
        try:
            sockaddrs = call.sockaddrs()
        except sockets.Hidden:
            return self._bind(call, addresses.HIDDEN) if call.binds else 0
        for sockaddr in sockaddrs:
            address = addresses.fixed(sockaddr)
            if call.binds:
                return self._bind(call, address)
            if address:
                self._dial(call, sockaddr, address)
        return 0

    def close(self) -> None:
        self._let_go(set(self._locks))
        for share in self._shares.values():
            share.close()

    def _bind(self, call: Call, address: str | None) -> int:
        notes = self._notes
        if address:
            if not self._ports:
                raise Unprobed
            is_new = address not in self._locks
            if not self._take(call, address):
                self._check_unlocked_bind(call, address, self._ports)
                return 0
            if address in self._locks and (is_new or address in self._passing):
                self._note_binder(call, address)
            if notes and address in notes.refused:
                return errno.EADDRINUSE  # it may do without
        if notes:
            notes.has_bound_another |= not notes.fixed.isdisjoint(notes.refused)
        return 0

    def _check_unlocked_bind(self, call: Call, address: str, ports: Ports) -> None:
        """Another unit of its run may have the address. Then the kernel answers, as in a plain loop.

        The bind may succeed, as on another of the machine's addresses, so this unit needs a share.
        """
        is_late = time.monotonic() > call.since_s + addresses.PATIENCE_S
        is_its_runs = ports.can_spare(address) and self._holder.has_rival_for(address)
        if is_its_runs and _is_in_use(call, address, has_waited=is_late or address in self._shares):
            if address not in self._shares:
                if len(self._shares) >= _MOST_REMEMBERED:
                    raise self._denied[address]
                self._shares[address] = self._holder.share(address)
                self._shares_seen_s = time.monotonic() + addresses.SHARE_SEEN_S
            if time.monotonic() <= self._shares_seen_s:
                raise Later
            if self._holder.has_rival_for(address):  # still, so no other run came in between
                return
        if is_late:
            raise self._denied[address]
        # It may not wait where another run's solver could get its datagrams meanwhile.
        may_wait = self.picks_by_chance or not addresses.is_served(address, [UDP])
        raise Later if may_wait or self._holder.has_rival_for(address) else self._denied[address]

    def _note_binder(self, call: Call, address: str) -> None:
        binder = call.descriptor() if addresses.port_of(address) else None
        if binder:
            self._passing.setdefault(address, set()).add(binder)
            if binder.protocol() != TCP:
                self._for_datagrams.add(address)
        else:
            self._passing.pop(address, None)

    def _dial(self, call: Call, sockaddr: bytes, address: str) -> None:
        """Where another instance has the address, it is that one's solver which would answer."""
        if self._notes:
            self._notes.dialled.add(address)
        if address in self._locks or not addresses.is_here(sockaddr):
            return
        is_held = address in self._denied or addresses.is_locked(address)
        is_shared = addresses.may_be_shared(address) and self._holder.finds_shared(address)
        if is_held or is_shared or addresses.is_left(address, self._pid):
            if self._serves_itself(call, address):
                return
            if address in self._denied or not self._take(call, address):
                raise self._denied[address]

    def _serves_itself(self, call: Call, address: str) -> bool:
        """The kernel knows nothing of locks, and may have picked that port for a socket of this instance."""
        found = sockets.at_ports(_protocols(call))
        servers = {target for port, target in found if port == addresses.port_of(address)}
        with suppress(psutil.Error, sockets.Hidden):  # its kin would include the other units of its worker
            own = [self._pid, *(each.pid for each in psutil.Process(self._pid).children(recursive=True))]
            return bool(servers) and servers <= sockets.of_processes(own).keys()
        return False

    def _take(self, call: Call, address: str) -> bool:
        """False if it is denied. A trial waits instead."""
        if notes := self._notes:
            notes.fixed.add(address)
        try:
            if notes and not notes.has_turn:
                raise addresses.Taken(address)
            if address not in self._locks and (held := addresses.take(address, self._holder, call.thread)):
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
        self._for_datagrams -= unused
        for address in unused:
            self._passing.pop(address, None)
            for each in reversed(self._locks.pop(address)):  # no sign may outlast its lock
                each.close()
