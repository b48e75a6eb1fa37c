"""Why a run fails, in words that tell the customer where and reveal nothing of the model."""

from typing import NamedTuple

from convoy.master.graph import Node
from convoy.scenario.plan import Plan
from convoy.scenario.wording import printable

_DEEDS = {
    "error": "reported an error",
    "discard": "discarded its step",
    "terminate": "asked to end the simulation",
    "nan": "gave a NaN",
    "too_long": "gave a text or binary value longer than its owner allows",
    "path": "was given a text that could name a file, which its owner does not allow",
    "crashed": "crashed, and did so again when rebuilt,",
    "killed": "was killed each time that it was rebuilt, perhaps for want of memory,",
    "hung": "hung, and did so again when rebuilt,",
    "differs": "does not repeat itself: when rebuilt, it did not do as it had done before",
}


class Failure(NamedTuple):
    step: int
    group: int
    sentence: str
    digest: int | None = None  # of the inputs that the failing step consumed


def describe(node: Node, unit: int, step: int, kind: str, reference: str = "") -> Failure:
    units = node.group.spec.units
    spec, supplier = units[unit if 0 <= unit < len(units) else 0], node.group.supplier
    when = f"at step {step}" if step > 0 else "at step 0, while initialising"
    sentence = f'Unit "{spec.name}" ({supplier}/{spec.model}) {_DEEDS.get(kind, "failed")} {when}.'
    if reference:
        sentence += f" {supplier} can look up the details under reference {printable(reference[:64])}."
    return Failure(step, node.index, sentence)


def unit_of_cell(plan: Plan, node: Node, cell: int) -> int:
    """The place in its group of the unit that fills this cell, as far as the plan shows."""
    cell += sum(group.spec.output_cells for group in plan.groups[: node.index])
    names = node.units
    owners = [(c.cell, names.index(c.unit)) for c in plan.columns if c.unit in names and c.cell <= cell]
    return max(owners, default=(0, 0))[1]
