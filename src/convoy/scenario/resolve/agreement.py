"""Up to which step two plans give the same rows, in the same cells.

Whole plans are compared, after `_lasting` has blanked what is known to change no row. So a field that is
added to a plan counts as a difference until it is listed there. Only events, tables and the stop time can
begin to differ after row 0.
"""

from bisect import bisect_left
from collections.abc import Collection, Iterator
from typing import Any, NamedTuple

from msgspec import UNSET, Struct, msgpack
from msgspec.structs import replace

from convoy.scenario.model import platforms
from convoy.scenario.model.plan import UNCONNECTED, Group, Override, Plan, Stated, Table, UnitSpec, up_to
from convoy.scenario.model.rules import Rules
from convoy.text import listed, printable, quoted

_TABLE_CELLS = 1 << 20  # that are sampled at a time
_encode = msgpack.Encoder(order="deterministic").encode  # `==` would take 0.0 for -0.0, and 1 for true
_KEYS = {"step_s": "step", "start_s": "start", "stride": "step", "coupled": "coupling"}  # as a file has them


class Agreement(NamedTuple):
    """What two plans have in common."""

    step: int  # the last row, or -1
    difference: str | None = None  # None if the shorter run merely ends there


def agreement(old: Plan, new: Plan, told_stop: Collection[str] = ()) -> Agreement:
    """`told_stop` has the units that turned out to need the stop time, as the old run began."""
    if difference := next(_differences(old, new, told_stop), None):
        return Agreement(-1, difference)
    found = Agreement(min(old.steps, new.steps))
    for each in (*_events(old, new, found.step), *_tables(old, new, found.step)):
        found = each if each.step < found.step else found
    return found


def sets_same_inputs(old: Group, new: Group) -> bool:
    """Only then does one's state serve the other, in plans that agree.

    An input that has only events is set from the first step on, and a model may notice that.
    """
    before, now = ([(u.name, f.variable, f.index) for u in g.spec.units for f in u.feeds] for g in (old, new))
    return before == now


def _differences(old: Plan, new: Plan, told_stop: Collection[str]) -> Iterator[str]:
    """Those that hold from the start. The last line finds them all, and the others only have better words."""
    yield from _unequal(old.step_s, new.step_s, "step")
    if old.units != new.units:
        odd = sorted(set(old.units) ^ set(new.units))
        yield f"only one of them has the unit {odd[0]}" if odd else "their units are in another order"
    pairs = list(zip(old.unit_specs(), new.unit_specs(), strict=True))
    for (old_supplier, before), (supplier, unit) in pairs:
        place = f"units.{unit.name}"
        yield from _unequal(f"{old_supplier}/{before.model}", f"{supplier}/{unit.model}", f"{place}.model")
        if before.sha256 != unit.sha256:
            yield f'{place} has another build; pin that run\'s with version = "{before.sha256[:12]}"'
        if not platforms.agree(before.platform, unit.platform):
            yield f"{place} has another platform; pin that run's with platform = {quoted(before.platform)}"
        settings = [replace(_unit(each), feeds=(), outputs=()) for each in (before, unit)]
        yield from _unequal(settings[0], settings[1], place)
        if old.steps != new.steps and (unit.needs_stop or unit.name in told_stop):
            yield f"{unit.name} is told the stop time, so runs of different lengths differ from the start"
    old_wires, wires = ({quoted(each.key): each for each in plan.connections} for plan in (old, new))
    yield from _unequal(old_wires, wires, "connections")
    for (_, before), (_, unit) in pairs:
        if lacking := [f"{unit.name}.{name}" for name in unit.outputs if name not in before.outputs]:
            yield f"that run has not saved {listed(lacking)}; name the same signals in keep"
    yield from _unequal(_lasting(old), _lasting(new), "")


def _lasting(plan: Plan) -> Plan:
    """Without what changes no row, or only later ones.

    Endings only cut rows off. A date is inherited where that is allowed, and checked by replay where not.
    Limits move only with events, which are compared step by step.
    """
    return replace(
        plan, groups=tuple(map(_group, plan.groups)), tables=tuple(map(_table, plan.tables)), name="",
        steps=0, columns=(), connections=(), stated=Stated(), rules=Rules(), endings=(), needs=(), date=None,
        coupled=plan.coupled and replace(plan.coupled, moved=()),
    )  # fmt: skip


