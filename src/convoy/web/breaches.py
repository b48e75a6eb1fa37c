"""What to plot for a check that broke its limit."""

from functools import partial

from convoy.judge.arithmetic import values_of
from convoy.judge.reader import Blocks, Reader, numbers
from convoy.judge.tally import Values, within
from convoy.scenario.model.expressions import Cells
from convoy.scenario.model.plan import Plan
from convoy.scenario.resolve import checks
from convoy.scenario.semantics.table_sampling import all_rows
from convoy.web import outline


def signals_outside(plan: Plan, blocks: Blocks, first_steps: dict[str, int]) -> dict[str, list[str]]:
    """The signals that each of these checks reads. Of an array, the element that was first outside."""
    names = {signal.cell: signal.name for signal in outline.signals(plan)}
    limits, figures, _ = checks.resolve_each(plan, plan.rules)
    watches = figures | limits
    found = {}
    for name, step in first_steps.items():
        probe = watches[name].probe
        is_array = probe.signal.count > 1 and name in limits
        element = _first_outside(plan, blocks, watches[name], step) if is_array else 0
        found[name] = [*{names[cells.first + min(element, cells.count - 1)]: None for cells in probe.reads}]
    return found


def _first_outside(plan: Plan, blocks: Blocks, watch: checks.Watch, step: int) -> int:
    def read(cells: Cells) -> Values:
        reader = Reader(blocks, plan.row_cells, partial(all_rows, plan))
        return numbers(
            reader.read(step, step + 1, [*range(cells.first, cells.first + cells.count)]), cells.type
        )

    return int(within(values_of(watch.probe, read).T, watch).argmin())
