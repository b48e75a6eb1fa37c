"""What waits for its supplier's `reopen`, since an accepted loss may have undone its closing.

That is all that may be older than the loss: what the directory knew then, what it learns before the supplier
has reopened anything, and what is in the folder of a host that comes back from before the loss.
So is a model that only a new host brings, and while a host is still away, a build.
"""

from collections.abc import Container, Iterable, Mapping

from convoy.wire.messages.access_policy import Position, Statement, model_of


class Holds:
    """One supplier's. It is part of the directory."""

    def __init__(self, losses: int = 0, began: Position | None = None, away: set[str] | None = None) -> None:
        """The arguments are for a loss of which nothing is left but hosts that have not come back."""
        self.since: dict[str, Position] = {}  # by subject. An act that knew of less does not release it
        self.unknown: set[str] = set()  # of those, what the directory first heard of after a loss
        self._losses = losses
        self._began = began
        self._is_answered = True  # by any `reopen`
        self._released: set[str] = set()
        self._away = away or set()  # hosts that have yet to say that they know of the loss
        self._unprepared: dict[str, set[str]] = {}  # by host: models that it came back with, but no build yet
        self._refused: set[str] = set()  # builds that a host came back with, and could not prepare
        self._replaced: set[tuple[str, str]] = set()  # hosts, with builds whose replacement was not lost

    def begin(
        self,
        losses: int,
        position: Position,
        subjects: Iterable[str],
        statements: Mapping[str, Statement],
        hosts: set[str],
    ) -> None:
        """`hosts` are all that may come back, also those that have left."""
        files = {label for each in statements.values() for label in each.files or ()}
        self._replaced = {
            (host, label)
            for host, each in statements.items()
            for label in each.builds
            if label not in files and (label not in self.since or (host, label) in self._replaced)
        }
        self.since = dict.fromkeys(sorted({*subjects, *self.since}), position)
        self._losses, self._began, self._is_answered = losses, position, False
        self._released, self._away = set(), hosts

    def suspects(self, statement: Statement, known: Container[str], hosts: Iterable[str]) -> set[str]:
        """The models of a new or emptied host that one which it never met may have closed."""
        if statement.recorded:
            return set()
        is_any_away = not self._away.isdisjoint(hosts)
        return {model for model in statement.held if is_any_away or model not in known}

    def meet(
        self,
        host: str,
        statement: Statement,
        revision: int,
        known: Container[str],
        position: Position,
        suspects: set[str],
    ) -> None:
        """Holds what the statement brings from before the loss. `revision` is of the host's last one here."""
        is_back = host in self._away or statement.recorded_after(revision) or not self._is_answered
        models = self._unprepared.pop(host, set()) | (statement.held if is_back else suspects)
        self._refused.update(label for label in statement.refused if model_of(label) in models)
        for subject in statement.subjects:
            model = model_of(subject) or subject
            is_old = is_back or model in models or model in self.since or subject in self._refused
            if is_old and subject not in known and subject not in self._released:
                self.since.setdefault(subject, self.since.get(model_of(subject), self._began or position))
                self.unknown.add(subject)
        if unprepared := models - set(map(model_of, (*(statement.files or ()), *statement.refused))):
            self._unprepared[host] = unprepared
        if (statement.losses or 0) >= self._losses:
            self._away.discard(host)

    def note_changes(self, host: str, subjects: Iterable[str]) -> None:
        self._replaced.difference_update((host, subject) for subject in subjects)

    def release(self, subject: str, host: str, known: Position) -> None:
        """With its model, and the host's builds of that which still have the limits that they left with."""
        if self._began and known < self._began:
            return
        model = model_of(subject) or subject
        replaced = (label for keeper, label in self._replaced if (keeper, model_of(label)) == (host, model))
        for each in model, subject, *replaced:
            if self.since.get(each, known) <= known:
                self.since.pop(each, None)
                self.unknown.discard(each)
                self._released.add(each)
        self._unprepared.get(host, set()).discard(model)
        self._is_answered = True
