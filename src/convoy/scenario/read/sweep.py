"""Sweeps: the cases of a sheet, a sample or a grid, each a name and what it changes in the vehicle."""

import itertools
import math
import os
import re
from collections import Counter
from collections.abc import Collection, Iterable
from contextlib import suppress
from functools import cache
from pathlib import Path, PurePosixPath
from typing import Any, Literal, NamedTuple

from msgspec import Struct

from convoy.errors import Refused
from convoy.scenario.model import limits, measures, own_models, raw_values, toml_file
from convoy.scenario.model.definition import CONSTANTS, at
from convoy.scenario.model.interface import Value, Variable
from convoy.scenario.model.parameters import require_all_or_no_units, scalar
from convoy.scenario.quantities import unit_words
from convoy.scenario.read import case_names, case_sheet, sampling
from convoy.scenario.read.case_sheet import NAME_HEADINGS, QUANTITY
from convoy.scenario.read.sheets import spreadsheet
from convoy.scenario.read.sheets.workbook import Stored, clear
from convoy.scenario.read.tables import numerals, stated_units, time_columns
from convoy.scenario.read.tables.entry import Mark, Units, by_name
from convoy.scenario.resolve import labels
from convoy.text import quoted, suggestion

_TOTALS = ("total", "totals", "sum", "summe", "average", "mean")
_RESOLUTIONS = "resolutions"
EVENT_KEYS = ("at", "until", "set", "add")
MODEL_KINDS = ("model", "version")
_TEXT_KINDS = (*MODEL_KINDS, "file", "unit")
_FORMULAS_ERROR = re.compile(r"#N/[ABD]|#NV|#[¡¿]?[A-ZÄÖÜ/0]{3,12}[!?]|Err:\d{3}")  # in several languages
_TABLE_SUFFIXES = (".csv", ".tsv", ".txt", ".xlsx", ".xlsm", ".mf4", ".mdf", ".dat", ".mat")

Kind = Literal[
    "step", "stop", "model", "version", "file", "unit", "constant", "parameter", "resolution", "event"
]


class SweepEntry(Struct, frozen=True):
    """The `[sweep]` entry."""

    cases: Path | None = None
    decimal: Mark | None = None
    sheet: str | None = None  # of a workbook
    labels: tuple[str, ...] = ()  # headings of columns that set nothing
    grid: dict[str, Any] = {}
    sample: sampling.SampleEntry | None = None
    units: Units = {}
    range: str | None = None
    named_as: dict[str, str] = {}  # for a file in the grid, the path after which its runs are named


class Key(NamedTuple):
    """Something that a sweep can set."""

    kind: Kind
    owner: str = ""  # a unit or a table
    parameter: str = ""


class Setting(NamedTuple):
    """One value that a case changes."""

    key: Key
    value: Value
    spelled: str | None = None  # the CSV cell
    unstated: bool = False  # it is a sheet's number, and nothing states its unit


class Case(NamedTuple):
    """One run of a sweep."""

    name: str
    origin: str
    settings: tuple[Setting, ...]
    labels: dict[str, str] = {}  # noqa: RUF012
    seeming_labels: tuple[str, ...] = ()
    mentions: dict[str, tuple[str, ...]] = {}  # noqa: RUF012


_Settings = dict[int, tuple[Key, str | None]]  # by column, each with its unit


class _Columns(NamedTuple):
    """What the columns of a sheet are for, by their places."""

    name: int | None
    settings: _Settings
    labels: dict[int, str]
    seeming_labels: tuple[str, ...]


