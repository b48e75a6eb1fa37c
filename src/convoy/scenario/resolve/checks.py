"""Checks and figures resolved against a plan: cells instead of names, steps instead of times."""

import math
import re
import struct
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model import elements, expressions, limits, measures, parameters
from convoy.scenario.model.definition import at, placed
from convoy.scenario.model.expressions import Cells, Node
from convoy.scenario.model.interface import FLOATS, Variable
from convoy.scenario.model.plan import STEP_TOLERANCE, Column, Plan
from convoy.scenario.model.rules import Check, Figure, Level, Rule, Rules, Take, Time
from convoy.scenario.quantities import dimensions
from convoy.scenario.quantities.table_columns import (
    compared,
    heading_of,
    require_alike,
    require_sampling,
    table_columns,
)
from convoy.scenario.resolve import vehicle_units
from convoy.scenario.resolve.inputs import enumerations
from convoy.text import listed, quoted, suggestion

Number = int | float

MOST_RULES = 1_000
MOST_BYTES = 256 << 10  # of their text
MOST_CELLS = 4_096  # that a run's rules read, counting each rule's own

_NAME = re.compile(r"\w[\w .-]*")  # it heads a spreadsheet's column, and must not be a formula
_SECONDS = Variable("time", unit="s")


class Probe(Struct, frozen=True, array_like=True):
    """A signal, or `signal - (factor * minus + offset)`, or an expression whose first signal that is."""

    signal: Cells
    minus: Cells | None = None
    conversion: tuple[float, float] | None = None
    narrow: bool = False  # one is a Float32 and the other a table's column, so what rounds alike is equal
    expression: Node | None = None

    @property
    def reads(self) -> list[Cells]:
        nodes = self.expression.walk() if self.expression else ()
        return [each.cells for each in nodes if each.cells] or [*filter(None, (self.signal, self.minus))]

    @property
    def work(self) -> int:
        """The values that it takes for each row."""
        nodes = self.expression.walk() if self.expression else ()
        return sum(each.cells.count if each.cells else 1 for each in nodes) or self.signal.count


class Display(Struct, frozen=True, array_like=True):
    """The unit in which a limit was written, and the conversion to it."""

    unit: str
    factor: float
    offset: float


class Watch(Struct, frozen=True, array_like=True):
    """A resolved rule. For a crossing, `low` or `high` is its level."""

    take: Take | None  # None: a check
    probe: Probe
    first_step: int
    last_step: int
    low: Number | None = None
    high: Number | None = None
    allowed_steps: int = 0  # outside the limits, one after another
    unit: str | None = None
    conversion: tuple[float, float] | None = None  # of a figure, to that unit
    slack: tuple[float, float] = (0, 0)  # by which a value may pass `low` and `high`, and count as equal
    display: Display | None = None
    limit: "Watch | None" = None  # of a figure: a check on its one value

    @property
    def bounds(self) -> tuple[Number | None, Number | None]:
        """The lowest and the highest value that is inside."""
        return (
            self.low - self.slack[0] if self.low is not None and self.slack[0] else self.low,
            self.high + self.slack[1] if self.high is not None and self.slack[1] else self.high,
        )


def resolve(plan: Plan, rules: Rules) -> tuple[dict[str, Watch], dict[str, Watch]]:
    """The checks and the figures, by name, or Refused."""
    checks, figures, refusal = resolve_each(plan, rules)
    if refusal:
        raise refusal
    return checks, figures


def resolve_each(plan: Plan, rules: Rules) -> tuple[dict[str, Watch], dict[str, Watch], Refused | None]:
    """The checks and the figures that fit the plan, and why the first of the others does not."""
    require_few(rules)
    columns = {column.name: column for column in (*plan.columns, *table_columns(plan))} if rules else {}
    checks, figures = {}, {}
    refusals: list[Refused] = []

    @contextmanager
    def trying(place: str) -> Iterator[None]:
        try:
            yield
        except Refused as error:
            refusals.append(placed(place, error))

    for name, check in rules.checks.items():
        with trying(f"checks.{name}"):
            _check_name(name)
            checks[name] = _check(check, plan, columns)
    for name, figure in rules.figures.items():
        with trying(f"figures.{name}"):
            _check_name(name)
            watch = _figure(figure, plan, columns)
            if watch.limit and name in rules.checks:
                raise Refused("has a limit, and a check has the same name; rename one")
            figures[name] = watch
    cells = sum(watch.probe.work for watch in (*checks.values(), *figures.values()))
    limits.require(cells, MOST_CELLS, "values a row in checks and figures")
    return checks, figures, next(iter(refusals), None)


