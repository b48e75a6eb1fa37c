"""Resolves the many cases of a sweep quickly, as most differ from an earlier one only in some numbers."""

from collections.abc import Callable, Hashable, Iterable
from contextlib import suppress

from msgspec import msgpack
from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model import validation
from convoy.scenario.model.definition import Scenario, Series, Unit
from convoy.scenario.model.interface import Interface, Variable
from convoy.scenario.model.plan import UNCONNECTED, Feed, Plan, Table
from convoy.scenario.resolve import formers, labels
from convoy.scenario.resolve.inputs.assignment import Assigned, assign, assign_number
from convoy.scenario.resolve.inputs.catalogue import Catalogue, Entry

_KEPT_ALIKE = 8
_KEPT_BYTES = 16 << 20  # encoded
_encode = msgpack.Encoder().encode


class _Unit:
    """One unit of a resolved case, and which of its parameters can change nothing else in the plan."""

    def __init__(self, name: str, unit: Unit, entry: Entry, needs_units: bool, feeds: Iterable[Feed]) -> None:
        self._name, self._needs_units = name, needs_units
        size_names = entry.size_names  # a fitted entry has none
        entry = entry.fitted(assign(name, unit, entry, size_names).values, unit.may_end)
        self._assigned = assign(name, unit, entry)
        self._encoded = _encode((unit.parameters, unit.origins))
        is_plain = len(self._assigned.values) == len(unit.parameters)  # no two keys name one variable
        parts = (entry.part(name, "parameter", key) for key in self._assigned.values if is_plain)
        fed = {entry.variable(name, "input", feed.variable).identity for feed in feeds}
        self._free = {
            key: part
            for part in parts
            if (key := part.whole.name) in unit.parameters
            and key not in size_names
            and part.whole.identity not in fed
            and _is_number(part.whole)
        }
        self._given = _given(unit)

    def varied(self, unit: Unit) -> Assigned | None:
        """None if nothing differs. Raises Refused if anything does but those parameters."""
        if _encode((unit.parameters, unit.origins)) == self._encoded:
            return None
        values, written = dict(self._assigned.values), dict(self._assigned.written)
        for key, given in _given(unit).items():
            if given != self._given[key]:
                if key not in self._free:
                    raise Refused("it needs a plan of its own")
                values[key] = assign_number(self._name, unit, self._free[key], needs_units=self._needs_units)
                written[key] = {key: unit.parameters[key]} if values[key] != unit.parameters[key] else {}
        return Assigned(values, {key: written[key] for key in values if written.get(key)}, [])


def _is_number(variable: Variable) -> bool:
    return not (variable.items or variable.guarded) and variable.type not in ("String", "Binary")


def _may_hide(feed: Feed) -> bool:
    """Whether it may leave its variable's parameter without effect, which `first_guesses` must judge."""
    return feed.cell != UNCONNECTED or any(not (each.adds or each.first_row) for each in feed.overrides)


def _given(unit: Unit) -> dict[str, bytes]:
    """Encoded, since Python takes 0.0 for -0.0, and 1 for true."""
    return {key: _encode((value, unit.origins.get(key))) for key, value in unit.parameters.items()}


def _outline(series: Series) -> object:
    """All but its numbers, and what only serves to refuse those. One that has none is left as it is."""
    if not series.times_s:
        return series
    rest = replace(series, times_s=b"", values=b"", doubt=None, written=None)
    return rest, len(series.times_s), len(series.values)


def _takes_other_numbers(plan: Plan, bare: Scenario) -> bool:
    """Whether nothing but `table_sampling.checked` has looked at its tables' numbers.

    They must also fit the type of an input that is no Float64, equal a first guess, or be level if held.
    """
    own = (table for table in plan.tables if bare.tables[table.name].times_s)
    return not plan.stated.guesses and not any(table.types or table.held for table in own)