class Keys:
    """What the headings of a sweep mean for one vehicle."""

    def __init__(
        self,
        units: Collection[str],
        tables: Collection[str],
        constants: Collection[str],
        events: Collection[str] = (),
    ) -> None:
        self._events = {
            f"events.{name}.{key}": Key("event", "events", f"{name}.{key}")
            for name in events
            for key in EVENT_KEYS
        }
        self._constants = {f"{CONSTANTS}.{name}": Key("constant", CONSTANTS, name) for name in constants}
        self._units, self._tables = units, tables
        self.example = f"{next(iter(units), 'UNIT')}.PARAMETER"
        self._folded = {name.casefold(): name for name in (*units, *tables)}
        self._by_bare_name = {
            labels.folded(name): form.format(name)
            for names, form in ((constants, CONSTANTS + ".{}"), (units, "{}.model"), (tables, "{}.file"))
            for name in names
        }

    def find(self, text: str) -> Key | None:
        if text.lower() in ("step", "stop"):
            return Key("step" if text.lower() == "step" else "stop")
        if text in self._events:
            return self._events[text]
        if text in self._constants:
            return self._constants[text]
        owner, _, rest = text.partition(".")
        if owner.casefold() == _RESOLUTIONS and _RESOLUTIONS not in self._folded and rest:
            return Key("resolution", _RESOLUTIONS, rest)
        if owner not in self._units and owner not in self._tables:
            owner = self._folded.get(owner.casefold(), "")
        if owner in self._tables and rest.startswith("units."):
            return Key("unit", owner, rest)
        if owner in self._tables:
            return Key("file", owner) if rest.lower() == "file" else None
        if not owner or not rest:
            return None
        if rest.lower() in ("model", "version"):
            return Key("model" if rest.lower() == "model" else "version", owner)
        return Key("parameter", owner, rest.removeprefix("parameters."))

    def meant(self, heading: str, cells: Iterable[str], written_in: Path) -> str | None:
        """What a column that sets nothing may be meant to set, going by its heading and its cells."""
        if found := self._by_bare_name.get(labels.folded(heading)):
            return found
        files = {cell for cell in cells if cell.lower().endswith(_TABLE_SUFFIXES)} if self._tables else set()
        named = [table for table in self._tables if labels.folded(table) in labels.folded(heading)]
        if files and (named or any(os.path.isfile(_file(file, written_in)) for file in files)):
            return f"{next(iter(named or self._tables))}.file"
        return None

    def get(self, text: str) -> Key:
        if key := self.find(text):
            return key
        if text.startswith(("units.", "tables.")) and self.find(text.partition(".")[2]):
            raise Refused(f"cannot set {quoted(text)}; did you mean {quoted(text.partition('.')[2])}?")
        rest = text.partition(".")[2] or "model"
        known = ["stop", "step", *(f"{t}.file" for t in self._tables), *(f"{u}.{rest}" for u in self._units)]
        raise Refused(
            f"cannot set {quoted(text)}{suggestion(text, [*known, *self._constants, *self._events])}"
        )


def cases(entry: SweepEntry, keys: Keys, name: str, path: Path) -> list[Case]:
    """Every row with every draw, at every point of the grid. `name` and `path` are the sweep file's."""
    if not (entry.cases or entry.grid or entry.sample):
        raise Refused(f'{path}: sweep: is empty; give cases = "FILE.csv", a [sweep.grid] or a [sweep.sample]')
    if not entry.cases and (entry.units or entry.range):
        raise Refused(f'{path}: sweep: units and range describe a sheet of cases; in a grid, write "20 degC"')
    if not entry.cases and (entry.sheet or entry.decimal or entry.labels):
        raise Refused(f'{path}: sweep: sheet, decimal and labels describe a sheet; add cases = "FILE.xlsx"')
    rows = _rows(entry.cases, entry, keys, name) if entry.cases else [Case(name, str(path), ())]
    with at(f"{path}: sweep.grid"):
        axes = _axes(entry, keys, path)
        if both := axes.keys() & {setting.key for row in rows for setting in row.settings}:
            raise Refused(f"sets {quoted(_spelled(min(both)))}, and so does {entry.cases}; keep one")
    with at(f"{path}: sweep"):
        count = len(rows) * math.prod(map(len, axes.values())) * (entry.sample.count if entry.sample else 1)
        limits.require(min(count, 10**18), limits.SCENARIOS, "scenarios")
    if entry.sample:
        with at(f"{path}: sweep.sample.draw"):
            taken = {*axes, *(setting.key for row in rows for setting in row.settings)}
            draws = _draws(entry.sample, keys, taken, count, path)
        rows = [
            Case(f"{row.name}-{n:04}", f"{row.origin}: draw {n}", row.settings + drawn, *row[3:])
            for row in rows
            for n, drawn in enumerate(draws, 1)
        ]
    found = []
    for row in rows:
        for point in itertools.product(*(axis.items() for axis in axes.values())):
            words = [word for word, _ in point]
            origin = f"{row.origin}: case {', '.join(words)}" if words else row.origin
            settings = (*row.settings, *(setting for _, setting in point))
            whole_name = case_names.shortened("_".join([row.name, *words]))
            found.append(Case(whole_name, origin, settings, *row[3:]))
    return found


