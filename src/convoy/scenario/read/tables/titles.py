"""What the titles and comments of a sheet say about its columns' units.

A row of units, one over each column, is used. A unit in running text may be about anything, so it is only a
`Mention`: it is never used, and the sheet is refused where it may disagree with how a column is read.
"""

import itertools
import re
import unicodedata
from collections.abc import Collection, Iterable, Iterator

from convoy.errors import Refused
from convoy.scenario.model import measures
from convoy.scenario.model.definition import Mention
from convoy.scenario.model.interface import Variable
from convoy.scenario.read.tables import foreign_units
from convoy.scenario.read.tables.spreadsheet import Row, one_unit, split_unit
from convoy.scenario.read.tables.workbook import Note
from convoy.scenario.resolve import headings, unit_words
from convoy.text import quoted

_LABEL = re.compile(r"(?i)^[# ]*(?:(?:units?|einheit(?:en)?) ?[:=] ?)?")
_TOKEN = re.compile(
    r"\[[^\[\]]{1,40}\]|mm?:ss|1/[a-z]+|\d+(?:[./]\d+)?|(?:°|[^\W\d])[\w°]*(?:[/.·^][\w°]+)*|\S"
)
_SPACED_RATIO = re.compile(r"\b([a-zA-Z]{1,3})(?: / ([a-z]{1,3})|[ .·]([a-z]{1,3})\^?[-\u2212]1)\b")
_UNIT_WORDS = 4  # as in "metres per second squared"
_BEFORE_A_UNIT = {"in", "unit", "units", "einheit", "(", ":", "=", ",", "/"}
_BETWEEN = _BEFORE_A_UNIT | {"is", "are", "given", "measured", "values", "column", "-", '"', "'"}
_JOINERS = ("and", ",", "&", "+", "/")
_ALSO_WORDS = re.compile(
    r"(?i).|as|us|in|ps|mins?|secs?|(second|minute|hour|day|week|mile|degree|amp|knot|ton)s?|bar|feet|inch"
    r"|atm|watt|volt|newton|pascal|ampere|kelvin"
)
_WORD = re.compile(r"(?:°|1/|[^\W\d])\S{1,20}")
_SCALE = re.compile(r"0\.0*1|(1/)?10+")
_FIGURE = re.compile(r"[-+\d.,:/]*\d[.,\d]*")
_DATE = re.compile(  # a year alone is one too, except as the value of a key such as "Mass [kg]"
    r"(?<![\w.])(\d{1,4}([-./])\d{1,2}\2\d{1,4}"
    r"|(?<![)\]] , )(\d\d?[-./])?20[0-4]\d(\d{4}|-\d\d)?(?= ?([,;)]|$)))"
)
_SPAN = re.compile(  # a key whose value is a length of time
    r"(?i)\w*(dauer|intervall?)|duration|length|period|sampl\w+|step|timestep|dt|delay|offset|resolution"
    r"|soak|abtastzeit|zykluszeit|raster"
)
_REWORDINGS = [
    (re.compile(r"\b([A-Z]{2,})-\d+ (?=[a-z])"), r"\1 "),  # the 75 of "FTP-75 mph" is no figure
    (re.compile(r"(?<![\w.])0 ?(?:[-\u2013]|\.\.+) ?100 ?%"), "in %"),
]
_DEGREES = {"C": "°C", "F": "°F", "oC": "°C", "oF": "°F"}
_NEAR_LINES = 4  # of the header
_PER_COLUMN = 20  # different units; a real title has a few


def rows_of_units(
    rows: Iterable[Row], nearest: list[Row], header: Row, places: Collection[int]
) -> tuple[list[dict[int, str]], list[Row]]:
    """The units in each row of units, by column, and the other rows. `nearest` lie next to the header."""
    found: list[dict[int, str]] = []
    prose = []
    for row in rows:
        only_units = _has_only_units(row, header)
        units = _units_beside(row, header, places) if only_units or row in nearest else {}
        if units and units not in found[-1:]:
            found.append(units)
        if not only_units:
            rest = ["" if place in units else cell for place, cell in enumerate(row.cells)]
            prose.append(row._replace(cells=rest))
    return found, prose


