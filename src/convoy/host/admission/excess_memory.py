"""What copies take beyond their places' estimates, as when a parameter makes a model larger."""

from collections.abc import Iterable

from convoy.wire.messages.stepping import Reserve

_MOST_KINDS = 1000


def _kind(place: Reserve) -> tuple[str, ...]:
    return tuple(unit.sha256 for unit in place.spec.units)


class ExcessMemory:
    """A place that has not been measured is taken to be like the last of the same builds that was."""

    def __init__(self) -> None:
        self._by_copy: dict[str, int] = {}
        self._by_kind: dict[tuple[str, ...], int] = {}  # only those with an excess, the latest last

    def __bool__(self) -> bool:
        return bool(self._by_kind) or any(self._by_copy.values())

    def note(self, place: Reserve, taken_bytes: int) -> bool:
        """Of a started copy, whose most counts. True if that is news."""
        before = self._by_copy.get(place.copy)
        excess = self._by_copy[place.copy] = max(taken_bytes - place.memory_bytes, before or 0)
        if excess == before:
            return False
        expected = self._by_kind.pop(kind := _kind(place), 0)
        if excess:
            self._by_kind[kind] = excess
        if len(self._by_kind) > _MOST_KINDS:
            del self._by_kind[next(iter(self._by_kind))]
        return bool(excess or expected)

    def forget(self, place: Reserve) -> None:
        self._by_copy.pop(place.copy, None)

    def of(self, place: Reserve) -> int:
        seen = self._by_copy.get(place.copy)
        return self._by_kind.get(_kind(place), 0) if seen is None else seen


class ExcessCount:
    """The excess of the started places, and of those that one review of the queue adds to them."""

    def __init__(self, excess: ExcessMemory, started: Iterable[Reserve]) -> None:
        self._excess, self._bytes = excess, 0
        self._kinds: set[tuple[str, ...]] = set()
        self.started_runs: set[str] = set()
        for place in started:
            self.add(place)
            self.started_runs.add(place.run)

    def add(self, place: Reserve) -> None:
        self._bytes += self._excess.of(place)
        self._kinds.add(_kind(place))

    def bytes_with(self, place: Reserve) -> int:
        """The first of its builds costs its estimate, or an old measure could keep it out for good."""
        return self._bytes + self._excess.of(place) * (_kind(place) in self._kinds)