class _Case:
    """A scenario that was resolved in full."""

    def __init__(self, scenario: Scenario, plan: Plan, models: list[Interface]) -> None:
        self.plan, self._scenario, self._models = plan, scenario, models
        self._interfaces: list[Interface] = []
        self._units: dict[str, _Unit] = {}

    def _prepare(self) -> None:
        catalogue, needs_units = Catalogue(self._models), self._scenario.stored is None
        entries = {name: catalogue.find(unit) for name, unit in self._scenario.units.items()}
        units = {}
        for _, spec in self.plan.unit_specs():
            name, unit = spec.name, self._scenario.units[spec.name]
            units[name] = _Unit(name, unit, entries[name], needs_units, filter(_may_hide, spec.feeds))
        self._require_same_units = formers.parameters_in_doubt(self._scenario, catalogue)
        self._units, self._interfaces = units, [entry.interface for entry in entries.values()]

    def varied(self, scenario: Scenario) -> Plan:
        """The plan for one of the same shape. Raises Refused unless it can be sure of that."""
        if not self._units:
            self._prepare()
        validation.check_run_name(scenario.name)
        self._require_same_units(scenario)
        if scenario.labels != self._scenario.labels:
            labels.check(scenario, self._interfaces)
        units = scenario.units.items()
        changed = {
            name: new for name, unit in units if unit.parameters and (new := self._units[name].varied(unit))
        }
        groups, before = list(self.plan.groups), self.plan.stated.parameters
        for index, group in enumerate(groups):
            if any(unit.name in changed for unit in group.spec.units):
                specs = (
                    replace(unit, parameters=changed[unit.name].values) if unit.name in changed else unit
                    for unit in group.spec.units
                )
                groups[index] = replace(group, spec=replace(group.spec, units=tuple(specs)))
        written = ((n, changed[n].written if n in changed else before.get(n)) for n in scenario.units)
        if scenario.stored:
            written = ((name, unit.written) for name, unit in scenario.units.items())
        parameters = {name: each for name, each in written if each}
        stated = replace(self.plan.stated, labels=scenario.labels, parameters=parameters)
        tables = tuple(self._table(table, scenario.tables[table.name]) for table in self.plan.tables)
        return replace(self.plan, name=scenario.name, groups=tuple(groups), tables=tables, stated=stated)

    def _table(self, table: Table, series: Series) -> Table:
        """The series differs from this case's own only if the plan `_takes_other_numbers`."""
        if not series.times_s or series == self._scenario.tables[table.name]:
            return table
        from convoy.scenario.semantics.table_sampling import checked  # imports numpy

        may_read_last_row = any(each.delay_steps == 0 for each in self.plan.connections)
        found = checked(table.name, series, {}, self.plan.step_s, self.plan.steps, may_read_last_row)
        if found.held:
            raise Refused("it needs a plan of its own")
        return found


class Cases:
    """Gives the same plans and refusals as `resolve`, which it calls for few of a sweep's cases."""

    def __init__(self, resolve: Callable[[Scenario], tuple[Plan, list[Interface]]]) -> None:
        """`resolve` also gives the models that it chose from, and those that its `formers` name."""
        self._resolve = resolve
        self._known: dict[Hashable, list[_Case]] = {}
        self._known_bytes = 0

    def plan(self, bare: Scenario, tables: Hashable, whole: Callable[[], Scenario]) -> tuple[Plan, Plan]:
        """Its plan, and the one of which that is a copy with other numbers, or else itself.

        `bare` may lack the numbers of large tables, which `tables` then stands for, and `whole` has.
        """
        units = [
            (name, *unit.parameters, replace(unit, parameters={}, origins={}, written={}))
            for name, unit in bare.units.items()
        ]
        rest = _encode(
            (replace(bare, name="", origin="", units={}, labels={}, original=None, tables={}), units)
        )
        outlines = {name: _outline(series) for name, series in bare.tables.items()}
        exact, loose = (rest, tables, _encode([bare.tables])), (rest, tables, _encode(outlines))
        for case in (*self._known.get(exact, ()), *self._known.get(loose, ())):
            with suppress(Refused):  # the resolver has the words for any fault
                return case.varied(bare), case.plan
        plan, models = self._resolve(scenario := whole())
        key = loose if _takes_other_numbers(plan, bare) else exact
        if not scenario.earlier and len(self._known.get(key, ())) < _KEPT_ALIKE:
            if self._known_bytes > _KEPT_BYTES:
                self._known, self._known_bytes = {}, 0
            self._known.setdefault(key, []).append(_Case(scenario, plan, models))
            self._known_bytes += len(rest) + len(exact[-1]) + len(_encode(replace(plan, tables=())))
        return plan, plan