def _units_beside(row: Row, header: Row, places: Collection[int]) -> dict[int, str]:
    texts = [_LABEL.sub("", cell) for cell in row.cells]
    if len(list(filter(None, row.cells))) == 1 and (texts[0] == "US" or not measures.usual(texts[0] or "s")):
        return {}
    cells = {p: texts[p] for p in places if p < len(texts)}
    if any(_FIGURE.fullmatch(cell) and cell != "1" for cell in cells.values()):
        return {}  # such as "min,0"
    # A row of longer headings gives units. A key and its value, as in "Duration [min],30", do not.
    # Keys take turns with their values, so no two of them are neighbours.
    has_neighbours = any(map(all, itertools.pairwise(map(_label_unit, texts))))
    is_indented = not texts[0] and all(map(_label_unit, filter(None, texts)))
    are_headings = (has_neighbours or is_indented) and not any(map(_FIGURE.fullmatch, texts))
    labelled, names = {}, _names(header)
    for place, cell in cells.items():
        name = split_unit(cell)[0].casefold()
        if unit := _label_unit(cell):
            is_heading = are_headings and name not in names and not _is_span(unit, name.split())
            if name == names[place] or is_heading:
                labelled[place] = unit
    # Beside other words, one such as the PS of "Engine,PS" is only a mention.
    sure = [cell for cell in cells.values() if measures.usual(cell) or cell != measures.bare(cell)]
    if _has_only_units(row, header) or (any(map(_can_only_be_a_unit, sure)) and not _is_record(row)):
        alone = {p: measures.bare(cell) for p, cell in cells.items() if not re.match(r"(?i)units?\b|$", cell)}
        return alone | labelled
    return labelled


def _is_span(unit: str, key: Iterable[str]) -> bool:
    return _is_time(unit) and any(map(_SPAN.fullmatch, key))


def _is_time(unit: str) -> bool:
    return ":s" in unit or unit_words.quantity(unit.rpartition(" ")[2]) == unit_words.quantity("s")


def _names(header: Row) -> list[str]:
    return [split_unit(cell)[0].casefold() for cell in header.cells]


def _label_unit(cell: str) -> str | None:
    unit = split_unit(cell)[1]
    return unit if unit and measures.usual(unit) else None


def _is_record(row: Row) -> bool:
    """Whether a row is a key, a number and its unit, as data loggers write them."""
    cells = list(filter(None, row.cells))
    is_key = (
        len(cells) >= 3 and unit_words.quantity(cells[0]) is None and not _LABEL.fullmatch(f"{cells[0]}:")
    )
    return (
        is_key
        and bool(_FIGURE.fullmatch(cells[1]))
        and unit_words.quantity(measures.bare(cells[2])) is not None
    )


def _can_only_be_a_unit(cell: str) -> bool:
    """Most single letters may just number the columns."""
    is_unit = unit_words.quantity(cell) is not None
    return cell != measures.bare(cell) or cell in ("s", "h") or (is_unit and len(cell) > 1)


def _has_only_units(row: Row, header: Row) -> bool:
    """Such a row counts at any distance from the header."""
    cells = [_LABEL.sub("", cell) for cell in row.cells]
    filled = [cell for cell in cells if cell and cell.lower() not in ("unit", "units")]
    return (
        (len(filled) > 1 or not cells[0])
        and not any(cells[len(header.cells) :])
        and all(cell != measures.bare(cell) or unit_words.quantity(cell) is not None for cell in filled)
        and any(map(_can_only_be_a_unit, filled))
    )


