"""Which computations have given a group's rows, and on which hosts. A host is only a name here.

A row counts once two computations have given it that took none of their steps so far on the same host.
`Marks.given` follows the lines, which is all that tells computations apart while one host has to do.
"""

from dataclasses import dataclass, field
from itertools import combinations

from convoy.wire.formats.trails import Trail, first_shared_step, host_at

Vote = tuple[Trail, int]
"""A computation's trail, and the last row that it has given."""


@dataclass(slots=True, eq=False)
class Votes:
    """One group's. However many copies give a row on the same trail, they have one vote."""

    vouched: int = -1  # two independent computations have given every row up to here
    only: str | None = None  # its word is enough for now, as no other host can be asked
    relied_step: int = -1  # the last row that has ever counted, perhaps on one host's word
    barred: set[str] = field(default_factory=set)  # they have been outvoted
    _lasts: dict[Trail, int] = field(default_factory=dict)

    @property
    def cast(self) -> list[Vote]:
        return [(trail, last) for trail, last in self._lasts.items() if trail[-1][0] not in self.barred]

    def note(self, trail: Trail, last: int) -> None:
        if trail not in self._lasts:
            self._lasts = {each: step for each, step in self._lasts.items() if step > self.vouched}
        self._lasts[trail] = max(last, self._lasts.get(trail, last))

    def cut(self, step: int) -> None:
        """Forget the votes for later rows."""
        self._lasts = {trail: min(last, step) for trail, last in self._lasts.items()}
        self.vouched = min(self.vouched, step)

    def givers(self, step: int) -> list[str]:
        """The hosts that have given this row."""
        return list(dict.fromkeys(host_at(trail, step) for trail, last in self.cast if step <= last))

    def may_be_anothers_error(self, host: str, step: int) -> bool:
        """Whether that host has given this row only from states that other hosts had a part in."""
        own = [trail for trail, last in self._lasts.items() if step <= last and host_at(trail, step) == host]
        return bool(own) and all(any(0 < first <= step for _, first in trail) for trail in own)

    def reach(self, only: str | None, *promised: Vote) -> int:
        """The last row up to which each has two independent votes, or has been given by the `only` host."""
        votes, step = [*self.cast, *promised], self.vouched
        for (one, last), (other, others_last) in combinations(votes, 2):
            if (both := min(last, others_last)) > step:
                shared = first_shared_step(one, other)
                step = both if shared is None else max(step, min(both, shared - 1))
        while only and (last := max((_alone(each, only, step) for each in votes), default=step)) > step:
            step = last
        return step

    def count(self) -> int:
        """The last row that enough hosts have given for now."""
        self.vouched = self.reach(None)
        return self.reach(self.only) if self.only else self.vouched


def _alone(vote: Vote, host: str, step: int) -> int:
    """How far that host has taken the vote's steps after this one."""
    trail, last = vote
    ends = (first - 1 for _, first in trail if first > step + 1)
    return min([last, *ends]) if host_at(trail, step + 1) == host else step
