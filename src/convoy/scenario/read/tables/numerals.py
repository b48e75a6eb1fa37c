"""Reading a sheet's numbers, whose decimal mark may be a point or a comma."""

import itertools
import math
import re
from collections.abc import Iterable, Iterator, Sequence

from convoy.errors import Refused
from convoy.scenario.read.sheets.spreadsheet import Sheet
from convoy.scenario.read.sheets.workbook import Stored, are_plain, clear
from convoy.scenario.read.tables.entry import Mark
from convoy.text import quoted

MARKS: tuple[Mark, ...] = (".", ",")
TRUTH = {"true": 1.0, "false": 0.0}

_SPACERS = " '\u2019\u00a0\u202f"
_GROUPERS = {".": "," + _SPACERS, ",": "." + _SPACERS}
_NUMBER = {
    mark: re.compile(
        r"[+\-\u2212]?"
        rf"(?:(?:\d{{1,400}}|[1-9]\d{{0,2}}(?:[{groupers}]\d{{3}}){{1,9}})(?:[{mark}]\d*)?|[{mark}]\d+)"
        r"(?:[eE][+-]?\d+)?",
        re.ASCII,
    )
    for mark, groupers in _GROUPERS.items()
}
_START = re.compile(r"[-+\u2212]?[.,]?\d")
_TO_PLAIN = {mark: str.maketrans(mark + "\u2212", ".-", groupers) for mark, groupers in _GROUPERS.items()}


def number(text: str, mark: Mark) -> int | float | None:
    """The number that the text spells, if any. Whole numbers stay exact."""
    if isinstance(text, Stored):
        return text.number
    if not _NUMBER[mark].fullmatch(clear(text)):
        return None
    plain = text.translate(_TO_PLAIN[mark])
    return int(plain) if plain.lstrip("+-").isdigit() else float(plain)


def floats(cells: Sequence[str], mark: Mark) -> Iterator[float]:
    """`number` for a whole column, in a few passes. NaN stands for a cell to ask `number` about."""
    texts = list(filter(_NUMBER[mark].fullmatch, set(cells))) if are_plain(cells) else []
    plain = "\n".join(texts).translate(_TO_PLAIN[mark]).split()
    known = dict(zip(texts, map(float, plain), strict=True))
    for text in [text for text, value in known.items() if not value and text[0] != "0"]:
        del known[text]  # "-0" is a whole number, so it has no sign, but "-0.0" has one
    return map(known.get, cells, itertools.repeat(math.nan))


def starts_number(text: str) -> bool:
    return _START.match(text) is not None


def all_start_numbers(cells: Iterable[str]) -> bool:
    return all(map(_START.match, cells))


def is_doubtful(text: str) -> bool:
    """Whether it is one number with a decimal point, and another with a decimal comma."""
    return len({number(text, "."), number(text, ",")} - {None}) > 1


def _refuse_lists(sheet: Sheet, column: int) -> None:
    """FMPy writes an array into a comma-separated file as `100 200`. An array is as long in every row."""
    filled = [(line, cells[column]) for line, cells in sheet.rows if cells[column]]
    spaced = [(line, text) for line, text in filled if " " in text and _NUMBER["."].fullmatch(text)]
    if spaced and (sheet.separator == "," or len({text.count(" ") for _, text in filled}) == 1):
        line, text = spaced[0]
        raise Refused(
            f"line {line}: {quoted(text)} may be one number or an array; give each element a column, or if "
            'it is one number, add decimal = "." or decimal = "," where the scenario names this file'
        )


def decimal_mark(sheet: Sheet, columns: Sequence[int]) -> Mark:
    """The mark that the numbers in these columns prove. Where they leave a doubt that matters, Refused."""
    texts = list(itertools.chain.from_iterable(map(sheet.column, columns)))
    joined, is_plain = "".join(texts), are_plain(texts)
    for column in columns if " " in joined else ():
        _refuse_lists(sheet, column)
    occurring = {mark for mark in MARKS if mark in joined}
    proofs: dict[Mark, str] = {}
    doubt = None
    for line, cells in sheet.rows:
        if is_plain and occurring <= proofs.keys():
            break  # no later cell can prove anything else
        for column in columns:
            text = clear(cells[column])
            if isinstance(text, Stored):
                continue
            if ("," not in text or "," in proofs) and ("." not in text or "." in proofs):
                continue
            as_point, as_comma = _NUMBER["."].fullmatch(text), _NUMBER[","].fullmatch(text)
            if as_point and as_comma:
                # Whoever separates with commas and writes 1.234 means a point.
                if not doubt and not (sheet.separator == "," and "." in text):
                    doubt = f"line {line}: {quoted(text)}"
            elif as_point or as_comma:
                mark: Mark = "." if as_point else ","
                if mark not in proofs:
                    proofs[mark] = f"{quoted(text)} in line {line}"
    if len(proofs) == 2:
        raise Refused(f"has both decimal points ({proofs['.']}) and decimal commas ({proofs[',']}); use one")
    if doubt and not proofs:
        raise Refused(
            f"{doubt} may have decimals or thousands, and no other number tells which; "
            'add decimal = "." or decimal = "," where the scenario names this file'
        )
    return next(iter(proofs), ".")
