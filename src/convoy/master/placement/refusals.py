"""How long suppliers have refused new runs, and which of those may ask again.

A batch's runs share the count. If each waited it out in turn, a large batch would take days to fail.
A run takes its seats in order to ask. If all kept asking, they would leave none for other runs.
"""

from dataclasses import dataclass

from convoy.scenario.model.plan import Group

ASK_AGAIN_S = 10.0  # each refusal is a line in the supplier's audit log
PATIENCE_S = 300.0
_FORGOTTEN_S = 60.0  # after the last refused run has gone

_Key = tuple[str, str, str]  # a batch, a supplier and a model


@dataclass(slots=True)
class Count:
    first_s: float
    last_s: float

    def stands(self, now_s: float) -> bool:
        return now_s - self.last_s < _FORGOTTEN_S


def _keys(batch: str, group: Group) -> set[_Key]:
    return {(batch, group.supplier, unit.model) for unit in group.spec.units}


class Refusals:
    """One broker's counts. A refusal counts for each of the group's models, as any may be its cause."""

    def __init__(self) -> None:
        self._counts: dict[_Key, Count] = {}
        self._next_turn_s: dict[str, float] = {}  # by supplier

    def is_final(self, batch: str, group: Group, now_s: float) -> bool:
        """Notes that all hosts have refused the group. True once its run should fail."""
        self._counts = {key: count for key, count in self._counts.items() if count.stands(now_s)}
        for key in _keys(batch, group):
            self._counts.setdefault(key, Count(now_s, now_s))
        return not self.keep_counting(batch, group, now_s)

    def keep_counting(self, batch: str, group: Group, now_s: float) -> bool:
        """Notes that a refused run still waits. False if its time is up, or its supplier has relented."""
        counts = [c for key in _keys(batch, group) if (c := self._counts.get(key)) and c.stands(now_s)]
        for count in counts:
            count.last_s = now_s
        return bool(counts) and all(now_s - count.first_s < PATIENCE_S for count in counts)

    def take_turn(self, supplier: str, now_s: float) -> bool:
        """Whether a refused run may ask again now. One does so for all."""
        if now_s < self._next_turn_s.get(supplier, now_s):
            return False
        self._next_turn_s[supplier] = now_s + ASK_AGAIN_S
        return True

    def clear(self, batch: str, group: Group) -> None:
        """A host has accepted a group that was refused. Any other may just have values that are allowed."""
        for key in _keys(batch, group):
            self._counts.pop(key, None)
