"""Reading scenario files, with the tables and sweeps that they name."""

from collections.abc import Iterable
from pathlib import Path
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario import form, limits, plain, sweep, table_file, toml_file
from convoy.scenario.definition import CONSTANTS, Series, Unit, Wire, at
from convoy.scenario.definition import Scenario as Scenario
from convoy.scenario.sweep import Case, SweepEntry
from convoy.scenario.table_file import TableEntry
from convoy.scenario.wording import quoted

_TablesRead = dict[tuple[TableEntry, tuple[str, ...]], Series]


class _UnitEntry(Struct):
    model: str
    parameters: dict[str, Any] = {}
    version: str | None = None
    platform: str | None = None


class _VehicleFile(Struct):
    step: float
    stop: float
    units: dict[str, _UnitEntry]
    connections: tuple[Wire, ...] = ()
    tables: dict[str, TableEntry] = {}
    constants: dict[str, Any] = {}
    keep: tuple[str, ...] | None = None
    sweep: SweepEntry | None = None


class _SweepFile(Struct):
    base: Path
    sweep: SweepEntry
    step: float | None = None  # these three stand in for the base's
    stop: float | None = None
    keep: tuple[str, ...] | None = None


def load(path: Path) -> list[Scenario]:
    """The file's scenario, or one for each case of its sweep."""
    return load_all([path])


def load_all(paths: Iterable[Path]) -> list[Scenario]:
    """The scenarios of a batch. Those that use the same table share one copy of it."""
    scenarios: list[Scenario] = []
    tables_read: _TablesRead = {}
    for path in paths:
        scenarios += _load(path, tables_read)
        with at(str(path)):
            limits.require(len(scenarios), limits.SCENARIOS, "scenarios in a batch")
    return scenarios


def _load(path: Path, tables_read: _TablesRead) -> list[Scenario]:
    if path.suffix.lower() in (".ssp", ".ssd"):
        raise Refused(f"{path}: is an SSP file; make a scenario of it with convoy import")
    name = path.stem if path.suffix.lower() == ".toml" else path.name
    document = toml_file.parse(path)
    if "base" in document:
        outer = toml_file.convert(document, _SweepFile, path)
        with at(f"{path}: base"):
            file = toml_file.read(outer.base, _VehicleFile)
            if file.sweep:
                raise Refused(f"{outer.base} has a sweep of its own")
            vehicle = _Vehicle(file, outer.base, tables_read)
        for key in document.keys() - {"base"}:
            setattr(file, key, getattr(outer, key))
    else:
        file = toml_file.convert(document, _VehicleFile, path)
        vehicle = _Vehicle(file, path, tables_read)
    if file.sweep is None:
        return [vehicle.scenario(Case(name, str(path), ()))]
    cases = sweep.cases(file.sweep, sweep.Keys(file.units, file.tables, vehicle.constants), name, path)
    # A fault may lie in the case or in the vehicle, so a message names both.
    prefix = f"{vehicle.path} with "
    return [
        vehicle.scenario(
            c if c.origin.startswith(f"{vehicle.path}:") else c._replace(origin=prefix + c.origin)
        )
        for c in cases
    ]


class _Vehicle:
    """A file's units and wiring, which its cases share."""

    def __init__(self, file: _VehicleFile, path: Path, tables_read: _TablesRead) -> None:
        self.path = path
        self._file = file
        self._tables_read = tables_read
        self._units: dict[str, Unit] = {}
        for name, entry in file.units.items():
            with at(f"{path}: units.{name}.parameters"):
                parameters = plain.flattened(entry.parameters)
            self._units[name] = Unit(entry.model, parameters, entry.version, entry.platform)
        wired: dict[str, dict[str, None]] = {name: {} for name in file.tables}
        for wire in file.connections:
            producer, _, column = wire.source.partition(".")
            if producer in wired:
                wired[producer][column] = None
        self._columns = {name: tuple(columns) for name, columns in wired.items()}
        with at(str(path)):
            limits.require(len(file.tables), limits.TABLES, "tables")
            if file.constants and CONSTANTS in file.tables:
                raise Refused(f"tables.{CONSTANTS}: the name is taken by [{CONSTANTS}]; rename the table")
        with at(f"{path}: {CONSTANTS}"):
            self.constants = plain.flattened(file.constants)

    def scenario(self, case: Case) -> Scenario:
        file = self._file
        times_s = {"step": file.step, "stop": file.stop}
        units, entries, constants = dict(self._units), dict(file.tables), dict(self.constants)
        # Models come first, so that a case's own pin outlasts its change of model.
        for (kind, owner, parameter), value, spelled in sorted(
            case.settings, key=lambda setting: setting.key.kind != "model"
        ):
            if kind in times_s:
                times_s[kind] = value
            elif kind == "constant":
                constants[parameter] = value
            elif kind == "file":
                entries[owner] = replace(entries[owner], file=value)
            elif kind == "version":
                units[owner] = replace(units[owner], version=value)
            elif kind == "model":
                if value != units[owner].model:  # the vehicle's pin belongs to the vehicle's model
                    units[owner] = replace(units[owner], model=value, version=None)
            else:
                unit = units[owner]
                units[owner] = replace(
                    unit,
                    parameters={**unit.parameters, parameter: value},
                    spelled=unit.spelled if spelled is None else {**unit.spelled, parameter: spelled},
                )
        with at(case.origin):
            tables = {name: self._table(name, entry) for name, entry in entries.items()}
            if constants:
                with at(CONSTANTS):
                    tables[CONSTANTS] = table_file.constants(constants)
            scenario = Scenario(
                case.name,
                case.origin,
                times_s["step"],
                times_s["stop"],
                units,
                file.connections,
                tables,
                file.keep,
            )
            form.check(scenario)
        return scenario

    def _table(self, name: str, entry: TableEntry) -> Series:
        key = (entry, self._columns[name])
        with at(f"tables.{name}"):
            if not self._columns[name]:
                raise Refused(f"no connection reads it; add one with from = {quoted(name + '.COLUMN')}")
            if key not in self._tables_read:
                self._tables_read[key] = table_file.read(*key)
        return self._tables_read[key]
