"""The master's side of one copy of a group."""

from __future__ import annotations

from dataclasses import dataclass

from convoy.master.graph import Node
from convoy.master.hosts import Host
from convoy.master.sheet import Sheet


@dataclass(slots=True, eq=False)
class Copy:
    name: str
    node: Node
    host: Host
    session: int  # the host's connection on which it was last addressed
    placed_s: float
    turn: int = 0
    attached: bool = False  # its turn has begun, so it can be fed
    sent: int = 0  # the last step whose inputs it has been sent
    done: int = 0  # the last step whose outputs have come back
    bulk: bool = False
    past: Sheet | None = None  # saved rows, while it replays
    restored_step: int | None = None  # None until it has been created
    may_restore: bool = False
    standby: bool = False  # a successor that takes over only if the silent host proves dead
    cores: float = 0.0  # that it wants at its run's pace
    recovery_s: float | None = None  # how long its host expects that rebuilding it would take
    crowded_s: float = 0.0  # and how much longer if that host died
    move_to: str | None = None  # where its host has asked that it go

    @property
    def from_snapshot(self) -> bool:
        """Whether a snapshot may be to blame if it goes wrong."""
        return self.may_restore if self.restored_step is None else self.restored_step > 0
