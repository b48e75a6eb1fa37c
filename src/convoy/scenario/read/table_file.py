"""An input table from a file of any kind, or from a scenario's constants."""

import math
import os
import re
from array import array
from collections.abc import Collection, Sequence
from contextlib import suppress
from decimal import Decimal
from pathlib import Path

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model import limits
from convoy.scenario.model.definition import Series, at
from convoy.scenario.model.interface import Value
from convoy.scenario.model.parameters import SPACED_QUANTITY
from convoy.scenario.read.sheets import cell_range, spreadsheet
from convoy.scenario.read.tables import table_block
from convoy.scenario.read.tables.entry import TableEntry
from convoy.text import quoted

_MDF_SUFFIXES = (".mf4", ".mdf")
_WORD = re.compile(r"[^\W\d_]{2,}")


def read(
    entry: TableEntry,
    columns: tuple[str, ...],
    step_s: float | None = None,
    *,
    range_is_inherited: bool = False,
) -> Series:
    """The named columns over time. The run's step only lets a refusal of its times name their line."""
    series = _read(entry, columns, step_s, range_is_inherited)
    return _shifted(series, Decimal(repr(entry.start))) if entry.start else series


def _shifted(series: Series, start_s: Decimal) -> Series:
    """In decimals, as the times were written: in doubles, 1700000000.01 less 1700000000 misses its step."""

    def since(time_s: float) -> float:
        return float(Decimal(repr(time_s)) - start_s)

    doubt, written = series.doubt, series.written
    return replace(
        series,
        times_s=array("d", map(since, array("d", series.times_s))).tobytes(),
        empty_from_s={name: since(time_s) for name, time_s in series.empty_from_s.items()},
        doubt=doubt and replace(doubt, before_s=since(doubt.before_s), own_s=since(doubt.own_s)),
        written=written and replace(written, lines={since(at): line for at, line in written.lines.items()}),
    )


def _read(
    entry: TableEntry, columns: tuple[str, ...], step_s: float | None, range_is_inherited: bool
) -> Series:
    is_mdf, is_mat = _is_mdf(entry.file), entry.file.suffix.lower() == ".mat"
    for key, value in ("sheet", entry.sheet), ("range", entry.range):
        if value is not None and (is_mdf or is_mat):
            raise Refused(f"{entry.file}: is no spreadsheet, so it has no {key} {quoted(value)}")
    if is_mdf:
        from convoy.scenario.read.mdf import channels  # imports asammdf

        return channels.read(entry, columns)
    from convoy.scenario.read.tables import sheet_table  # imports numpy

    if is_mat:
        from convoy.scenario.read.tables import mat_file  # imports scipy

        sheet, entry = mat_file.read(entry, columns), replace(entry, decimal=".")
    else:
        sheet, entry = _sheet(entry, columns)
    with at(str(entry.file)):
        if range_is_inherited and entry.range:
            _require_uncut(sheet, entry, columns)
            entry = replace(entry, range=cell_range.as_reached(entry.range, sheet.rows[-1].line))
        return sheet_table.read(sheet, entry, columns, step_s)


def _is_sample(cells: Sequence[str], block: table_block.Block) -> bool:
    """It is if it has a time, whatever its other cells hold. Other words and no values make it a footer."""
    from convoy.scenario.read.tables.numerals import starts_number
    from convoy.scenario.read.tables.time_columns import clock_s, is_unit

    if block.time >= len(cells) or not starts_number(time := cells[block.time]):
        return False
    words = {*_WORD.findall(time)}.difference(_WORD.findall(block.rows[-1].cells[block.time]))
    values = (cells[place] for place in block.used if place != block.time and place < len(cells))
    return clock_s(time) is not None or all(map(is_unit, words)) or any(map(starts_number, values))


def _require_uncut(sheet: spreadsheet.Sheet, entry: TableEntry, columns: tuple[str, ...]) -> None:
    within = entry.range
    if sheet.below and _is_sample(sheet.below.cells, table_block.find(sheet, entry, columns)):
        open_ended = cell_range.line_to_add(cell_range.parse(within).columns, sheet.header.line)
        raise Refused(
            f"line {sheet.below.line}: samples go on below range = {quoted(within)}, which was written for "
            f"another sheet; use {open_ended}, or give this one its own range, in a variant or by --set"
        )


def units(entry: TableEntry, columns: tuple[str, ...]) -> dict[str, str | None]:
    """Of those columns that the file has, though it may lack others or have gaps."""
    from convoy.scenario.read.tables import sheet_table  # imports numpy

    found: dict[str, str | None] = {}
    sheet, entry = None, replace(entry, max_gap=math.inf)
    with suppress(Refused):  # it is missing, or of another kind
        sheet, entry = _sheet(entry, columns)
    for name in columns:
        with suppress(Refused):
            found[name] = (
                sheet_table.unit_of(sheet, entry, name) if sheet else read(entry, (name,)).column_units[0]
            )
    return found


def _sheet(entry: TableEntry, columns: tuple[str, ...]) -> tuple[spreadsheet.Sheet, TableEntry]:
    """With the entry by which to read it: the times of Convoy's own results are known."""
    sheet = spreadsheet.read(entry.file, table_block.heading_test(entry, columns), entry.sheet, entry.range)
    is_result = sheet.header.cells[0] == "time" and os.path.isfile(f"{entry.file}.manifest.json")
    if is_result and not entry.time:
        entry = replace(entry, time="time", time_unit=entry.time_unit or "s")
    return sheet, entry


def _is_mdf(path: Path) -> bool:
    """Calibration tools save MDF 3 as .dat, and other tools text."""
    if path.suffix.lower() == ".dat" and path.is_file():
        with suppress(OSError), path.open("rb") as file:
            return file.read(8) == b"MDF     "
    return path.suffix.lower() in _MDF_SUFFIXES


def constants(values: dict[str, Value], as_inputs: Collection[str] = ()) -> Series:
    """A table of one row. Each value is a number, true, false, or a number and its unit, as in "20 degC"."""
    numbers, units = array("d"), []
    for name, value in values.items():
        quantity = _quantity(value)
        number = float(quantity[1]) if quantity else value
        if not isinstance(number, int | float) or not abs(number) < limits.TABLE_MAGNITUDE:
            raise Refused(
                f'{quoted(name)}: must be a finite number, true, false or like "20 degC", not {quoted(value)}'
            )
        numbers.append(number)
        units.append(quantity[2] if quantity else None)
    return Series(
        tuple(values), tuple(units), bytes(8), numbers.tobytes(), "hold", as_inputs=tuple(as_inputs)
    )


def unit_of_constant(value: Value) -> str | None:
    return quantity[2] if (quantity := _quantity(value)) else None


def _quantity(value: Value) -> re.Match[str] | None:
    """In "1 500 rpm", the unit is not "500 rpm"."""
    found = SPACED_QUANTITY.fullmatch(value) if isinstance(value, str) else None
    return found if found and re.match(r"[^\d\s]|1$|1/", found[2]) else None