def model_choices(entry: SweepEntry, keys: Keys, path: Path) -> list[tuple[Setting, ...]]:
    """As `models_of`, for the cases that it may have. It has been changed, so a part may be unreadable."""
    parts: list[list[tuple[Setting, ...]]] = []
    listed: dict[str, Any] = {}
    with suppress(Refused):
        if entry.cases:
            parts.append(models_of(_rows(entry.cases, entry, keys, "")))
    with suppress(Refused):
        listed |= raw_values.flattened(entry.grid)
        draws = sampling.distributions(entry.sample.draw) if entry.sample else {}
        listed |= {text: each.values for text, each in draws.items()}
    for text, values in listed.items():
        if (key := keys.find(text)) and key.kind in MODEL_KINDS and isinstance(values, list) and values:
            with suppress(Refused):
                parts.append([(_setting(key, value, path),) for value in values])
        elif key and key.kind not in MODEL_KINDS:
            parts.append([(Setting(key, 0),)])
    return [sum(each, ()) for each in itertools.islice(itertools.product(*parts), limits.SCENARIOS)]


def models_of(cases: Iterable[Case]) -> list[tuple[Setting, ...]]:
    """Each choice of models and versions among them, with the other keys that it sets, as 0."""
    blank = cache(lambda key, is_cell: Setting(key, 0, "0" if is_cell else None))
    found = (
        tuple(s if s.key.kind in MODEL_KINDS else blank(s.key, bool(s.spelled)) for s in case.settings)
        for case in cases
    )
    return list(dict.fromkeys(found))


def _draws(
    entry: sampling.SampleEntry, keys: Keys, taken: set[Key], cases: int, path: Path
) -> list[tuple[Setting, ...]]:
    """Each draw's settings. `taken` has what the rest of the sweep sets, which has so many `cases` in all."""
    wanted, own = sampling.distributions(entry.draw), list[Key]()
    limits.require(len(wanted), sampling.MOST_DISTRIBUTIONS, "distributions")
    limits.require(len(wanted) * cases, sampling.MOST_VALUES, "drawn values")
    for text, each in wanted.items():
        key = keys.get(text)
        if key in taken or key in own:
            raise Refused(f"{quoted(text)} is set twice in this sweep; keep one")
        if key.kind in (*_TEXT_KINDS, "step", "stop") and each.distribution not in ("choice", "integer"):
            raise Refused(f'{quoted(text)} cannot be just any number; use distribution = "choice"')
        own.append(key)
    columns = (
        [Setting(key, value) if key.kind == "parameter" else _setting(key, value, path) for value in values]
        for key, values in zip(own, sampling.drawn(entry, wanted), strict=True)
    )
    return list(zip(*columns, strict=True))


def _spelled(key: Key) -> str:
    return f"{key.owner}.{key.parameter or key.kind}" if key.owner else key.kind


def seconds(value: Value) -> Value:
    """Of a number, or of a time with its unit."""
    return scalar(value, Variable("time", unit="s"))


def _is_time(key: Key) -> bool:
    return key.kind in ("step", "stop") or (key.kind == "event" and key.parameter.endswith((".at", ".until")))


def _setting(
    key: Key, value: Value, written_in: Path, spelled: str | None = None, unstated: bool = False
) -> Setting:
    with at(_spelled(key)):
        if _is_time(key):
            value = seconds(value)
        elif key.kind in _TEXT_KINDS:
            value = scalar(value, Variable(key.kind, "String"))
    if key.kind == "file":
        value = _file(value, written_in)
    elif key.kind == "model":
        value = own_models.anchored(value, written_in)
    return Setting(key, value, spelled, unstated)