def watch_of(plan: Plan, name: str, check: Check) -> Watch:
    """Of a stop. Edition 0 did not round its limits, and a rerun must end in the same row."""
    _check_name(name)
    columns = {column.name: column for column in (*plan.columns, *table_columns(plan))}
    return _check(check, plan, columns, rounds=bool(plan.edition))


def require_few(rules: Rules) -> None:
    limits.require(len(rules.checks) + len(rules.figures), MOST_RULES, "checks and figures")
    try:
        limits.require(len(msgspec.msgpack.encode(rules)), MOST_BYTES, "bytes of checks and figures")
    except OverflowError:
        raise Refused("a check or a figure has a whole number beyond 64 bits; write it as 1e20") from None


def column_name(signal: str, names: Collection[str]) -> str:
    """The column that holds a signal: itself, or the array of which it is an element."""
    array, _ = elements.split(signal)
    return array if signal not in names and array in names else signal


def level(value: Level, variable: Variable) -> Number:
    """A limit in the variable's own unit, and for a Float32 as nearly as that can hold it.

    On whole numbers, a whole limit stays exact.
    """
    if isinstance(value, bool) and variable.type != "Boolean":
        raise Refused(f"must be a number, not {quoted(value)}")
    if variable.items and isinstance(value, str):
        return int(parameters.scalar(value, variable))
    if isinstance(value, int) and variable.type not in FLOATS and -(1 << 63) <= value < 1 << 64:
        return int(value)
    limit = float(parameters.scalar(value, replace(variable, type="Float64", minimum=None, maximum=None)))
    if variable.type == "Float32":
        with suppress(OverflowError):  # a limit that is too large or too small for the type stays as it is
            return float(struct.unpack("<f", struct.pack("<f", limit))[0]) or limit
    return limit


def _check_name(name: str) -> None:
    if not _NAME.fullmatch(name) or len(name.encode()) > limits.NAME_BYTES:
        raise Refused(
            f'the name must be up to {limits.NAME_BYTES} bytes of letters, digits, "_", "-", "." and spaces, '
            "and start with a letter or a digit"
        )


def _check(check: Check, plan: Plan, columns: dict[str, Column], rounds: bool = True) -> Watch:
    probe, variable = _probe(check, plan, columns)
    if variable.type == "Float32" and not rounds:
        variable = replace(variable, type="Float64")
    low, high = _limits(check, variable)
    first, last = _span(check, plan)
    allowed_steps = math.floor(_steps("longer_than", check.longer_than or 0.0, plan) + STEP_TOLERANCE)
    if allowed_steps > last - first:
        raise Refused(
            f"longer_than: its rows last {(last - first) * plan.step_s:g} s, so it could never fail"
        )
    slack = _slack(probe, variable, check.min, check.max) if rounds else (0, 0)
    display = _display(check, variable)
    return Watch(None, probe, first, last, low, high, allowed_steps, variable.unit, None, slack, display)


def _limits(rule: Check | Figure, variable: Variable) -> tuple[Number | None, Number | None]:
    low, high = _level("min", rule.min, variable), _level("max", rule.max, variable)
    if low is None and high is None:
        raise Refused("has no limit; give min, max or both")
    if low is not None and high is not None and low > high:
        raise Refused(f"min = {quoted(rule.min)} is above max = {quoted(rule.max)}")
    return low, high


def _display(rule: Check | Figure, variable: Variable) -> Display | None:
    for stated in (rule.max, rule.min) if variable.type in FLOATS else ():
        if isinstance(stated, str) and (quantity := parameters.SPACED_QUANTITY.fullmatch(stated)):
            with suppress(Refused):  # one of the model's display units may be an inverse
                unit = parameters.unit_meant(quantity[2], variable)
                change = measures.conversion(Variable("", unit=unit), variable)
                return change and Display(quantity[2], 1 / change[0], -change[1] / change[0])
    return None


