"""Words that are units of measure, including those that Convoy cannot convert and so has to refuse."""

import itertools
import re

from convoy.scenario.model import measures
from convoy.scenario.model.interface import Variable

PREFIXES = "kMGmuμnh"
PREFIXED = ("W", "V", "A", "N", "Nm", "J", "Wh", "Ah", "Pa", "bar", "Ohm", "Hz", "s")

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
WRITTEN_OUT = {"amp": "A", "ampere": "A", "volt": "V", "watt": "W", "newton": "N", "pascal": "Pa"}
_ALIKE = {word.casefold(): usual for usual, words in _UNCONVERTED.items() for word in words.split()}
_WITH_PREFIX = {prefix + name: name for prefix, name in itertools.product(PREFIXES, PREFIXED)}
_TORQUE = re.compile(r"(?i)([kmc]|da)?N[mc]?m|lbf?(ft|in)|(ft|in)lbf?|k(gf?|p)m|newtonmet(er|re)s?")
PER_MINUTE = re.compile(r"(?<![^\W_])min\^?[-\u2212]1(?!\w)")
"""Another way to write 1/min."""


def quantity(word: str) -> tuple[int, ...] | None:
    """The exponents of what the word measures, if it is a unit."""
    base = measures.usual(word) or measures.usual(_WITH_PREFIX.get(word) or _ALIKE.get(word.casefold(), ""))
    return base.exponents if base else None


def is_torque(unit: str) -> bool:
    """Whether it is a force times a length. By its exponents it would be an energy."""
    return _TORQUE.fullmatch(re.sub(r"[\s.·*_-]", "", measures.bare(unit))) is not None


def same(first: str, second: str) -> bool:
    return (measures.usual(first) or first) == (measures.usual(second) or second)


def named(words: str) -> str | None:
    """The usual name of a unit that is written out, as in `miles per hour` or `degrees Celsius`."""
    if not measures.is_spelling(words):
        return None
    names = (measures.spelled_as(words, Variable("", unit=name)) for name in measures.COMMON)
    return next(filter(None, names), None)
