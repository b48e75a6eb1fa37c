"""Words that are units of measure, including those that Convoy cannot convert and so has to refuse."""

import itertools
import re
from collections.abc import Iterable

from convoy.scenario.model import measures
from convoy.text import quoted

_PREFIXES = "kMGmuμnh"
_PREFIXED = ("W", "V", "A", "N", "Nm", "J", "Wh", "Ah", "Pa", "bar", "Ohm", "Hz", "s")

_UNCONVERTED = {  # by a usual unit of the same quantity
    "W": "hp bhp whp horsepower PS kilowatt kilowatts megawatt megawatts watt kVA Btu/h kcal/h",
    "J": "lbft lbf.ft lb.ft lb-ft ftlb ft.lb ft-lb ftlbf lbfft inlb kgm kgfm kpm daNm Ncm Nmm Btu kcal",
    "N": "kgf daN newton newtons",
    "Pa": "inHg mmHg mmH2O inH2O torr psig psia barg bara pascal",
    "m/s": "fps fpm ft/min km/s km/min in/s mach knot",
    "m": "yd yards nmi um",
    "kg": "oz mg pounds grams kilograms tons",
    "m3/s": "gpm cfm lpm l/h m3/h gal/min ml/min",
    "rad/s": "rps krpm rev/s 1/min upm",
    "K": "degR °R rankine centigrade",
    "V": "volt millivolts",
    "A": "amp ampere amperes milliamps",
    "1": "‰ ppm permille",
}
_ALIKE = {word.casefold(): usual for usual, words in _UNCONVERTED.items() for word in words.split()}
_WITH_PREFIX = {prefix + name: name for prefix, name in itertools.product(_PREFIXES, _PREFIXED)}
_IN_PROSE = re.compile(r"(\d ?)?([%℃℉]|(?:°|[^\W\d_])[^\W_]*(?:/[^\W_]+)?)")
_PLACED = re.compile(r"[\[(]([^][()]{1,12})[])]|\bin ([^,;()]{1,12}?)(?=[,;)]|\.?$)")
_ALSO_A_WORD = re.compile(r"(?i)[a-z]|in|us|as|min|ps")
_TORQUE = re.compile(r"(?i)([kmc]|da)?N[mc]?m|lbf?(ft|in)|(ft|in)lbf?|k(gf?|p)m|newtonmet(er|re)s?")


def quantity(word: str) -> tuple[int, ...] | None:
    """The exponents of what the word measures, if it is a unit."""
    base = measures.usual(word) or measures.usual(_WITH_PREFIX.get(word) or _ALIKE.get(word.casefold(), ""))
    return base.exponents if base else None


def is_unit(text: str) -> bool:
    """However loosely it is spelled. A dash or a 1 may be anything."""
    word = measures.bare(text)
    return word not in ("-", "1") and (measures.is_spelling(word) or quantity(word) is not None)


def among(texts: Iterable[str]) -> tuple[str, ...]:
    """The words of these texts that can hardly be anything but units, by their spelling or their place."""
    words = []
    for text in texts:
        free = (word for number, word in _IN_PROSE.findall(text) if not number)
        words += [word for word in free if not _ALSO_A_WORD.fullmatch(word)]
        for phrase in map("".join, _PLACED.findall(text)):
            words += [phrase.strip(), phrase.replace(" ", "")]
    return tuple(filter(is_unit, dict.fromkeys(words)))


def line_to_add(column: str, unit: str) -> str:
    """A dotted key, since TOML lets a table have any number of those, but only one `units = {...}`."""
    key = column if re.fullmatch(r"[\w-]+", column, re.ASCII) else quoted(column)
    return f"units.{key} = {quoted(unit)}"


def is_torque(unit: str) -> bool:
    """Whether it is a force times a length. By its exponents it would be an energy."""
    return _TORQUE.fullmatch(re.sub(r"[\s.·*_-]", "", measures.bare(unit))) is not None
