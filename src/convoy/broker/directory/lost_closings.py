"""Gets a supplier's closings back after an accepted loss. See journal/closing-is-a-record.md.

Every host remembers the closings that it last heard, and the names of its supplier's other hosts. When a
generation begins, the supplier offers nothing until all those hosts have said what they remember. If its
owner ends that wait with `reopen`, all else that it had is closed.
"""

from collections.abc import Iterable

from convoy.broker.directory.closings import Closings
from convoy.wire.messages.access_policy import GenerationId, Heard, Position, Statement, Terms

A_LOSS = "a loss of the brokers' data"  # in a host's place, for what nobody could show to be open
_ANY_HOST = "a host that is gone"  # with no lasting host, only `reopen` ends the wait


class LostClosings:
    """One supplier's wait for its hosts. It is part of the directory."""

    def __init__(self, closings: Closings) -> None:
        self._closings = closings
        self._complete_to: dict[GenerationId, Position] = {}  # by earlier generation: what is not lost of it
        self._began: Position = (0, 0)
        self._missing: set[str] = set()  # hosts
        self._answered: set[str] = set()
        self._is_given_up = False

    @property
    def awaited(self) -> list[str]:
        """While there is one, no host of the supplier may offer anything."""
        return [] if self._is_given_up else sorted(self._missing)

    def begin(self, ended: GenerationId, last: Position) -> None:
        """`last` is the position of that generation's last entry in this directory."""
        self._complete_to[ended], self._began = last, self._closings.position
        self._missing = {*self.awaited, *(self._closings.witnesses or [_ANY_HOST])}
        self._answered, self._is_given_up = set(), False

    def retire(self, host: str) -> None:
        """The operator cannot end the wait by revoking a host, nor can the next holder of its name."""
        if host in self._missing:
            self._missing.remove(host)
            self._missing.add(f"{host} (revoked)")

    def take(self, host: str, statement: Statement) -> None:
        """Of the present generation. Call it before `Closings.take`, which may copy and lift closings."""
        self._answered.add(host)
        self._missing.discard(host)
        if statement.recalled:
            self._put_back(statement.recalled)
        if not self._missing:
            return
        if self._is_given_up and statement.recalled:
            self._close(statement.subjects.keys() - self._closings.holders.keys())
        elif not self._is_given_up and any(known >= self._began for known in statement.reopened.values()):
            self._is_given_up = True
            self._close({*self._closings.holders, *statement.subjects})

    def _put_back(self, heard: Heard) -> None:
        if heard.position > self._complete_to.get(heard.generation, (0, 0)):
            self._complete_to[heard.generation] = heard.position
            self._missing |= set(heard.hosts) - self._answered
            for each in heard.shared:
                for host in each.hosts:
                    self._closings.close(each.model, host, each.terms)

    def _close(self, subjects: Iterable[str]) -> None:
        for subject in sorted(subjects):
            self._closings.close(subject, A_LOSS, Terms(), self._began)