def _figure(figure: Figure, plan: Plan, columns: dict[str, Column]) -> Watch:
    probe, variable = _probe(figure, plan, columns)
    if probe.signal.count > 1 and not probe.expression and figure.take not in ("min", "max", "crossing"):
        raise Refused(
            f"{figure.signal} is an array; name an element, as in {_first(figure.signal, variable)}"
        )
    low, high = _level("below", figure.below, variable), _level("above", figure.above, variable)
    slack = _slack(probe, variable, figure.below, figure.above)
    if figure.take != "crossing" and (low, high) != (None, None):
        raise Refused('above and below belong to take = "crossing"')
    if figure.take == "crossing":
        if (low is None) == (high is None):
            raise Refused("a crossing needs either above or below")
        variable = _SECONDS
    elif figure.take == "integral":
        variable = _integrated(variable)
    conversion = None
    if figure.unit is not None:
        with at("unit"):
            if not variable.unit:
                raise Refused(f"{figure.subject} declares no unit to convert from")
            conversion = measures.conversion(
                variable, Variable("", unit=figure.unit, relative=variable.relative)
            )
            if conversion and conversion[1] and figure.take == "rms":
                raise Refused(f"an rms has no meaning in {figure.unit}, whose zero lies elsewhere")
    watch = Watch(figure.take, probe, *_span(figure, plan), low, high, 0, figure.unit or variable.unit)
    if conversion:
        variable = Variable("", unit=figure.unit, relative=variable.relative)
    elif figure.take in ("mean", "rms"):
        variable = replace(variable, type="Float64", items=())
    if (figure.min, figure.max) == (None, None):
        return replace(watch, conversion=conversion, slack=slack)
    low, high = _limits(figure, variable)
    near = [measures.rounding(each or 0, variable) if conversion else 0 for each in (low, high)]
    near = [*map(max, near, _slack(probe, variable, figure.min, figure.max))]
    limit = replace(watch, low=low, high=high, slack=(near[0], near[1]), display=_display(figure, variable))
    return replace(watch, conversion=conversion, slack=slack, limit=limit)


def _slack(probe: Probe, variable: Variable, low: Level | None, high: Level | None) -> tuple[float, float]:
    """A limit that was converted from another unit is known only to that rounding. Any other is exact."""

    def of(stated: Level | None) -> float:
        quantity = isinstance(stated, str) and parameters.SPACED_QUANTITY.fullmatch(stated)
        if not quantity or probe.minus or variable.type != "Float64":
            return 0
        limit = level(quantity[0], variable)
        return 0 if limit == float(quantity[1]) else measures.rounding(limit, variable)

    return of(low), of(high)


def _integrated(variable: Variable) -> Variable:
    """A variable in the unit of this one's integral over time."""
    if not variable.unit:
        return _SECONDS if variable.type == "Boolean" else Variable("")
    base = None
    with suppress(Refused):
        base = measures.defined(replace(variable, relative=True))
        powers = [
            power + (name == "s") for name, power in zip(measures.DIMENSIONS, base.exponents, strict=True)
        ]
        base = replace(base, exponents=tuple(powers), offset=0.0)
    known = (name for name, usual in measures.COMMON.items() if usual == base)
    return Variable("", unit=next(known, f"{variable.unit}.s"), base_unit=base)


def _level(key: str, value: Level | None, variable: Variable) -> Number | None:
    with at(key):
        return None if value is None else level(value, variable)


def _probe(rule: Check | Figure, plan: Plan, columns: dict[str, Column]) -> tuple[Probe, Variable]:
    """With a variable that has the unit of its values."""
    if rule.expression is not None:
        return _expression(rule, rule.expression, plan, columns)
    if not rule.signal:
        raise Refused("needs a signal or an expression")
    with at("signal"):
        cells, variable = _find(rule.signal, plan, columns)
    vehicle_units.require_limited(plan, rule)
    if rule.minus is None:
        if cells.first >= plan.row_cells:
            require_sampling(plan, rule.signal, variable)
        return Probe(cells), variable
    with at("minus"):
        other_cells, other = _find(rule.minus, plan, columns)
        if other_cells.count not in (1, cells.count):
            raise Refused(f"{rule.minus} has {other_cells.count} elements, and {rule.signal} {cells.count}")
        shapes = [[size for size in each.shape if size != 1] for each in (other, variable)]
        if min(map(len, shapes)) > 1 and shapes[0] != shapes[1]:
            raise Refused(f"{rule.minus} has the shape {shapes[0]}, and {rule.signal} {shapes[1]}")
        in_table, other_in_table = (each.first >= plan.row_cells for each in (cells, other_cells))
        if in_table:
            variable = compared(plan, rule.signal, variable, other)
        if other_in_table:
            other = compared(plan, rule.minus, other, variable)
        if in_table and other_in_table and not variable.unit:
            variable = compared(plan, rule.signal, variable, other)
            if not (variable.unit or other.unit):
                require_alike(rule.signal, variable, other)
        vehicle_units.require_compared(plan, rule.signal, rule.minus, other)
        vehicle_units.require_compared(plan, rule.minus, rule.signal, variable)
        if in_table:
            require_sampling(plan, rule.signal, variable, other)
        if other_in_table:
            require_sampling(plan, rule.minus, other, variable)
        states, other_states = (heading_of(plan, each).items for each in (rule.signal, rule.minus))
        if why := (
            enumerations.disagreement(other, variable)
            or enumerations.misnumbered(other_states, replace(variable, items=variable.items or states), ())
            or enumerations.misnumbered(states, other, ())
        ):
            raise Refused(f"{rule.minus} and {rule.signal} number their items differently: {why}")
        conversion = measures.conversion(other, variable)
    narrow = (other_in_table and variable.type == "Float32") or (in_table and other.type == "Float32")
    difference = replace(variable, type="Float64", relative=True, items=())
    return Probe(cells, other_cells, conversion, narrow), difference


