"""What a workbook's number format says about a cell's number."""

import re
import unicodedata
from functools import lru_cache
from typing import NamedTuple

from convoy.scenario.quantities import unit_words

_TOKEN = re.compile(r'"[^"]*"|\[[^\]]*\]|[\\_*].|(?i:general|e[-+])|.', re.DOTALL)
_TIME_FIELD = re.compile(r"(?i)[dmyhs]|\[(h+|m+|s+)\]")
_CONDITION = re.compile(r"\[[<>=]")
_DIGITS = ("0", "#", "?", "general")
_NUMBER_SECTIONS = 3  # for positive numbers, negative ones and zero; a fourth is for text
_GROUPERS = " '\u2019\u00a0\u202f"

# The built-in formats of East Asian and Thai spreadsheets (ECMA-376, part 1, 18.8.30), as Western ones that
# mean the same. A file has only their numbers. Those that are a date in any language count as dates.
LOCAL = {
    **dict.fromkeys([*range(27, 37), *range(50, 59), *range(71, 82)], "yyyy-mm-dd"),
    32: "h:mm", 33: "h:mm:ss", 67: "0%", 68: "0.00%",
    75: "h:mm", 76: "h:mm:ss", 78: "mm:ss", 79: "[h]:mm:ss", 80: "mm:ss.0",
}  # fmt: skip


class Shown(NamedTuple):
    """How a format shows numbers. It may have a section for each sign, or for each range."""

    units: tuple[str, ...] = ()
    is_percent: bool = False
    is_scaled: bool = False  # a reader sees another number than the stored one
    is_time: bool = False  # in some section, the number is days, and is shown as a date or a duration
    is_duration: bool = False  # it shows hours, minutes or seconds, for all positive numbers
    is_elapsed: bool = False  # it counts on past a day, as `[h]` does


@lru_cache(maxsize=1024)
def shown(form: str) -> Shown:
    sections: list[list[str]] = [[]]
    for token in _TOKEN.findall(form):
        if token == ";":
            sections.append([])
        else:
            sections[-1].append(token)
    each = [_section(tokens) for tokens in sections[:_NUMBER_SECTIONS]]
    return Shown(
        tuple(dict.fromkeys(unit for section in each for unit in section.units)),
        any(section.is_percent for section in each),
        any(section.is_scaled for section in each),
        any(section.is_time for section in each),
        all(section.is_duration for section in (each if _CONDITION.search(form) else each[:1])),
        each[0].is_elapsed,
    )


def beside_text(form: str) -> str:
    """The words that a format shows around a cell's text, for which its `@` stands."""
    tokens = _TOKEN.findall(form)
    last = max((place + 1 for place, token in enumerate(tokens) if token == ";"), default=0)
    return _text([" " if token == "@" else token for token in tokens[last:]]).strip() if "@" in tokens else ""


def _section(tokens: list[str]) -> Shown:
    if fields := {token.lower() for token in tokens if _TIME_FIELD.fullmatch(token)}:
        is_elapsed = any(len(field) > 1 for field in fields)
        return Shown(is_time=True, is_duration=is_elapsed or bool(fields & {"h", "s"}), is_elapsed=is_elapsed)
    digits = [place for place, token in enumerate(tokens) if token.lower() in _DIGITS]
    if not digits:
        return Shown()
    before, among, after = tokens[: digits[0]], tokens[digits[0] : digits[-1]], tokens[digits[-1] + 1 :]
    # A comma divides by a thousand, unless digits stand on both sides of it.
    bare = "".join(token for token in tokens[digits[0] :] if len(token) == 1)
    divides = re.search(r",(?![,0#?])", bare) is not None
    moves_point = _text([token for token in among if token != "/"]).strip(_GROUPERS) != ""
    prefix, suffix = (_text(part).strip(" ()[]+-\u2212\u00a0") for part in (before, after))
    units = [prefix] if len(prefix) > 1 and unit_words.quantity(prefix) is not None else []
    if suffix and unicodedata.category(suffix[0]) != "Sc":  # a currency is no unit of measure
        units.append(suffix)
    return Shown(tuple(units), "%" in tokens, divides or moves_point)


def _text(tokens: list[str]) -> str:
    """What the tokens show as it is."""
    return "".join(map(_literal, tokens))


def _literal(token: str) -> str:
    if token[0] in '"\\':
        return token[1:].removesuffix('"')
    if token.startswith("[$"):
        return token[2:-1].partition("-")[0]
    return token if len(token) == 1 and token not in "0#?.,%" else ""
