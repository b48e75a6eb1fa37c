"""What a supplier has closed. It is part of the directory. See journal/closing-is-a-record.md.

A closing is terms that hold for a subject on all the supplier's hosts. A subject is a model, or one of its
builds as `MODEL/SHA256`. Only two acts lift a closing: an edit of the file that made it, and `reopen`.
A new cluster inherits the closings of the one before it, from its stores and from each host that moves.
"""

from collections import Counter
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from msgspec import msgpack, structs

from convoy.wire.messages.access_policy import Position, Shared, Statement, Terms, model_of, unlimited

# Of the subjects that no host has any more, the newest are kept. One that is forgotten is not opened by that:
# no host serves a build from the vault that has no closing.
_UNHELD_SUBJECTS = 1000
_UNHELD_BYTES = 4 << 20
_SPARE_TERMS = 16  # different ones for a subject, beyond one for each host. With more it is closed to all

# In a host's place, for the terms of a build that an earlier release never saw replaced.
EARLIER_RELEASE = "an earlier release"


class Closing(NamedTuple):
    """Terms, and the host that set them."""

    host: str
    terms: Terms


class _Made(NamedTuple):
    """When a closing was made. An act that did not know of it does not lift it."""

    revision: int  # of its host's statement
    position: Position


class Closings:
    """One supplier's closings, and its hosts' last statements."""

    def __init__(self) -> None:
        self.statements: dict[str, Statement] = {}  # by host
        self.short_lived: set[str] = set()  # of those hosts
        self.by_subject: dict[str, dict[Closing, _Made]] = {}
        self.position: Position = (0, 0)  # of the entry that is being applied, or last was
        self.holders: Counter[str] = Counter()  # by subject: how many statements name it
        self._unheld: dict[str, int] = {}  # the other subjects, oldest first, with their sizes in bytes
        self._left: dict[str, Statement] = {}  # by host that has gone: its last terms and builds
        self._alike: dict[bytes, Statement] = {}  # those by their encoding, as a pool's hosts say the same
        self._inherited: set[tuple[str, Closing]] = set()  # with their subjects, whether lifted since or not

    @property
    def lasting(self) -> list[str]:
        """The hosts that may be waited for."""
        return sorted(self.statements.keys() - self.short_lived)

    def terms_of(self, subject: str) -> list[Terms]:
        return list(dict.fromkeys(each.terms for each in self.by_subject.get(subject, ())))

    def shared(self) -> list[Shared]:
        """All that are in force."""
        hosts: dict[tuple[str, Terms], list[str]] = {}
        for subject, made in self.by_subject.items():
            for host, terms in made:
                hosts.setdefault((subject, terms), []).append(host)
        return [Shared(*key, tuple(names)) for key, names in hosts.items()]

    def inherit(self, closings: Iterable[Shared]) -> None:
        """Each counts once, so a host that moves late brings back none that was lifted here."""
        for each in closings:
            for host in each.hosts:
                if (key := (each.model, Closing(host, each.terms))) not in self._inherited:
                    self._inherited.add(key)
                    self.close(each.model, host, each.terms)
                    self._unheld.pop(each.model, None)  # a host that has yet to move may hold it

    def brought_in(self, host: str, statement: Statement) -> tuple[Shared, ...]:
        return () if host in self.statements else statement.brought

    def new_in(self, host: str, statement: Statement) -> Iterator[tuple[str, Terms]]:
        """The closings that a statement makes. One that it only repeats may have been lifted since."""
        before = self.statements.get(host, Statement(0, {}))
        repeated = self._said_before_leaving(host, statement)
        last = self._left_with(host, statement) or before
        for subject, terms in _changes(before, statement):
            if subject in repeated and terms not in self.terms_of(subject):
                continue
            # A build's terms that were its model's are either in force, and pass to it, or were lifted.
            of_model = (before if subject in repeated else last).terms.get(model_of(subject))
            if terms and not (of_model and terms == unlimited(of_model)):
                yield subject, terms

    def _left_with(self, host: str, statement: Statement) -> Statement | None:
        """The last statement of a host that is back. What one closed again under protocol 6 is closed."""
        return None if statement.losses is None else self._left.get(host)

    def _said_before_leaving(self, host: str, statement: Statement) -> set[str]:
        """The subjects of which a host that is back says the same as when it left."""
        if not (last := self._left_with(host, statement)):
            return set()
        same = statement.subjects.items() & last.subjects.items()
        return dict(same).keys() - dict(_changes(last, statement)).keys()

    def take(self, host: str, statement: Statement) -> None:
        """Closes first, so that a build which is replaced opens with nothing that this statement lifts."""
        self.inherit(self.brought_in(host, statement))
        before = self.statements.get(host, Statement(0, {}))
        changes, new = dict(_changes(before, statement)), list(self.new_in(host, statement))
        replaced = set(filter(changes.get, statement.builds)) - self._said_before_leaving(host, statement)
        self._left.pop(host, None)
        self.set_statement(host, statement)
        for subject, terms in new:
            self.close(subject, host, terms)
        files = set(statement.files or ())
        for label in (*(before.files or ()), *sorted(replaced)):
            if label not in files:
                self._pass_on(label, host)
        for label in files & changes.keys():
            self._take_back(label, host)
        for model, digest, revision in statement.undone:
            made = self.by_subject.get(model, {}).items()
            own = (each for each, when in made if each.host == host and when.revision <= revision)
            self.lift(model, [each for each in own if each.terms.digest == digest])
        for label, known in statement.reopened.items():
            if label in files and before.reopened.get(label) != known:
                self._reopen(label, host, known)
        self.forget_oldest()

    def retire(self, host: str) -> None:
        """Of a host that is revoked or has left. All that it had closed stays closed."""
        last = self.statements[host]
        said = Statement(0, last.terms, last.absent, last.builds, files := last.files or ())
        said = self._alike.setdefault(msgpack.encode(said), said)
        self._left[host] = structs.replace(said, revision=last.revision)
        self.set_statement(host, None)
        self.short_lived.discard(host)
        for label in files:
            if label not in self.holders:
                self._pass_on(label, host)
        self.forget_oldest()

    def _pass_on(self, label: str, host: str) -> None:
        """The build keeps the terms that its model has now, whatever later builds are allowed."""
        for terms in self.terms_of(model_of(label)):
            self.close(label, host, unlimited(terms))

    def _take_back(self, label: str, host: str) -> None:
        """The build is the host's file again, so it follows its model again, where that opens nothing."""
        self.lift(label, [Closing(host, unlimited(terms)) for terms in self.terms_of(model_of(label))])
        self.lift(label, [each for each in self.by_subject.get(label, ()) if each.host == EARLIER_RELEASE])

    def _reopen(self, label: str, host: str, known: Position) -> None:
        """Lifts all that is stricter than this host's terms, for the model and this one of its builds."""
        model = model_of(label)
        files = {file for each in self.statements.values() for file in each.files or ()}
        for other in sorted(file for file in files - {label} if model_of(file) == model):
            self._pass_on(other, host)
        own = self.statements[host].terms.get(model, Terms())
        for subject in model, label:
            seen = (each for each, when in self.by_subject.get(subject, {}).items() if when.position <= known)
            self.lift(subject, [each for each in seen if subject == label or not own.is_within(each.terms)])
        self.close(model, host, own)

    def close(self, subject: str, host: str, terms: Terms, since: Position | None = None) -> None:
        closings = self.by_subject.setdefault(subject, {})
        if len({terms, *self.terms_of(subject)}) > len(self.statements) + _SPARE_TERMS:
            closings.clear()
            host, terms = "", Terms()
        revision = self.statements[host].revision if host in self.statements else 0
        closings[Closing(host, terms)] = _Made(revision, since or self.position)
        self._note_if_unheld(subject)

    def lift(self, subject: str, closings: Iterable[Closing]) -> None:
        left = self.by_subject.get(subject, {})
        for each in closings:
            left.pop(each, None)
        if not left:
            self.by_subject.pop(subject, None)
            self._unheld.pop(subject, None)

    def set_statement(self, host: str, statement: Statement | None) -> None:
        """Where the host parts with a subject, it leaves its closings to a host that has made the same."""
        before = self.statements.pop(host, Statement(0, {})).subjects
        now = statement.subjects if statement else {}
        if statement:
            self.statements[host] = statement
        for subject in now.keys() - before.keys():
            self.holders[subject] += 1
            self._unheld.pop(subject, None)
        for subject in (each for each in before if each not in now):
            self.holders[subject] -= 1
            if not self.holders[subject]:
                del self.holders[subject]
            others = (each.terms for each in self.by_subject.get(subject, ()) if each.host != host)
            self.lift(subject, [Closing(host, terms) for terms in others])
            self._note_if_unheld(subject)

    def _note_if_unheld(self, subject: str) -> None:
        if subject in self.by_subject and subject not in self.holders:
            self._unheld[subject] = len(msgpack.encode((subject, self.terms_of(subject))))

    def forget_oldest(self) -> None:
        size_bytes = sum(self._unheld.values())
        while len(self._unheld) > _UNHELD_SUBJECTS or size_bytes > _UNHELD_BYTES:
            oldest = next(iter(self._unheld))
            size_bytes -= self._unheld.pop(oldest)
            del self.by_subject[oldest]
            for host, last in list(self._left.items()):
                if oldest in last.terms or oldest in last.builds:
                    del self._left[host]  # nobody has lifted this closing, so it must be able to come back


def _changes(before: Statement, statement: Statement) -> Iterator[tuple[str, Terms | None]]:
    """The subjects of which a host says something that this directory has not had from it."""
    known = before.subjects
    edited = {each.model for each in statement.undone if each.revision >= before.revision}
    for subject, terms in statement.subjects.items():
        if subject in statement.recorded:  # it is new only if a restore has taken that statement away
            is_new = statement.recorded[subject] > before.revision
        else:
            is_new = subject in edited or subject not in known or known[subject] != terms
        if is_new:
            yield subject, terms