def _group(group: Group) -> Group:
    """What suppliers allow decides only the speed."""
    spec = replace(group.spec, units=tuple(map(_unit, group.spec.units)))
    return replace(
        group, spec=spec, scouts=False, exact_state=False, without_scouts=(), scouts_problems=(), loners=()
    )


def _unit(unit: UnitSpec) -> UnitSpec:
    feeds = tuple(replace(feed, overrides=()) for feed in unit.feeds if feed.cell != UNCONNECTED)
    return replace(unit, platform="", feeds=feeds, needs=())


def _table(table: Table) -> Table:
    return replace(table, times_s=b"", values=b"", interpolation="hold", lengths=UNSET, held=UNSET)


def _unequal(old: Any, new: Any, place: str) -> Iterator[str]:
    """Where two values differ, in words."""
    if old is new or _encode([old]) == _encode([new]):
        return
    if isinstance(old, Struct) and type(old) is type(new):
        old, new = (
            {_KEYS.get(k, k): getattr(each, k) for k in each.__struct_fields__} for each in (old, new)
        )
    elif isinstance(old, list | tuple) and isinstance(new, list | tuple) and len(old) == len(new):
        old, new = dict(enumerate(old, 1)), dict(enumerate(new, 1))
    if isinstance(old, dict) and isinstance(new, dict):
        for key in {**old, **new}:
            before, now = (None if (each := of.get(key)) is UNSET else each for of in (old, new))
            yield from _unequal(before, now, f"{place}.{printable(str(key))}".lstrip("."))
    elif old is None or new is None:
        yield f"only {'this scenario' if old is None else 'that run'} has {place}"
    elif isinstance(old, str | int | float) and isinstance(new, str | int | float):
        yield f"{place} is {quoted(new)} here and {quoted(old)} there"
    yield f"{place} differs"


def _events(old: Plan, new: Plan, steps: int) -> Iterator[Agreement]:
    """An event that starts at a row first acts in the step after it."""
    before, now = _overrides(old), _overrides(new)
    for target in {**before, **now}:
        both = before.get(target, ()), now.get(target, ())

        def differ(step: int, both: tuple[tuple[Override, ...], ...] = both) -> bool:
            return len({_encode(up_to(step, each)) for each in both}) > 1

        if differ(steps):
            step = bisect_left(range(steps), True, key=differ) - 1
            yield Agreement(step, f"the events of {target[0]} differ from {step * new.step_s:.12g} s on")


def _overrides(plan: Plan) -> dict[tuple[str, tuple[int, ...]], tuple[Override, ...]]:
    return {
        (f"{unit.name}.{printable(feed.variable)}", feed.index): feed.overrides
        for _, unit in plan.unit_specs()
        for feed in unit.feeds
        if feed.overrides
    }


def _tables(old: Plan, new: Plan, steps: int) -> Iterator[Agreement]:
    """Only the rows that inputs read count, and not the samples that they come from."""
    for producer, (before, table) in enumerate(zip(old.tables, new.tables, strict=True), len(new.groups)):
        if before != table:
            rows = _first_unequal_rows(before, table, new.step_s, steps)
            for source in (each for group in new.groups for each in group.sources):
                if source.producer == producer and (row := rows.get(source.cell)) is not None:
                    signal = printable(f"{table.name}.{table.columns[source.cell]}")
                    step = source.schedule.last_fed_step(row - 1) if row else -1
                    yield Agreement(step, f"{signal} differs at {row * new.step_s:.12g} s")


def _first_unequal_rows(old: Table, new: Table, step_s: float, steps: int) -> dict[int, int]:
    """By column."""
    import numpy as np

    from convoy.scenario.semantics.table_sampling import table_rows

    found, most = dict[int, int](), _TABLE_CELLS // len(new.columns) + 1
    for first in range(0, steps + 1, most):
        count = min(most, steps + 1 - first)
        before, now = (np.frombuffer(table_rows(t, step_s, first, count), np.uint64) for t in (old, new))
        unequal = (before != now).reshape(count, -1)
        for column in np.flatnonzero(unequal.any(axis=0)):
            found.setdefault(int(column), first + int(unequal[:, column].argmax()))
    return found