def mentions(
    rows: Iterable[Row],
    header: Row,
    places: Collection[int],
    wary: Collection[int] = (),
    whole_rows: Iterable[Row] = (),
    notes: Iterable[Note] = (),
) -> dict[int, tuple[Mention, ...]]:
    """For each of those columns, the units in the rows' text that are not said to be another column's.

    The unit of a figure, as in "Top speed [mph]: 60", counts only for the `wary` ones and one of that name.
    A unit of time counts for all, unless its key is known to be a span, as in "Duration [min]: 30".
    In `whole_rows`, which include those of units, a unit is mentioned for the empty cells to its right.
    A cell's note counts as a title above the header, and else for its own column and those that it names.
    """
    by_word: dict[str, set[int]] = {}
    for place, heading in enumerate(header.cells):
        for word in re.findall(r"[^\W_]+", split_unit(heading)[0].casefold()):
            by_word.setdefault(word, set()).add(place)
    found: dict[int, dict[tuple[str, bool], Mention]] = {place: {} for place in places}
    seen, names = set(), _names(header)

    def add(place: int, mention: Mention) -> None:
        found[place].setdefault((mention.unit, mention.by_name), mention)
        if len(found[place]) > _PER_COLUMN:
            raise Refused(f"{mention.place}: titles and comments name over {_PER_COLUMN} units")

    for row in whole_rows:
        for place, unit in itertools.chain(_spread(row, names), _spans_as_headings(row, found)):
            if place in found:
                add(place, Mention(unit, row.line))
        for place in wary if abs(row.line - header.line) <= _NEAR_LINES else ():
            word = _LABEL.sub("", "".join(row.cells[place : place + 1])).removeprefix("in ")
            if _WORD.fullmatch(word) and unit_words.quantity(word) is None:  # a model may know it as a unit
                add(place, Mention(word, row.line))
    texts: list[tuple[Row, int | None]] = [(row, None) for row in rows]
    texts += [(Row(line, [text]), place if line >= header.line else None) for line, place, text in notes]
    for row, own in texts:
        cells = list(filter(None, row.cells))
        if _is_record(row) and cells[0].casefold() not in names:
            may_be_units = cells[1] == "1" and row.cells.index(cells[2]) in found  # as 1 is a unit too
            cells[:3] = cells[:3] if may_be_units else [" ".join(cells[:3])]
        for said in _units_in(" , ".join(cells)):
            if (said, own) in seen:
                continue
            seen.add((said, own))
            unit, subject, has_figure, is_span = said
            is_figures_own = has_figure and (is_span or not _is_time(unit))
            owners = by_word.get(subject) or by_word.get(subject.removesuffix("s")) or set()
            # "Speed in mph" may be about `v` as well as `speed`, but "wind in mph" is not.
            is_named = subject in names and not headings.is_shared_quantity(subject)
            is_theirs = owners and (is_named or headings.is_qualifier(subject))
            is_known = unit_words.quantity(unit.rpartition(" ")[2]) is not None
            for place in found.keys() & owners if is_theirs or not is_known else found:
                is_near = own in (None, place) or place in owners or subject == "all"
                if is_near and (not is_figures_own or place in wary or place in owners):
                    add(place, Mention(unit, row.line, owners == {place} and not has_figure))
    return {place: tuple(each.values()) for place, each in found.items()}


def _spans_as_headings(row: Row, places: Iterable[int]) -> Iterator[tuple[int, str]]:
    """A key has one value, right beside it. So "Sample time [ms],1,2" may be a row of headings."""
    for place in places:
        if spans := [
            unit for unit, *_, is_span in _units_in("".join(row.cells[place : place + 1])) if is_span
        ]:
            after = row.cells[place + 1 :]
            figures = list(itertools.takewhile(_FIGURE.fullmatch, filter(None, after)))
            if figures and figures != after[:1]:
                yield place, spans[0]


def _spread(row: Row, names: list[str]) -> Iterator[tuple[int, str]]:
    """The empty cells that follow a unit, which is all that a CSV file keeps of a merged cell."""
    is_title = not any(row.cells[1:]) and _label_unit(row.cells[0])
    if is_title or any(_FIGURE.fullmatch(cell) and cell != "1" for cell in row.cells):
        return
    unit = None
    for place, cell in zip(range(len(names)), itertools.chain(row.cells, itertools.repeat("")), strict=False):
        if not cell:
            if unit:
                yield place, unit
        elif _can_only_be_a_unit(text := _LABEL.sub("", cell)) or (place and measures.usual(text)):
            unit = measures.bare(text) if text not in ("-", "1", "[-]", "[1]") else None
        else:
            unit = _label_unit(text) if split_unit(text)[0].casefold() not in names else None


def require_as_named(heading: str, unit: str, is_time: bool) -> None:
    """Refuses a unit from a row of units or from the cells, if the column's name holds another."""
    stated = Variable("", unit=unit)
    try:
        named = headings.unit(heading, stated)
    except Refused:  # a word that may be a unit gives way to a stated one
        return
    spelled = [word for word in re.findall(r"[^\W_]+", heading) if measures.spelled_as(word, stated) == named]
    is_word = not is_time and spelled and all(map(_ALSO_WORDS.fullmatch, spelled))  # as in p_atm
    if named and not is_word:
        one_unit(heading, named, unit)


def require_agreement(heading: str, unit: str, said: Iterable[Mention]) -> None:
    """Refuses a column that has a unit, if a title gives it another by name."""
    for mention in said:
        comparable = unit_words.quantity(mention.unit) == unit_words.quantity(unit) is not None
        if mention.by_name and comparable and not unit_words.same(unit, mention.unit):
            both = f"{quoted(unit)} and, in {mention.place}, {quoted(mention.unit)}"
            raise Refused(f"column {quoted(heading)} is said to be in both {both}; keep one")


def names_a_unit(text: str) -> bool:
    return any(_units_in(text))