def _file(text: str, written_in: Path) -> Path:
    return toml_file.beside(written_in, text.replace("\\", "/"))


def _axes(entry: SweepEntry, keys: Keys, path: Path) -> dict[Key, dict[str, Setting]]:
    """Each axis's settings, by the label that a run's name shows."""
    listed: dict[Key, list[Value]] = {}
    for text, values in raw_values.flattened(entry.grid).items():
        key = keys.get(text)
        if key in listed:
            raise Refused(f"sets {quoted(text)} twice")
        if not isinstance(values, list) or not values:
            raise Refused(f"{quoted(text)}: must be a list of at least one value, such as [0.2, 0.8]")
        limits.require(len(values), limits.SCENARIOS, f"values of {quoted(text)}")
        if len(set(map(repr, values))) < len(values):
            raise Refused(f"{quoted(text)}: lists a value twice")
        with at(quoted(text)):
            require_all_or_no_units(values)
        listed[key] = values
    titles = {
        key: key.kind if key.kind == "resolution" else key.parameter or key.owner or key.kind
        for key in listed
    }
    uses = Counter(titles.values())
    axes: dict[Key, dict[str, Setting]] = {}
    for key, values in listed.items():
        title = case_names.harmless(titles[key] if uses[titles[key]] == 1 else _spelled(key))
        named = [entry.named_as.get(str(value), value) for value in values] if key.kind == "file" else values
        if len(set(map(repr, named))) < len(named):
            raise Refused(f"{quoted(_spelled(key))}: named_as gives two of its files one name")
        words = [_word(key, each) for each in named]
        clashes = Counter(word.casefold() for word in words)
        axes[key] = {}
        for word, each, value in zip(words, named, values, strict=True):
            suffix = "" if clashes[word.casefold()] == 1 else f"-{case_names.digest(repr(each))}"
            axes[key][f"{title}={word}{suffix}"] = _setting(key, value, path)
    return axes


def _word(key: Key, value: Value) -> str:
    """A value in a run's name. It depends on the value alone, so names outlive changes to the grid."""
    if isinstance(value, list):
        return case_names.digest(repr(value))
    if not isinstance(value, str):
        return quoted(value)
    if key.kind in ("file", "model"):
        value = PurePosixPath(value).name
        value = re.sub(r"\.(csv|xlsx|mf4|fmu)$", "", value)
    return case_names.harmless(value)