def _expression(
    rule: Check | Figure, text: str, plan: Plan, columns: dict[str, Column]
) -> tuple[Probe, Variable]:
    def find(signal: str) -> tuple[Cells, Variable]:
        cells, variable = _find(signal, plan, columns)
        if cells.first >= plan.row_cells:
            require_sampling(plan, signal, variable)
            vehicle_units.require_convertible(plan, signal)
            if not variable.unit:  # then it holds plain numbers, as a count does
                variable = replace(variable, type="Int64")
        return cells, variable

    if rule.signal or rule.minus is not None:
        raise Refused("gives both an expression and a signal or minus; keep one of them")
    with at("expression"):
        quantity = dimensions.resolved(expressions.parsed(text), find)
        if not (first := next((each.cells for each in quantity.node.walk() if each.cells), None)):
            raise Refused("reads no signal")
    for key, stated in rule.levels():
        with at(key):
            if quantity.may_be_angular and dimensions.is_hertz(stated):
                dimensions.refuse_hertz()
            if dimensions.has_offset(stated) and not quantity.is_absolute:
                raise Refused("the expression may be a difference of temperatures; give this in K")
            if (
                quantity.converted_from
                and not isinstance(stated, str)
                and (stated or quantity.has_other_zero)
            ):
                raise Refused(
                    f"values in {quoted(quantity.converted_from)} are converted to SI units here, so give "
                    'this with its unit, as in "20 km/h"'
                )
    return Probe(replace(first, count=1), expression=quantity.node), quantity.variable


def _find(signal: str, plan: Plan, columns: dict[str, Column]) -> tuple[Cells, Variable]:
    column = columns.get(column_name(signal, columns))
    if column is None:
        names = signal, elements.split(signal)[0]
        if sources := [each.source for each in plan.connections if each.target in names]:
            raise Refused(f"{quoted(signal)} is an input; name what feeds it, which is {listed(sources)}")
        advice = "; for arithmetic, use expression" if re.search(r"\*| [-+/] ", signal) else ""
        raise Refused(
            f"the run has no signal {quoted(signal)} among its outputs and tables' columns"
            + (advice or suggestion(signal, columns))
        )
    variable = column.variable
    if variable.type in ("String", "Binary") or not variable.cells:
        raise Refused(f"{signal} holds no numbers")
    if column.name == signal:
        return Cells(column.cell, variable.cells, variable.type), variable
    found = elements.part(replace(variable, name=column.name), elements.split(signal)[1])
    return Cells(column.cell + found.cell, found.variable.cells, variable.type), found.variable


def _first(signal: str, variable: Variable) -> str:
    return f"{signal}[{','.join('1' * len(variable.shape))}]"


def _steps(key: str, time: Time, plan: Plan) -> float:
    with at(key):
        time_s: float = parameters.scalar(time, _SECONDS)
        if time_s < 0:
            raise Refused(f"must not be below 0, as {quoted(time)} is")
    return min(time_s / plan.step_s, limits.STEPS + 1.0)


def _span(rule: Rule, plan: Plan) -> tuple[int, int]:
    first = math.ceil(_steps("from", rule.start or 0.0, plan) - STEP_TOLERANCE)
    last = plan.steps if rule.stop is None else math.floor(_steps("to", rule.stop, plan) + STEP_TOLERANCE)
    if first > plan.steps:
        raise Refused(f"from: the run stops before that, at {plan.steps * plan.step_s:g} s")
    if first > last:
        raise Refused(f"no row lies from {quoted(rule.start)} to {quoted(rule.stop)}")
    return first, min(last, plan.steps)
