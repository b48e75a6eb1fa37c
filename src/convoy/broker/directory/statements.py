"""Carries hosts' statements into the directory, and their supplier's closings back to them.

A closing holds as soon as this broker has heard it. Nothing is opened until the directory has saved that.
"""

from collections.abc import Callable, Iterator
from typing import NamedTuple

from convoy.broker.directory.closings import Closings
from convoy.broker.directory.entries import Stated
from convoy.broker.directory.state import Directory
from convoy.wire.messages.access_policy import (
    Shared,
    Statement,
    Terms,
    by_subject,
)
from convoy.wire.messages.hosting import Elsewhere, Message

_NAMED_HOSTS = 6  # of those that have set the same terms


class _InForce(NamedTuple):
    """A supplier's closings."""

    saved: list[Shared]
    unsaved: list[Shared]
    terms: dict[str, tuple[Terms, ...]]  # of both, by subject
    files: list[str]


class Statements:
    """This broker's dealings with hosts over their policy."""

    def __init__(self, directory: Directory) -> None:
        self._directory = directory
        self._heard: dict[str, dict[str, Statement]] = {}  # by supplier and host; it outlasts the link
        self._told: dict[str, dict[str, Elsewhere]] = {}  # likewise, for hosts that have a link
        self._in_force: dict[str, _InForce] = {}  # by supplier, until something changes
        self._untold: set[str] = set()  # suppliers whose hosts may have news coming
        self._version = directory.suppliers.statements_version

    def hear(self, supplier: str, host: str, statement: Statement) -> None:
        known = self._known(supplier, host)
        if known is None or statement.revision > known.revision:
            self._heard.setdefault(supplier, {})[host] = statement
            self._in_force.pop(supplier, None)
            self._untold.add(supplier)

    def forget(self, is_revoked: Callable[[str, str], bool]) -> None:
        """Drops what was heard from the hosts for whose supplier and name `is_revoked` holds."""
        for supplier, hosts in self._heard.items():
            for host in [host for host in hosts if is_revoked(supplier, host)]:
                del hosts[host]
                self._in_force.pop(supplier, None)
                self._untold.add(supplier)

    def _saved(self, supplier: str) -> Closings:
        return self._directory.suppliers.closings.get(supplier) or Closings()

    def _unsaved(self, supplier: str) -> dict[str, Statement]:
        saved, heard = self._saved(supplier).statements, self._heard.get(supplier, {})
        return {h: each for h, each in heard.items() if h not in saved or each.revision > saved[h].revision}

    def _known(self, supplier: str, host: str) -> Statement | None:
        return self._unsaved(supplier).get(host) or self._saved(supplier).statements.get(host)

    def held(self, supplier: str) -> set[str] | None:
        """The models that any of its hosts holds, whether it is up or not. None if none has said."""
        statements = self._saved(supplier).statements | self._unsaved(supplier)
        return {name for each in statements.values() for name in each.held} if statements else None

    def _follow_directory(self) -> None:
        if self._version != self._directory.suppliers.statements_version:
            self._version = self._directory.suppliers.statements_version
            self._in_force.clear()
            self._untold.update(self._told)

    def _closings(self, supplier: str) -> _InForce:
        self._follow_directory()
        if supplier not in self._in_force:
            closings = self._saved(supplier)
            saved = [Shared(each.model, each.terms, each.hosts[:_NAMED_HOSTS]) for each in closings.shared()]
            unsaved = [
                Shared(subject, terms, (host,))
                for host, statement in self._unsaved(supplier).items()
                for subject, terms in closings.new_in(host, statement)
                if subject not in statement.recorded  # else this directory lags, and it may have been lifted
            ]
            for host, statement in self._unsaved(supplier).items():
                unsaved += closings.brought_in(host, statement)
            files = sorted({file for each in closings.statements.values() for file in each.files or ()})
            self._in_force[supplier] = _InForce(saved, unsaved, by_subject([*saved, *unsaved]), files)
        return self._in_force[supplier]

    def terms(self, supplier: str, subject: str) -> tuple[Terms, ...]:
        """All the different terms that hold for a model, or for one build besides."""
        return self._closings(supplier).terms.get(subject, ())

    def news(self) -> Iterator[Stated]:
        """What the directory lacks, and once more the terms of each of its early hosts that has dialled."""
        for supplier in self._heard:
            for host, statement in self._unsaved(supplier).items():
                yield Stated(supplier, host, statement, len(self._directory.identities.revocations))
        for supplier, linked in self._told.items():
            for host in sorted(self._directory.suppliers.early_hosts.intersection(linked)):
                if known := self._known(supplier, host):
                    yield Stated(supplier, host, known, len(self._directory.identities.revocations))

    def greet(self, supplier: str, host: str) -> Elsewhere:
        """The first message on a host's link."""
        closings, (saved, unsaved, _, files) = self._saved(supplier), self._closings(supplier)
        revision = closings.statements[host].revision if host in closings.statements else 0
        message = Elsewhere(saved, self._known(supplier, host), closings.position, unsaved, revision, files)
        message.hosts = closings.lasting
        self._told.setdefault(supplier, {})[host] = message
        return message

    def part(self, supplier: str, host: str) -> None:
        self._told.get(supplier, {}).pop(host, None)

    def tell(self, send: Callable[[str, Message], None]) -> None:
        """Tells the hosts that have a link what has changed for them."""
        self._follow_directory()
        for supplier in sorted(self._untold):
            for host, before in list(self._told.get(supplier, {}).items()):
                if (message := self.greet(supplier, host)) != before:
                    send(host, message)
        self._untold.clear()
