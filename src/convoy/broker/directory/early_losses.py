"""Reads a loss that was accepted under protocol 6, each time that the directory is read.

Hosts then remembered their supplier's closings and each other's names. The supplier offered nothing until all
had said what they remembered. If its owner ended that wait with `reopen`, all else that it had was closed.
"""

from collections.abc import Iterable

from convoy.broker.directory.closings import Closings
from convoy.broker.directory.holds import Holds
from convoy.wire.messages.access_policy import GenerationId, Heard, Position, Statement, Terms

_A_LOSS = "a loss of the brokers' data"  # in a host's place, for what nobody could show to be open
_NO_HOST = ""  # it never answers, so only `reopen` ends a wait for it


class EarlyLosses:
    """One supplier's wait for its hosts. Where that has not ended, its holds stay."""

    def __init__(self, closings: Closings) -> None:
        self.may_have_short_lived = False  # since its first invitation for such hosts
        self._closings = closings
        self._complete_to: dict[GenerationId, Position] = {}  # by earlier generation: what is not lost of it
        self._began: Position = (0, 0)
        self._missing: set[str] = set()  # hosts
        self._answered: set[str] = set()
        self._away: set[str] = set()  # the missing hosts, and those that were never waited for
        self._is_given_up = False

    @property
    def awaited(self) -> set[str]:
        return set() if self._is_given_up else self._missing

    def begin(self, ended: GenerationId, last: Position) -> None:
        """`last` is the position of that generation's last entry in this directory."""
        self._complete_to[ended], self._began = last, self._closings.position
        self._missing = {*self.awaited, *self._closings.lasting}
        if self.may_have_short_lived or not self._closings.lasting:
            self._missing.add(_NO_HOST)
        self._answered, self._is_given_up = set(), False
        self._away = self._closings.known_hosts

    def retire(self, host: str) -> None:
        if host in self._missing:
            self._missing.add(_NO_HOST)

    def take(self, host: str, statement: Statement) -> None:
        """Of the present generation. Call it before `Closings.take`, which may copy and lift closings."""
        self._answered.add(host)
        self._missing.discard(host)
        self._away.discard(host)
        if statement.recalled:
            self._put_back(statement.recalled)
        if self._missing and self._is_given_up and statement.recalled:
            self._close(statement.subjects.keys() - self._closings.holders.keys())
        elif self.awaited and any(known >= self._began for known in statement.reopened.values()):
            self._is_given_up = True
            self._close({*self._closings.holders, *statement.subjects})
        if self.awaited:
            self._closings.hold_all(statement.generation[0], statement.subjects)
        elif self._missing:
            self._away |= self._missing
            self._closings.holds = Holds(statement.generation[0], self._began, self._away)
        else:
            self._closings.holds = Holds()

    def _put_back(self, heard: Heard) -> None:
        if heard.position > self._complete_to.get(heard.generation, (0, 0)):
            self._complete_to[heard.generation] = heard.position
            self._missing |= set(heard.hosts) - self._answered
            for each in heard.shared:
                for host in each.hosts:
                    self._closings.close(each.model, host, each.terms)

    def _close(self, subjects: Iterable[str]) -> None:
        for subject in sorted(subjects):
            self._closings.close(subject, _A_LOSS, Terms(), self._began)
