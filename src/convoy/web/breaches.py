"""What to plot for a check that broke its limit."""

from functools import partial

from convoy.judge.evaluation import difference
from convoy.judge.reader import Blocks, Reader, numbers
from convoy.judge.tally import within
from convoy.scenario.model.plan import Plan
from convoy.scenario.resolve import checks
from convoy.scenario.semantics.table_sampling import all_rows
from convoy.web import outline


def signals_outside(plan: Plan, blocks: Blocks, first_steps: dict[str, int]) -> dict[str, list[str]]:
    """The signals that each of these checks reads. Of an array, the element that was first outside."""
    names = {signal.cell: signal.name for signal in outline.signals(plan)}
    watches, *_ = checks.resolve_each(plan, plan.rules)
    found = {}
    for name, step in first_steps.items():
        probe = watches[name].probe
        element = _first_outside(plan, blocks, watches[name], step) if probe.signal.count > 1 else 0
        parts = filter(None, (probe.signal, probe.minus))
        found[name] = [names[cells.first + min(element, cells.count - 1)] for cells in parts]
    return found


def _first_outside(plan: Plan, blocks: Blocks, watch: checks.Watch, step: int) -> int:
    probe = watch.probe
    values, *other = (
        numbers(
            Reader(blocks, plan.row_cells, partial(all_rows, plan)).read(
                step, step + 1, list(range(cells.first, cells.first + cells.count))
            ),
            cells.type,
        )
        for cells in filter(None, (probe.signal, probe.minus))
    )
    if other:
        values = difference(values, other[0], probe)
    return int(within(values.T, watch).argmin())