def _rows(path: Path, entry: SweepEntry, keys: Keys, name: str) -> list[Case]:
    sheet = spreadsheet.read(
        path,
        lambda cell: cell.lower() in NAME_HEADINGS or keys.find(case_sheet.split(cell)[0]) is not None,
        entry.sheet,
        entry.range,
    )
    with at(str(path)):
        limits.require(len(sheet.rows), limits.SCENARIOS, "cases")
        with at(f"line {sheet.header.line}"):
            name_place, columns, label_places, seeming = _columns(sheet, keys, entry.labels, path)
        case_sheet.refuse_other_headers(sheet, columns, keys.find)
        case_sheet.refuse_split_numbers(sheet, columns, label_places)
        if not entry.range:
            spreadsheet.block_of(sheet, [*columns, *([] if name_place is None else [name_place])])
        if name_place is not None:
            case_sheet.refuse_second_names(sheet, name_place, columns, entry.labels)
        whole, sheet = sheet, case_sheet.without_comments(sheet, name_place, columns)
        columns = _with_units(sheet, name_place, columns, keys, entry.units)
        mark = entry.decimal or _decimal_mark(
            sheet, [p for p in columns if columns[p][0].kind not in _TEXT_KINDS]
        )
        found, mentions = [], dict[str, tuple[str, ...]]()
        lines: dict[str, int] = {}
        written = [clear(row.cells[name_place]) for row in sheet.rows] if name_place is not None else []
        names = case_names.distinct(written)
        for number, (line, cells) in enumerate(sheet.rows, 1):
            with at(f"line {line}"):
                label = f"{number:04}" if name_place is None else names[number - 1]
                if not label.strip("-"):
                    raise Refused("the case has no name")
                if label.lower() in _TOTALS and number == len(sheet.rows):
                    raise Refused(
                        f"{quoted(label)} looks like a summary of the cases; remove or rename the row"
                    )
                if lines.setdefault(label.casefold(), line) != line:
                    raise Refused(f"the name {quoted(label)} is taken by line {lines[label.casefold()]}")
                settings = tuple(
                    _setting(
                        key, value, path, str(cells[place]), _is_plain(value) and entry.units != "inputs"
                    )
                    for place, (key, unit) in columns.items()
                    if cells[place]
                    for value in [_cell(cells[place], key, unit, mark)]
                )
            said = {heading: str(cells[place]) for place, heading in label_places.items() if cells[place]}
            if name_place is not None:
                said = {"case": str(cells[name_place])} | said
            found.append(Case(f"{name}-{label}", f"{path}: line {line}", settings, said, seeming, mentions))
        if not any(case.settings for case in found):
            raise Refused(
                f"line {sheet.header.line}: no case sets anything, so all would be alike; give each setting "
                f'a column of its own, with values under a heading such as {quoted(keys.example)} or "stop"'
            )
        over, words = stated_units.over(sheet), stated_units.mentioned(whole, columns)
        for place, (key, unit) in columns.items():
            values = [_cell(cells[place], key, unit, mark) for _, cells in sheet.rows if cells[place]]
            if any(map(_is_plain, values)):
                with at(f"column {quoted(sheet.header.cells[place])}"):
                    require_all_or_no_units(values)
                    _allow_plain(whole, key, columns, entry.units)
                if entry.units == "inputs" and not unit:
                    text = stated_units.unread(over, place)
                    stated_units.refuse_inputs(sheet.header.cells[place], _spelled(key), text)
                    if words and key.kind in ("parameter", "constant", "event") and not _is_time(key):
                        mentions[_spelled(key)] = words
    return found


def _with_units(
    sheet: spreadsheet.Sheet, name_place: int | None, columns: _Settings, keys: Keys, units: Units
) -> _Settings:
    """With those of the scenario and of rows of units. Such a row under the header leaves the sheet."""
    rows = [stated_units.in_row(row.cells, range(len(sheet.header.cells))) for row in sheet.above]
    if len(sheet.rows) > 1 and _is_units(sheet.rows[0], sheet.rows[1], name_place, columns):
        rows.append(dict(enumerate(map(measures.bare, sheet.rows.pop(0).cells))))
    with at("sweep.units"):
        declared = {keys.get(text): unit for text, unit in by_name(units).items()}
        if strange := declared.keys() - {key for key, _ in columns.values()}:
            raise Refused(f"no column sets {quoted(_spelled(min(strange)))}")
    rows = list(filter(None, rows))
    return {
        p: (
            key,
            stated_units.one(sheet.header.cells[p], unit, *(row.get(p) for row in rows), declared.get(key)),
        )
        for p, (key, unit) in columns.items()
    }


def _is_plain(value: Value) -> bool:
    """Whether a cell's value is a number with no unit. A dash may mean that none is given."""
    return type(value) in (int, float) or (isinstance(value, str) and value.endswith(" -"))


def _allow_plain(sheet: spreadsheet.Sheet, key: Key, columns: _Settings, units: Units) -> None:
    """Refuses plain numbers where that needs no model. The resolver judges parameters and constants."""
    if key.kind == "resolution" and units != "inputs":
        raise Refused('a resolution is in its input\'s unit; if these are, add units = "inputs" to [sweep]')
    if key.kind == "event" and not _is_time(key) and units != "inputs":
        raise Refused(
            f"states no unit; add {unit_words.line_to_add(_spelled(key), 'UNIT')} to [sweep], or "
            'units = "inputs" if these are in the input\'s'
        )
    if _is_time(key) and (named := time_columns.other_unit_named(sheet, columns)):
        line = unit_words.line_to_add(_spelled(key), "s")
        raise Refused(f"{named} may be its unit; state that, as with {line} in [sweep]")


