"""Makes a scenario of a file's keys for each case of its sweep."""

import os
import struct
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from functools import cache
from pathlib import Path

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model import elements, limits, own_models, raw_values, tuning, validation
from convoy.scenario.model.definition import (
    CONSTANTS,
    End,
    Former,
    Origin,
    Scenario,
    Series,
    Unit,
    at,
    placed,
)
from convoy.scenario.model.rules import Rules
from convoy.scenario.quantities import connectors
from convoy.scenario.read import inherited, layer_models, reach, replaced_fmus, sweep, table_file
from convoy.scenario.read.sweep import Case, Key, Keys, Setting
from convoy.scenario.read.tables.entry import TableEntry, by_name
from convoy.scenario.read.vehicle_file import Layer, VehicleFile, require_same_delays
from convoy.scenario.resolve import checks
from convoy.text import quoted

_TIME_OF_DAY_S = 3600.0  # a table that starts earlier may just hold an event that a short run never reaches
_MOST_CHECKED = 1000
TablesRead = dict[tuple[str, tuple[str, ...], float, bool], Series]  # by all that `table_file.read` takes


class Vehicle:
    """A file's units and wiring, which its cases share."""

    def __init__(self, layers: Sequence[Layer], path: Path, tables_read: TablesRead) -> None:
        self.path = path
        self._file = file = layers[-1].file
        self._ranged = {name: inherited.ranged(layers, name) for name, t in file.tables.items() if t.range}
        self._readings: dict[str, dict[tuple[int, str], VehicleFile]] = {}  # see `inherited.readings`
        for signal, old, old_signal in inherited.readings(layers) if len(layers) > 1 else ():
            self._readings.setdefault(signal, {})[id(old), old_signal] = old
        plain = inherited.plain_keys(layers) if len(layers) > 1 else ()
        self._inherited = [each for each in plain if each.writer is not file]
        self._formers: dict[str, tuple[Former, ...]] = {}  # by the models that a case names
        self._layers = layers
        self._models = {id(each.file): layer_models.LayerModels(each.file) for each in layers[:-1]}
        self._units_in_fmu = cache(replaced_fmus.units_in)
        self.overlaid: tuple[str, ...] = ()  # see `Scenario`
        self._tables_read = tables_read
        self._units: dict[str, Unit] = {}
        with at(f"{path}: {CONSTANTS}"):
            self.constants = raw_values.flattened(file.constants)
        by_signal = {f"{CONSTANTS}.{name}": name for name in self.constants}
        self._followers: dict[str, list[Key]] = {}  # the parameters that each constant feeds
        for name, entry in file.units.items():
            with at(f"{path}: units.{name}.parameters"):
                parameters = raw_values.flattened(entry.parameters)
            for key, value in parameters.items():
                if isinstance(value, str) and (constant := by_signal.get(value)):
                    parameters[key] = self.constants[constant]
                    self._followers.setdefault(constant, []).append(Key("parameter", name, key))
            self._units[name] = Unit(
                entry.model, parameters, entry.version, entry.platform,
                {key: Origin.of(value) for key, value in parameters.items()},
                start_s=entry.start, tolerance=entry.tolerance, may_end=entry.may_end,
                step_s=entry.step, any_step=entry.any_step, needs_stop=entry.needs_stop, solver=entry.solver,
                locals=entry.locals,
            )  # fmt: skip
        with at(str(path)):
            self._units, file.connections = tuning.changed(self._units, file.connections, file.tuning)
        self.file_labels: dict[Path, str] = {}  # of the tables that a sweep chooses
        self._units_read: dict[tuple[int, str], dict[str, str | None]] = {}  # by layer, table and column
        self._checked: dict[str, Scenario] = {}  # by all that a case sets but parameters
        wired: dict[str, dict[str, None]] = {name: {} for name in file.tables}
        self._rules = Rules(file.checks, file.figures)
        kept = (name for name in file.keep or () if "*" not in name and "?" not in name)
        shown = [*self._rules.signals(), *kept]
        for signal in (*(wire.source for wire in file.connections), *shown):
            producer, _, column = signal.partition(".")
            if producer in wired:
                wired[producer][column] = None
        self._columns = {name: tuple(columns) for name, columns in wired.items()}
        self.reach = reach.Reach(file, self._followers, self._columns, set(shown))
        with at(str(path)):
            checks.require_few(self._rules)
            limits.require(len(file.tables), limits.TABLES, "tables")
            if file.constants and CONSTANTS in file.tables:
                raise Refused(f"tables.{CONSTANTS}: the name is taken by [{CONSTANTS}]; rename the table")

    def lay_over(self, cases: Sequence[Case], meanings: Keys) -> None:
        """Call it before `scenario`, if the last layer is `--set` and the file has a sweep."""
        self.overlaid = reach.parameters_of(self._layers[-1])
        keys = dict.fromkeys(setting.key for case in cases for setting in case.settings)
        self._inherited += inherited.swept_keys(self._layers, keys, meanings)

    def recall_models(self, cases: Sequence[Case], path: Path) -> None:
        """Call it before `scenario`, if the last layer is `--set`, which may have changed the sweep too."""
        old = self._layers[-2].file
        if old.sweep and old.sweep == self._file.sweep and old.units.keys() == self._units.keys():
            self._models[id(old)] = layer_models.LayerModels(old, sweep.models_of(cases))
        elif old.sweep:
            with at(f"{path}: {CONSTANTS}"):
                choices = sweep.model_choices(old.sweep, old.sweep_keys(), path)
            self._models[id(old)] = layer_models.LayerModels(old, choices)

    def scenario(self, case: Case) -> Scenario:
        """Cases that differ only in parameters share the rest, which is built and checked once."""
        others = tuple(setting for setting in case.settings if setting.key.kind != "parameter")
        if (common := self._checked.get(repr(others))) is None:
            common = self._without_parameters(Case(case.name, case.origin, others))
            if len(self._checked) < _MOST_CHECKED:
                self._checked[repr(others)] = common
        try:
            validation.check_run_name(case.name)
        except Refused as error:
            raise placed(case.origin, error) from None
        fed, followed = [], {}
        swept = {each.key.parameter: each for each in others if each.key.kind == "constant"}
        for name, followers in self._followers.items():
            for key in (each for each in followers if not reach.sets(case, each)):
                fed += [swept[name]._replace(key=key)] if name in swept else []
                followed[f"{key.owner}.{key.parameter}"] = name
        return replace(
            common,
            name=case.name,
            origin=case.origin,
            units=_with_parameters(common.units, (*fed, *case.settings)),
            tables={**common.tables},  # code may change a case's
            resolutions={**common.resolutions},
            labels=case.labels | common.labels,
            seeming_labels=case.seeming_labels,
            mentions=case.mentions,
            followers=followed,
        )

    def _without_parameters(self, case: Case) -> Scenario:
        file = self._file
        times_s = {"step": file.step, "stop": file.stop}
        named = layer_models.swept(self._units, case.settings)
        units, entries, constants = self._units | named, dict(file.tables), dict(self.constants)
        as_inputs = []
        events, resolutions = file.events_in(case), file.resolutions_in(case)
        for (kind, owner, parameter), value, spelled, unstated in case.settings:
            if kind in times_s:
                times_s[kind] = value
            elif kind == "constant":
                constants[parameter] = value
                has_unit = any(map(table_file.unit_of_constant, (value, self.constants[parameter])))
                if spelled is not None and not (unstated or has_unit):
                    as_inputs.append(parameter)
            elif kind == "file":
                entries[owner] = replace(entries[owner], file=value)
            elif kind == "unit":
                if (column := parameter.removeprefix("units.")) not in self._columns[owner]:
                    raise Refused(f"{case.origin}: {owner}.{parameter}: nothing reads that column")
                entries[owner] = replace(
                    entries[owner], units=by_name(entries[owner].units) | {column: value}
                )
        with at(case.origin):
            require_same_delays(file, times_s["step"])
            tables = {name: self._table(name, entry, times_s["step"]) for name, entry in entries.items()}
            if constants:
                with at(CONSTANTS):
                    tables[CONSTANTS] = table_file.constants(constants, as_inputs)
            scenario = Scenario(
                case.name,
                case.origin,
                times_s["step"],
                times_s["stop"],
                units,
                file.connections,
                tables,
                file.keep,
                self._rules or None,
                stops=file.stops,
                resolutions={
                    p: validation.check_resolution(f"resolutions: {quoted(p)}", r)
                    for p, r in resolutions.items()
                },
                labels={
                    f"{key.owner}.file": self.file_labels[value]
                    for key, value, *_ in case.settings
                    if key.kind == "file"
                }
                | {
                    f"{k.owner}.{k.parameter}": str(v)
                    for k, v, *_ in case.settings
                    if k.kind in ("event", "unit")
                },
                events=events,
                solver=file.solver,
                within=file.coupling,
                start_from=file.start_from,
                save_at=file.save_at,
                vehicle_units=self._changed_units(tables),
                formers=self._formers_in(case, units, named, list(resolutions)),
                overlaid=self.overlaid,
            )
            validation.check(scenario)
            for name in entries:
                _require_from_start(name, tables[name], scenario.stop_s)
        return scenario

    def _changed_units(self, tables: dict[str, Series]) -> dict[str, str]:
        """See `Scenario.vehicle_units`. Where the vehicle's file lacks a column, the first case stands in."""
        changed = {}
        for name, table in tables.items():
            for column, unit in zip(table.columns, table.column_units, strict=True):
                meant = [self._units_in(self._file, name).setdefault(column, unit)]
                for (_, signal), old in self._readings.get(f"{name}.{column}", {}).items():
                    producer, _, old_column = signal.partition(".")
                    meant.append(self._units_in(old, producer).get(old_column, unit))
                for own in (each for each in meant if unit and each != unit):
                    if connectors.differ(unit, own) if unit and own else unit not in connectors.NO_UNITS:
                        changed[f"{name}.{column}"] = own or ""
        return changed

    def _formers_in(
        self, case: Case, units: dict[str, Unit], named: dict[str, Unit], rounding: list[str]
    ) -> tuple[Former, ...]:
        """The case names the models of some units. `rounding` has its patterns of resolutions, in order."""
        if (key := repr([End.of(name, named) for name in named])) not in self._formers:
            self._formers[key] = tuple(self._find_formers(units, named))
        swept = {setting.key for setting in case.settings}
        return tuple(each for each in self._formers[key] if layer_models.is_in_force(each, swept, rounding))

    def _find_formers(self, units: dict[str, Unit], named: dict[str, Unit]) -> Iterator[Former]:
        for place, signals, old, then in self._inherited:
            for before in self._models[id(old)].nearest(place, then, units, named):
                if [End.of(each, before) for each in then] != [End.of(each, units) for each in signals]:
                    yield Former(*place, tuple(self._end_in(old, each, before, units) for each in then))

    def _end_in(self, old: VehicleFile, signal: str, before: dict[str, Unit], now: dict[str, Unit]) -> End:
        end = End.of(signal, before, self._unit_in(old, signal))
        is_replaced_file = own_models.is_path(end.model) and end != End.of(signal, now)
        if is_replaced_file and (units := self._units_in_fmu(end.model)) is not None:
            return End(signal, unit=elements.unit_in(units, signal.partition(".")[2]))
        return end

    def _unit_in(self, file: VehicleFile, signal: str) -> str | None:
        producer, _, column = signal.partition(".")
        return self._units_in(file, producer).get(column)

    def _units_in(self, file: VehicleFile, name: str) -> dict[str, str | None]:
        """Of the constants or of a table's columns, as a layer gives them without any sweep."""
        if (id(file), name) not in self._units_read:
            units = self._units_read[id(file), name] = {}
            if name in file.tables:
                with suppress(Refused):  # a file that is replaced need not suit what comes later
                    table = self._table(name, file.tables[name], self._file.step)
                    units.update(zip(table.columns, table.column_units, strict=True))
                earlier = (signal.partition(".") for each in self._readings.values() for _, signal in each)
                wanted = {*self._columns.get(name, ()), *(c for table, _, c in earlier if table == name)}
                if lacking := tuple(sorted(wanted - units.keys())):
                    units.update(table_file.units(file.tables[name], lacking))
            elif name == CONSTANTS:
                values = raw_values.flattened(file.constants)
                units.update((key, table_file.unit_of_constant(each)) for key, each in values.items())
        return self._units_read[id(file), name]

    def require_one_unit(self, cases: list[Scenario]) -> None:
        """A connection that does not convert is right for only one unit of the column that it reads."""
        for wire in (each for each in self._file.connections if not each.convert):
            (producer, _, column), consumer = wire.source.partition("."), wire.target.partition(".")[0]
            if (
                consumer not in self._units
                or column not in self._columns.get(producer, self.constants)
                or producer not in cases[0].tables
            ):
                continue
            seen: dict[tuple[str, str | None], str] = {}  # by the model that it feeds
            if own := producer not in self._columns and table_file.unit_of_constant(self.constants[column]):
                seen[self._units[consumer].model, self._units[consumer].version] = own
            place = cases[0].tables[producer].columns.index(column)
            plain = [case for case in cases if not case.tables[producer].column_units[place]]
            if wire.has_factor and producer in self._columns and 0 < len(plain) < len(cases):
                raise Refused(
                    f"{plain[0].origin}: {wire.source} states no unit here, though it does in other files, "
                    "and one factor serves them all; state it in each"
                )
            for case in cases:
                if unit := case.tables[producer].column_units[place]:
                    other = seen.setdefault((case.units[consumer].model, case.units[consumer].version), unit)
                    if unit != other and connectors.differ(unit, other):
                        raise Refused(
                            f"{case.origin}: {wire.source} is in {quoted(unit)} here and in {quoted(other)} "
                            f"elsewhere, but reaches {wire.target} in the same way; use convert = true, or "
                            "one unit, or a sweep for each"
                        )

    def _table(self, name: str, entry: TableEntry, step_s: float) -> Series:
        columns, ranged = self._columns.get(name, ()), self._ranged.get(name, entry)
        is_other = ranged.sheet != entry.sheet or os.path.abspath(ranged.file) != os.path.abspath(entry.file)
        key = (repr(entry), columns, step_s, is_other)
        with at(f"tables.{name}"):
            if not columns:
                raise Refused(f"no connection reads it; add one with from = {quoted(name + '.COLUMN')}")
            if key not in self._tables_read:
                self._tables_read[key] = table_file.read(entry, columns, step_s, range_is_inherited=is_other)
        return self._tables_read[key]


def _with_parameters(common: dict[str, Unit], settings: Iterable[Setting]) -> dict[str, Unit]:
    units = dict(common)
    for (kind, owner, parameter), value, spelled, unstated in settings:
        if kind == "parameter":
            if (unit := units[owner]) is common[owner]:
                unit = units[owner] = replace(unit, parameters={**unit.parameters}, origins={**unit.origins})
            unit.parameters[parameter] = value
            unit.origins[parameter] = Origin.of(value, True, spelled, unstated)
    return units


def _require_from_start(name: str, table: Series, stop_s: float) -> None:
    """Times of day, or dates, would leave the run nothing but the first row."""
    (first_s,) = struct.unpack_from("<d", table.times_s)
    if first_s > max(stop_s, _TIME_OF_DAY_S):
        raise Refused(
            f"tables.{name}: starts at {first_s:.12g} s, after the run's end; name a column that counts from "
            f'the start with time = "HEADING", add start = {first_s!r}, or add a row for time 0'
        )
