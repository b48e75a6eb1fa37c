"""The terms that hosts have stated: the newest of what this broker has heard and the directory holds."""

from collections.abc import Callable, Iterator
from itertools import islice

from convoy.broker.directory.entries import Stated
from convoy.broker.directory.state import Directory
from convoy.wire.messages.access_policy import Shared, Statement, Terms
from convoy.wire.messages.hosting import Elsewhere, Message

_NAMED_HOSTS = 6  # of those that share the same terms

Holders = dict[tuple[str, Terms], list[str]]  # by model and terms: the hosts that state them


class Statements:
    """Each host's newest statement, by supplier."""

    def __init__(self, directory: Directory) -> None:
        self._directory = directory
        self._heard: dict[str, dict[str, Statement]] = {}  # by supplier and host; it outlasts the link
        self._told: dict[str, dict[str, Elsewhere]] = {}  # likewise, for hosts that have a link
        self._holders: dict[str, Holders] = {}  # by supplier, until something changes
        self._untold: set[str] = set()  # suppliers whose hosts may have news coming
        self._version = directory.statements_version

    def hear(self, supplier: str, host: str, statement: Statement) -> None:
        known = self._known(supplier, host)
        if known is None or statement.revision > known.revision:
            self._heard.setdefault(supplier, {})[host] = statement
            self._holders.pop(supplier, None)
            self._untold.add(supplier)

    def forget(self, is_revoked: Callable[[str, str], bool]) -> None:
        """Drops what was heard from the hosts for whose supplier and name `is_revoked` holds."""
        for supplier, hosts in self._heard.items():
            for host in [host for host in hosts if is_revoked(supplier, host)]:
                del hosts[host]
                self._holders.pop(supplier, None)
                self._untold.add(supplier)

    def _known(self, supplier: str, host: str) -> Statement | None:
        tables = self._directory.statements, self._heard
        found = [table[supplier][host] for table in tables if host in table.get(supplier, ())]
        return max(found, key=lambda statement: statement.revision, default=None)

    def _of(self, supplier: str) -> list[tuple[str, Statement]]:
        hosts = {*self._directory.statements.get(supplier, ()), *self._heard.get(supplier, ())}
        return [(host, known) for host in sorted(hosts) if (known := self._known(supplier, host))]

    def held(self, supplier: str) -> set[str] | None:
        """The models that any of its hosts holds, whether it is up or not. None if none has said."""
        statements = self._of(supplier)
        return {name for _, statement in statements for name in statement.held} if statements else None

    def _follow_directory(self) -> None:
        if self._version != self._directory.statements_version:
            self._version = self._directory.statements_version
            self._holders.clear()
            self._untold.update(self._told)

    def _holders_of(self, supplier: str) -> Holders:
        self._follow_directory()
        if supplier not in self._holders:
            holders = self._holders[supplier] = {}
            for host, statement in self._of(supplier):
                for key in statement.terms.items():
                    holders.setdefault(key, []).append(host)
            for each in self._directory.bequests.get(supplier, ()):
                holders.setdefault((each.model, each.terms), []).extend(each.hosts)
        return self._holders[supplier]

    def terms(self, supplier: str) -> dict[str, list[Terms]]:
        """By model, all the different terms that the supplier's hosts state, whether they are up or not."""
        terms: dict[str, list[Terms]] = {}
        for model, each in self._holders_of(supplier):
            terms.setdefault(model, []).append(each)
        return terms

    def news(self) -> Iterator[Stated]:
        """What the directory lacks, and once more the terms of each of its early hosts that has dialled."""
        for supplier, hosts in self._heard.items():
            recorded = self._directory.statements.get(supplier, {})
            for host, statement in hosts.items():
                if host not in recorded or statement.revision > recorded[host].revision:
                    yield Stated(supplier, host, statement, len(self._directory.register.revocations))
        for supplier, linked in self._told.items():
            for host in sorted(self._directory.early_hosts.intersection(linked)):
                if known := self._known(supplier, host):
                    yield Stated(supplier, host, known, len(self._directory.register.revocations))

    def greet(self, supplier: str, host: str) -> Elsewhere:
        """The first message on a host's link."""
        message = self._told.setdefault(supplier, {})[host] = self._elsewhere(supplier, host)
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

    def _elsewhere(self, supplier: str, host: str) -> Elsewhere:
        saved = self._directory.statements.get(supplier, {})
        heard = self._heard.get(supplier, {})
        unsaved = {n for n in heard if n not in saved or heard[n].revision > saved[n].revision}

        def shared(is_unsaved: bool) -> list[Shared]:
            found = []
            for (model, terms), hosts in self._holders_of(supplier).items():
                others = (name for name in hosts if name != host and (name in unsaved) == is_unsaved)
                if named := tuple(islice(others, _NAMED_HOSTS)):
                    found.append(Shared(model, terms, named))
            return found

        position = self._directory.stated_at.get(supplier, (0, 0))
        return Elsewhere(
            shared(False), self._known(supplier, host), position, shared(True) if unsaved else []
        )