def _is_units(
    row: spreadsheet.Row, following: spreadsheet.Row, name_place: int | None, places: Collection[int]
) -> bool:
    """Whether a row states units. `A` or `K` could be a value, but a case has a name.

    Where cases have none, each unit must stand over a number, and one must be nothing but a unit.
    """
    cells = [row.cells[place] for place in places if row.cells[place]]
    if name_place is None:
        nameless = all(numerals.starts_number(following.cells[p]) for p in places if row.cells[p])
        nameless = nameless and bool(unit_words.among(cells))
    else:
        nameless = not measures.bare(row.cells[name_place]).strip("-")
    has_value = spreadsheet.holds_number(row._replace(cells=cells))
    return nameless and not has_value and any(map(measures.usual, cells))


def _columns(sheet: spreadsheet.Sheet, keys: Keys, declared: Collection[str], path: Path) -> _Columns:
    label_places: dict[int, str] = {}
    seeming: list[str] = []
    declared = {heading.casefold() for heading in (*declared, *labels.REMARKS)}
    name_place = None
    columns: _Settings = {}
    seen: set[Key] = set()
    unheaded = max(len(row.cells) for row in sheet.rows) - len(sheet.header.cells)
    for place, heading in enumerate([*sheet.header.cells, *[""] * unheaded]):
        if clear(heading).lower() in NAME_HEADINGS and name_place is None:
            name_place = place
        elif not heading:
            filled = [cell for row in sheet.rows for cell in row.cells[place : place + 1] if cell]
            if filled and (place or not labels.are_row_names(filled)):
                raise Refused(f"column {place + 1} has values but no heading")
        elif heading.casefold() in declared:
            label_places[place] = str(heading)
        else:
            text, unit = case_sheet.split(heading)
            cells = [row.cells[place] for row in sheet.rows]
            case_sheet.refuse_unsplit(heading, cells, keys.find)
            if not keys.find(text) and (meant := keys.meant(text, cells, path)):
                raise Refused(
                    f"cannot set {quoted(text)}; did you mean {quoted(meant)}?{labels.advice(heading)}"
                )
            if not keys.find(text) and labels.seems_label(text, cells):
                label_places[place] = str(heading)
                seeming.append(text)
                continue
            try:
                key = keys.get(text)
            except Refused as error:
                raise Refused(
                    f"{error}{'' if str(error).endswith('?') else '.'}{labels.advice(heading)}"
                ) from None
            if key in seen:
                raise Refused(f"two columns set {quoted(text)}")
            seen.add(key)
            columns[place] = (key, unit)
    return _Columns(name_place, columns, label_places, (*seeming,))


def _decimal_mark(sheet: spreadsheet.Sheet, places: list[int]) -> Mark:
    """A number before an unknown word, as in `2.0 TDI`, counts only in a column that has one in doubt."""
    rows = [row._replace(cells=list(row.cells)) for row in sheet.rows]
    for place in places:
        found = [(cells, quantity) for _, cells in rows if (quantity := QUANTITY.fullmatch(cells[place]))]
        has_doubt = any(numerals.is_doubtful(quantity[1]) for _, quantity in found)
        for cells, quantity in found:
            if has_doubt or measures.usual(quantity[2]):
                cells[place] = quantity[1]
    return numerals.decimal_mark(sheet._replace(rows=rows), places)


def _cell(text: str, key: Key, unit: str | None, mark: Mark) -> Value:
    if _FORMULAS_ERROR.fullmatch(text):
        raise Refused(f"{_spelled(key)}: {quoted(text)} is a formula's error, and no value")
    if key.kind in _TEXT_KINDS:
        return str(clear(text))
    if isinstance(text, Stored):
        unit = stated_units.one(_spelled(key), unit, text.unit)
    number = numerals.number(text, mark)
    if number is None:
        if (quantity := QUANTITY.fullmatch(text)) and (own := numerals.number(quantity[1], mark)) is not None:
            return f"{own!r} {quantity[2]}"
        return {"true": True, "false": False}.get(text.lower(), text)
    if unit and unit not in ("-", "1"):
        return f"{number!r} {unit}"
    if unit and key.kind in ("parameter", "constant"):
        return f"{number!r} -"  # only the model knows whether it wants a percentage
    return number if isinstance(number, int) and -(1 << 63) <= number < 1 << 64 else float(str(number))
