"""The proof that scouted rows are exact.

Past a group's proven step, the sheet holds its scout's latest rows, which are the other scouts' guesses.
A scouted row is proven when all the inputs that led to it equal proven rows. Every step reads only
earlier rows, so by induction over steps a proven row is the row that lockstep gives.
"""

from typing import NamedTuple

from convoy.master.graph import Node
from convoy.master.sheet import Sheet
from convoy.scenario.plan import last_fed_step


class Trial(NamedTuple):
    """The inputs that a scout consumed, from its group's exact state before `first_step`."""

    first_step: int
    steps: int
    inputs: bytes


class Proof:
    def __init__(self, nodes: list[Node], sheet: Sheet) -> None:
        self._sheet = sheet
        self._trials: dict[Node, Trial] = {}  # what each group's rows in the sheet came from
        self._doubtful: set[Node] = set()
        self.matched = dict.fromkeys(nodes, 0)  # the last step up to which the sheet still gives those inputs

    def note_rows(self, node: Node) -> None:
        """Call this after any change to a group's rows in the sheet."""
        self._doubtful.update(node.readers)

    def take(self, node: Node, trial: Trial, rows: bytes) -> None:
        known = max(node.proven + 1 - trial.first_step, 0)
        self._sheet.rows[node.index].put(trial.first_step, trial.steps, rows, known)
        self._drop_after(node, trial.first_step + trial.steps - 1)
        self._trials[node] = trial

    def forget(self, node: Node) -> None:
        self._trials.pop(node, None)
        self._drop_after(node, node.proven)

    def _drop_after(self, node: Node, step: int) -> None:
        """What is left of an older window would be guessed again, however wild it is."""
        self._sheet.rows[node.index].keep(0, max(step, node.proven) + 1)
        self._doubtful.add(node)
        self.note_rows(node)

    def extend(self) -> bool:
        """Raise each group's proven step as far as the trials allow. False if there was nothing new."""
        if not self._doubtful:
            return False
        sheet, matched = self._sheet, self.matched
        for node in self._doubtful:
            trial = self._trials.get(node)
            if trial and trial.first_step > sheet.floor_step:
                matched[node] = trial.first_step - 1 + sheet.wirings[node.index].matching(*trial)
            else:
                matched[node] = 0
        self._doubtful.clear()
        reach = {node: step if step > node.proven else node.proven for node, step in matched.items()}
        # A group's matching rows are proven only as far as the rows that they read are.
        falling = True
        while falling:
            falling = False
            for node, step in reach.items():
                if step > node.proven:
                    for producer, delay_steps, sample_steps in node.inner:
                        if step > reach[producer] + delay_steps:
                            fed = max(last_fed_step(reach[producer], delay_steps, sample_steps), node.proven)
                            if fed < step:
                                reach[node] = step = fed
                                falling = True
        for node, step in reach.items():
            node.proven = step
        return True