def _units_in(text: str) -> Iterator[tuple[str, str, bool, bool]]:
    """Each unit that follows no number, and the one word that it is said of.

    With them come whether a figure follows, and whether the words before the unit name a span of time.
    """
    tokens = ["", "", "", *_tokens(_DATE.sub("date", text)), "", "", "", ""]
    place, last_end = 3, 0
    while tokens[place]:
        start, (unit, place) = place, _unit_at(tokens, place)
        if not unit:
            continue
        if _is_number(tokens[start - 1]):
            if not (_SCALE.fullmatch(tokens[start - 1]) and tokens[start - 2] in ("in", "(")):
                continue  # as in "at 20 °C"
            start -= 1
            unit = f"{tokens[start]} {unit}"
        while start > last_end and tokens[start - 1].casefold() in _BETWEEN:
            start -= 1
        earlier = tokens[start - 2].casefold()
        if earlier in _JOINERS:  # "speed and wind in mph" is about both
            is_alone = start - 3 <= last_end
        else:
            is_alone = not earlier.isalpha() or earlier in ("all", "the")
        subject = re.split(r"[._]", tokens[start - 1].casefold())[-1] if is_alone else ""
        after = [token for token in tokens[place : place + 4] if token not in (":", "=", ",", ")")]
        has_figure = bool(after) and _is_number(after[0]) and not "".join(after[1:2]).isalpha()
        key = [word for token in tokens[start - 2 : start] for word in token.split("_")]
        yield unit, subject, has_figure, _is_span(unit, key)
        last_end = place


def _tokens(text: str) -> Iterator[str]:
    """Words, numbers and signs. A unit is one token however it is spelt, and apart from a name before it."""
    text = unit_words.PER_MINUTE.sub("1/min", unicodedata.normalize("NFKC", text))
    text = _SPACED_RATIO.sub(_joined, foreign_units.with_symbols(text)).replace("deg. ", "deg ")
    for pattern, plainly in _REWORDINGS:
        text = pattern.sub(plainly, text)
    for token in _TOKEN.findall(text):
        name, *rest = re.split(r"([_/])", token, maxsplit=1)
        if token[0] == "[" or unit_words.quantity(token) is not None:
            yield token
        elif len(token) > 2 and (usual := unit_words.named(token)):  # such as kmh
            yield usual
        elif rest and name and unit_words.quantity(name) is None and (usual := _ending(rest[1])):
            is_announced = rest[0] == "/" or name.casefold() == "time"  # not so the min of v_min
            yield from (name, "/" if is_announced else "-", usual)
        else:
            yield token


def _joined(found: re.Match[str]) -> str:
    ratio = f"{found[1]}/{found[2] or found[3]}"
    return ratio if unit_words.quantity(ratio) is not None else found[0]


def _ending(text: str) -> str | None:
    if unit_words.quantity(text) is not None:
        return text
    return unit_words.named(text) if len(text) > 2 else None


def _unit_at(tokens: list[str], place: int) -> tuple[str | None, int]:
    """The unit that starts here, if any, and the place after it."""
    token = tokens[place]
    if token[0] == "[" and len(token) > 1:
        return None if _is_number(token[1:-1]) or token == "[-]" else token[1:-1].strip(), place + 1
    for end in range(place + _UNIT_WORDS, place + 1, -1):
        words = tokens[place:end]
        is_long = "per" in words[1:-1] or token.casefold() in ("deg", "degree", "degrees", "°")
        if is_long and words[-1].isalpha() and (name := unit_words.named(" ".join(words))):
            return "m/s" if name == "ms" and "per" in words else name, end
    is_announced = tokens[place - 1].casefold() in _BEFORE_A_UNIT or _is_number(tokens[place - 1])
    if len(token) == 1 and (not tokens[place - 1] or tokens[place - 1].casefold().startswith("temp")):
        is_announced = True
    if token in _DEGREES:
        is_copyright = tokens[place + 1] == ")" and not tokens[place - 2] and tokens[place + 2].isalnum()
        is_copyright |= [word.casefold() for word in tokens[place - 2 : place]] == ["copyright", "("]
        is_unit = len(token) > 1 or (is_announced and not is_copyright)
        return _DEGREES[token] if is_unit else None, place + 1
    if unit_words.quantity(token) is None or token in ("1", "-", "US"):
        is_unit = ":s" in token or (tokens[place - 1] == "in" and "/" in token)
        return token if is_unit else None, place + 1
    is_word = _ALSO_WORDS.fullmatch(token) and token != "%"
    if is_word and (not is_announced or (tokens[place - 1] != "in" and tokens[place + 1].isalnum())):
        return None, place + 1
    return token, place + 1


def _is_number(token: str) -> bool:
    return re.fullmatch(r"\d+([./]\d+)?", token) is not None
