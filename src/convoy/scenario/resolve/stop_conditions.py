"""What can end a run before its stop time: a limit in `[stops]`, or a unit with `may_end`."""

from collections.abc import Mapping

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model import limits
from convoy.scenario.model.definition import at
from convoy.scenario.model.plan import Ending, Plan
from convoy.scenario.model.rules import Check
from convoy.scenario.resolve import checks

MOST_STOPS = 100

_Limits = tuple[int | float | None, int | float | None]


def resolve(
    plan: Plan, stops: Mapping[str, Check], stored: Mapping[str, _Limits], ended_cells: Mapping[str, int]
) -> tuple[Ending, ...]:
    """`ended_cells` has the cell of `fitting.ENDED` for each unit that may end the run.

    A rerun's limits are the `stored` numbers, whatever today's rules would make of the written ones.
    """
    limits.require(len(stops), MOST_STOPS, "stops")
    endings = []
    for name, stop in stops.items():
        with at(f"stops.{name}"):
            endings.append(_ending(plan, name, stop, stored.get(name)))
    endings += [
        Ending(f"{unit} asked to end the run", cell, 1, "Boolean", 0, plan.steps, high=0)
        for unit, cell in ended_cells.items()
    ]
    limits.require(sum(each.cells for each in endings), checks.MOST_CELLS, "values a row in stops")
    return tuple(endings)


def _ending(plan: Plan, name: str, stop: Check, stored: _Limits | None) -> Ending:
    watch = checks.watch_of(plan, name, replace(stop, min=stored[0], max=stored[1]) if stored else stop)
    cells = watch.probe.signal
    if stop.minus is not None or stop.expression or cells.first >= plan.row_cells:
        raise Refused("a stop looks at one output of a unit, and at no table, difference or expression")
    limits.require(
        watch.allowed_steps * plan.row_cells, limits.HISTORY_CELLS, "values in the rows of longer_than"
    )
    sides = [
        f"{side} {_shown(level)}"
        for side, level in (("below", stop.min), ("above", stop.max))
        if level is not None
    ]
    reason = f"{name}: {stop.signal} was {' or '.join(sides)}"
    if watch.allowed_steps:
        reason += f" for over {watch.allowed_steps * plan.step_s:g} s"
    return Ending(
        reason, cells.first, cells.count, cells.type, watch.first_step, watch.last_step,
        *watch.bounds, watch.allowed_steps,
    )  # fmt: skip


def _shown(level: object) -> str:
    return str(level).lower() if isinstance(level, bool) else str(level)
