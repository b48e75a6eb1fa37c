"""What hosts have said of their models and policies. It is part of the directory."""

from collections.abc import Callable

from convoy.broker.directory import catalogue_limit, early_closings, overridden
from convoy.broker.directory.closings import Closings
from convoy.broker.directory.entries import (
    GenerationBegun,
    Inherited,
    ModelKnown,
    Seconded,
    Stated,
)
from convoy.broker.directory.identities import Identities
from convoy.wire.messages.access_policy import Position, Statement
from convoy.wire.trust.revocation import Holder, Revocation

_REVOKED_REVISIONS = 1 << 20  # more than a host's statements can be ahead of the directory


class SupplierRecords:
    """Each supplier's models, its hosts' latest statements, and the closings that follow from those."""

    def __init__(self, identities: Identities, position: Callable[[], Position]) -> None:
        """`position` gives the epoch and the index of the entry that is being applied."""
        self._identities = identities
        self._position = position
        self._remembered = catalogue_limit.Remembered()
        self.models, self.seconded = self._remembered.models, self._remembered.seconded
        self.closings: dict[str, Closings] = {}  # by supplier
        self._generation = (0, b"")  # see `overridden`
        self.statements: dict[str, dict[str, Statement]] = {}  # of those, by supplier and host
        self.lasting_hosts: dict[str, list[str]] = {}  # likewise, those that are not short-lived
        self.statements_version = 0
        self.early_hosts: set[str] = set()  # whose terms were last saved before 0.5.0
        # Before 0.5.0 a revocation forgot no model, so one that another host offered was not recorded again.
        self._set_aside: dict[str, catalogue_limit.Versions] = {}
        self._lifted: dict[tuple[str, str], int] = {}  # by supplier and revoked host: its last revision

    def add_model(self, entry: ModelKnown) -> None:
        supplier = catalogue_limit.supplier_of(entry.model)
        if not any(each.company == supplier for each in self._identities.revoked_since(entry.revocations)):
            self._set_aside.pop(entry.model, None)
            self._remembered.add(entry.model, entry.versions)
        if entry.revocations is None and entry.versions:
            early_closings.take_published(self._closings_to_change(supplier), entry.versions[0])

    def note_seconded(self, entry: Seconded) -> None:
        if entry.model in self.models:
            self.seconded[entry.model] = entry.platforms

    def _closings_to_change(self, supplier: str) -> Closings:
        closings = self.closings.setdefault(supplier, Closings())
        self.statements[supplier] = closings.statements
        closings.position = self._position()
        self.statements_version = closings.position[1]
        return closings

    def begin_generation(self, entry: GenerationBegun) -> None:
        if entry.generation != self._generation:
            self._generation = entry.generation
            for supplier in self.closings:
                overridden.hold_all(self._closings_to_change(supplier))

    def inherit(self, entry: Inherited) -> None:
        self._closings_to_change(entry.supplier).inherit(entry.closings)

    def take_statement(self, entry: Stated) -> None:
        supplier, host, revision = entry.supplier, entry.host, entry.statement.revision
        if any(
            each.names("host", supplier, host) for each in self._identities.revoked_since(entry.revocations)
        ):
            return
        if self._identities.has_left(supplier, host):
            return
        lifted = self._lifted.get((supplier, host))
        if entry.revocations is None and lifted is not None and revision <= lifted + _REVOKED_REVISIONS:
            return  # before 0.5.0, only this told a late entry from one of the name's next holder
        (self.early_hosts.add if entry.revocations is None else self.early_hosts.discard)(host)
        hosts = self.statements.get(supplier, {})
        if host not in hosts or revision > hosts[host].revision:
            take = early_closings.take if entry.statement.files is None else Closings.take
            closings = self._closings_to_change(supplier)
            overridden.release(closings, entry.statement)
            take(closings, host, entry.statement)
            if self._identities.is_short_lived(supplier, host):
                closings.short_lived.add(host)
            self.lasting_hosts[supplier] = closings.lasting
        if entry.revocations is None:
            self._bring_back(supplier, entry.statement)

    def forget_host(self, supplier: str, host: str) -> None:
        if host in self.statements.get(supplier, {}):
            closings = self._closings_to_change(supplier)
            closings.retire(host)
            self.lasting_hosts[supplier] = closings.lasting
        if not self.statements.get(supplier):  # then no statement tells which of them are still held
            for model in self._remembered.of(supplier):
                self._remembered.discard(model)

    def _bring_back(self, supplier: str, statement: Statement) -> None:
        for name in sorted(statement.held):
            if (versions := self._set_aside.pop(f"{supplier}/{name}", None)) is not None:
                self._remembered.add(f"{supplier}/{name}", versions)

    def revoke(self, revocation: Revocation, ended: list[Holder], keeps_closings: bool) -> None:
        """A model stays only if no revoked host had it and another has. Hosts that are up offer anew."""
        supplier = revocation.company
        hosts, theirs = self.statements.get(supplier, {}), set[str]()
        named = [host for host in hosts if revocation.names("host", supplier, host)]
        gone = [host for host in named if not self._identities.holders_of(supplier, host)]
        if supplier in self.closings:
            closings = self._closings_to_change(supplier)
            for host in gone:
                theirs.update(hosts[host].terms)
                self._lifted[supplier, host] = hosts[host].revision
                (Closings.retire if keeps_closings else early_closings.retire)(closings, host)
            self.lasting_hosts[supplier] = closings.lasting
        if gone or revocation.name is None or any(each.role == "host" for each in ended):
            kept = {model for statement in hosts.values() for model in statement.terms} - theirs
            for model in self._remembered.of(supplier):
                if model.partition("/")[2] not in kept:
                    if not revocation.nonce:
                        self._set_aside[model] = self.models[model]
                    self._remembered.discard(model)
        for statement in () if revocation.nonce else hosts.values():
            self._bring_back(supplier, statement)
