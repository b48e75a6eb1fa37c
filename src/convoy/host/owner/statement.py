"""What a host states of its policy, and how it tells its owner's acts from an old disk's contents.

It remembers its last statement. Terms that differ from that one were edited. Terms that the directory has
had before close nothing anew.
"""

from collections.abc import Callable, Iterator, Sequence

from msgspec import structs

from convoy.wire.messages.access_policy import Position, Statement, Terms, Undone, model_of, unlimited

_MOST_UNDONE = 10_000  # edits that wait for a broker. An older one opens nothing


class OwnStatement:
    """It does no I/O. Store `memory` whenever it changes, and send `current`."""

    def __init__(self, stored: Sequence[Statement | None] = (None,)) -> None:
        """`stored` has each copy of the memory. If they differ, a disk was emptied or restored."""
        self.current: Statement | None = None
        self.memory: Statement | None = None  # the same, with the edits that are held back
        self._stored = sorted((each or Statement(0, {}) for each in stored), key=lambda each: -each.revision)
        self._revision = self._stored[0].revision
        self._reopened: dict[str, Position] = {}
        self._newly_recorded: set[str] = set()  # the subjects that it has seen saved since it started
        self._is_outranked = False

    @property
    def is_opening(self) -> bool:
        """Whether the directory has yet to save an act that may open something."""
        return bool(self._reopened or (self.memory and self.memory.undone))

    def reopen(self, label: str, known: Position) -> None:
        self._reopened[label] = known

    def restate(self, present: Statement, terms_of: Callable[[str], Terms], may_open: bool) -> bool:
        """Takes the host's terms and builds. True if the brokers must be told.

        `terms_of` reads the host's file. New edits are held back unless it `may_open`.
        """
        earlier, subjects = [self.memory] if self.memory else self._stored, present.subjects
        recorded = {subject: at for each in earlier for subject, at in _recorded(each, subjects)}
        first, *others = (_edits(each, lambda m: present.terms.get(m) or terms_of(m)) for each in earlier)
        undone = tuple(edit for edit in first if all(edit in each for each in others))[-_MOST_UNDONE:]
        self.memory = wanted = structs.replace(
            present,
            recorded=recorded,
            undone=undone,
            reopened=dict(self._reopened),
        )
        if not may_open:
            sent = set(self.current.undone if self.current else ())
            wanted = structs.replace(wanted, undone=tuple(edit for edit in undone if edit in sent))
        is_first = self.current is None
        is_new = self._is_outranked or not _says_all(self.current or self._stored[0], wanted)
        self._revision, self._is_outranked = self._revision + is_new, False
        self.current = structs.replace(wanted, revision=self._revision)
        self.memory = structs.replace(self.memory, revision=self._revision)
        return is_new or is_first

    def hear(self, known: Statement, is_saved: bool) -> None:
        """Takes the newest statement that a broker has of this host. Call `restate` next."""
        self._revision = max(self._revision, known.revision)
        if not (self.current and self.memory) or known.revision < self.current.revision:
            return
        if not _says_all(known, self.current):
            self._is_outranked = True  # by one from before its disk was emptied or restored
            # The broker that confirmed those may have lagged, and that statement may have undone them.
            sure = {s: at for s, at in self.memory.recorded.items() if s not in self._newly_recorded}
            self.memory = structs.replace(self.memory, recorded=sure)
        elif is_saved:
            self._newly_recorded |= known.subjects.keys() - self.memory.recorded.keys()
            done = set(known.undone)
            self._reopened = dict(self._reopened.items() - known.reopened.items())
            self.memory = structs.replace(
                self.memory,
                recorded=dict.fromkeys(known.subjects, known.revision) | self.memory.recorded,
                undone=tuple(edit for edit in self.memory.undone if edit not in done),
            )


def _recorded(last: Statement, subjects: dict[str, Terms | None]) -> Iterator[tuple[str, int]]:
    """Those of the subjects whose terms the directory had by the last statement, each with that revision."""
    for subject, terms in last.subjects.items():
        if subject not in last.recorded or subject not in subjects:
            continue
        model = model_of(subject)
        if subjects[subject] == terms:
            yield subject, last.recorded[subject]
        elif not terms and model in last.recorded and subjects[subject] == unlimited(last.terms[model]):
            yield subject, max(last.recorded[subject], last.recorded[model])  # its file was replaced since


def _edits(last: Statement, terms_of: Callable[[str], Terms]) -> dict[Undone, None]:
    """The terms that have left the host's file and not come back, oldest first."""
    new = (
        Undone(model, terms.digest, last.revision)
        for model, terms in last.of_models.items()
        if terms != terms_of(model)
    )
    return {edit: None for edit in (*last.undone, *new) if edit.digest != terms_of(edit.model).digest}


def _says_all(one: Statement, other: Statement) -> bool:
    """Whether `one` has the other's terms and builds, and all its acts."""
    return (
        (one.terms, one.absent, one.builds, one.files)
        == (other.terms, other.absent, other.builds, other.files)
        and set(one.undone) >= set(other.undone)
        and one.reopened.items() >= other.reopened.items()
    )
