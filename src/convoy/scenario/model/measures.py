"""Units of measure: whether two are the same, and how to get from one to the other."""

import math
import re
import unicodedata
from functools import partial

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model.interface import FLOATS, BaseUnit, Variable
from convoy.text import quoted

DIMENSIONS = ("kg", "m", "s", "A", "K", "mol", "cd", "rad")


def _units(factors: dict[str, float], offset: float = 0.0, **powers: int) -> dict[str, BaseUnit]:
    exponents = tuple(powers.get(dimension, 0) for dimension in DIMENSIONS)
    return {name: BaseUnit(exponents, f, offset) for names, f in factors.items() for name in names.split()}


COMMON: dict[str, BaseUnit] = {
    **_units({"1 -": 1.0, "% pct percent": 0.01}),
    **_units({"s sec secs second seconds Sek Sekunden": 1.0, "ns nsec nanoseconds": 1e-9}, s=1),
    **_units({"ms msec msecs millis millisecond milliseconds Millisekunden": 1e-3}, s=1),
    **_units({"us µs μs usec usecs micros microsecond microseconds": 1e-6}, s=1),
    **_units({"min mins minute minutes Minuten": 60.0, "h hr hrs hour hours Stunden": 3600.0}, s=1),
    **_units({"day days": 86400.0, "week weeks": 604800.0}, s=1),
    **_units({"Hz 1/s": 1.0, "kHz": 1e3}, s=-1),
    **_units({"m metres meters": 1.0, "mm": 1e-3, "cm": 1e-2, "km kilometres kilometers": 1e3}, m=1),
    **_units({"inch inches": 0.0254, "ft feet": 0.3048, "mi mile miles": 1609.344}, m=1),
    **_units({"m/s m/sec mps metres/second meters/second": 1.0, "mm/s": 1e-3, "cm/s": 1e-2}, m=1, s=-1),
    **_units({"km/h km/hr kph kmph kilometres/hour kilometers/hour": 1 / 3.6, "m/min": 1 / 60}, m=1, s=-1),
    **_units({"mph mi/h mi/hr miles/hour": 0.44704, "ft/s": 0.3048, "kt kts knots": 1852 / 3600}, m=1, s=-1),
    **_units({"m/s2 m/s^2 m/s²": 1.0}, m=1, s=-2),
    **_units({"rad": 1.0, "deg ° degrees": math.pi / 180}, rad=1),
    **_units(
        {"rad/s": 1.0, "rpm rev/min r/min U/min": math.pi / 30, "deg/s °/s": math.pi / 180}, rad=1, s=-1
    ),
    **_units({"kg": 1.0, "g": 1e-3, "tonnes": 1e3, "lb lbs": 0.45359237}, kg=1),
    **_units({"kg/s": 1.0, "g/s": 1e-3, "kg/h": 1 / 3600}, kg=1, s=-1),
    **_units({"m3/s m³/s": 1.0, "l/s L/s": 1e-3, "l/min L/min": 1e-3 / 60}, m=3, s=-1),
    **_units({"N": 1.0, "kN": 1e3, "lbf": 4.4482216152605}, kg=1, m=1, s=-2),
    **_units({"J N.m Nm N·m": 1.0, "kJ": 1e3, "Wh W.h": 3600.0, "kWh kW.h": 3.6e6}, kg=1, m=2, s=-2),
    **_units({"W watts": 1.0, "kW": 1e3, "MW": 1e6}, kg=1, m=2, s=-3),
    **_units({"W/m2 W/m²": 1.0}, kg=1, s=-3),
    **_units({"Pa": 1.0, "hPa mbar": 100.0, "kPa": 1e3, "bar": 1e5, "MPa": 1e6}, kg=1, m=-1, s=-2),
    **_units({"psi": 6894.757293168362, "atm": 101325.0}, kg=1, m=-1, s=-2),
    **_units({"A amps": 1.0, "mA": 1e-3, "kA": 1e3}, A=1),
    **_units({"A.s As": 1.0, "Ah A.h": 3600.0}, A=1, s=1),
    **_units({"V volts": 1.0, "mV": 1e-3, "kV": 1e3}, kg=1, m=2, s=-3, A=-1),
    **_units({"Ohm Ω": 1.0, "mOhm mΩ": 1e-3}, kg=1, m=2, s=-3, A=-2),
    **_units({"K kelvin": 1.0}, K=1),
    **_units({"degC °C celsius": 1.0}, offset=273.15, K=1),
    **_units({"degF °F fahrenheit": 5 / 9}, offset=459.67 * 5 / 9, K=1),
}
"""What the usual spellings mean, where no model defines them: in CSV headers and beside parameters."""

# Only prefixes that are in use: a logger that writes capitals means no megaampere by MA.
_PREFIXES = {"G": 1e9, "M": 1e6, "k": 1e3, "m": 1e-3, "u": 1e-6, "µ": 1e-6, "μ": 1e-6}
_PREFIXED = {
    "Ah A.h": "mk",
    "Wh W.h": "mMG",
    "W": "mG",
    "J": "mM",
    "Nm N.m": "mk",
    "A V m": "uµμ",
    "Ohm Ω": "k",
}
COMMON |= {
    prefix + name: replace(COMMON[name], factor=COMMON[name].factor * _PREFIXES[prefix])
    for names, prefixes in _PREFIXED.items()
    for name in names.split()
    for prefix in prefixes
}

# In another case, a single letter is another unit (S, H, G), and milli is mega.
_ANY_CASE = {
    name.casefold(): base
    for name, base in COMMON.items()
    if len(name) > 1 and not (name[0] in "mM" and name[1:] in COMMON) and name not in ("ns", "kN", "kt")
}

# Beside an input of the right quantity these are units. Elsewhere C is a coulomb, and F a farad.
_SHORT = {"C": "degC", "F": "degF", "t": "tonnes", "d": "day", "in": "inch", "kn": "kt"}
_SHORT |= dict.fromkeys(("1/min", "Upm"), "rpm")

_RATIO = re.compile(r"(?i)(.{1,40})/\1|p\.?u\.?|fraction|ratio|mach")  # other names for 1


def _squashed(spelling: str) -> str:
    """What is left of a unit in a name that can hold no slash: `km/h`, `km_h` and `km per h` are `kmh`."""
    text = re.sub(r"(?i)\bper\b", "", unicodedata.normalize("NFKC", spelling))
    text = re.sub(r"(?i:^deg(?:rees?)? ?(?=[ckf])|^° ?(?=[ckf]))|^o(?=[CF]$)", "", text)
    return re.sub(r"[\s/.·^_]", "", text)


_SPELLINGS: dict[str, list[tuple[str, str]]] = {}
for _spelling, _name in (*zip(COMMON, COMMON, strict=True), *_SHORT.items()):
    _SPELLINGS.setdefault(_squashed(_spelling).casefold(), []).append((_squashed(_spelling), _name))


def is_spelling(text: str) -> bool:
    """Whether `spelled_as` may know it, for some quantity."""
    return _squashed(text).casefold() in _SPELLINGS


def spelled_as(text: str, target: Variable) -> str | None:
    """The unit of the target's quantity that the text spells, however loosely: for a speed, `ms` is m/s."""
    wanted, squashed = likely(target), _squashed(text)
    for exact, name in _SPELLINGS.get(squashed.casefold(), ()):
        if squashed != exact and {f"m{name[1:]}", f"M{name[1:]}"} <= COMMON.keys() and name[0] in "mM":
            continue  # mw may be mW or MW
        milli_or_mega = name[0] in "mM" and name[1:] in COMMON and name not in ("ms", "mm", "mbar")
        same_quantity = wanted and COMMON[name].exponents == wanted.exponents
        if same_quantity and (squashed[0] == exact[0] or not milli_or_mega):
            return name
    return None


def of_time(text: str) -> str | None:
    """The unit of time that the text spells. `m/s` is none, though it is loosely spelled like `ms`."""
    return None if "/" in text else spelled_as(text, Variable("", unit="s"))


def same(first: str, second: str) -> bool:
    """Whether two names are known to mean one unit."""
    first, second = ("1" if _RATIO.fullmatch(name) else name for name in (first, second))
    return (usual(first) or first) == (usual(second) or second)


def is_measured(variable: Variable) -> bool:
    """Whether a number for it could be in a wrong unit. A fraction could be a percentage, but a count not."""
    if not variable.unit or variable.type in ("Boolean", "Enumeration", "String", "Binary"):
        return False
    return variable.type in FLOATS or not same(variable.unit, "1")


def bare(unit: str) -> str:
    """A unit without the brackets that people and CAD tools put around it."""
    return unit[1:-1].strip() if unit[:1] + unit[-1:] in ("[]", "()") else unit


def usual(unit: str) -> BaseUnit | None:
    """What a unit that nobody defines means, if it is a usual one: `km/h`, `[km/h]` or `KM/H`."""
    return COMMON.get(bare(unit)) or _ANY_CASE.get(bare(unit).casefold())


def is_temperature(variable: Variable) -> bool:
    base = likely(variable)
    return base is not None and base.exponents == COMMON["K"].exponents


def rounding(value: float, variable: Variable) -> float:
    """How far a conversion to its unit may miss the value: -20 degC gives 253.14999999999998 K."""
    return 4 * math.ulp(max(abs(value), COMMON["degC"].offset * is_temperature(variable)))


def conversion(source: Variable, target: Variable) -> tuple[float, float] | None:
    """The factor and offset from the source's unit to the target's; None if the value passes unchanged.

    A source with neither a name nor a base unit is a typed value, which is a difference if its target is.
    """
    if not source.unit or not target.unit:
        return None
    both_say = (source.name and target.name) or (source.base_unit and target.base_unit)
    if both_say and source.relative != target.relative:
        raise Refused("one is a difference (relativeQuantity) and the other is not")
    shown = (each for each in target.display_units if each.name == source.unit != target.unit)
    if source.base_unit or not (own := next(shown, None)):
        return _by_base_units(source, target)
    if own.inverse:
        raise Refused(f"{quoted(source.unit)} is the inverse of {quoted(target.unit)}")
    stated = 1 / own.factor, 0.0 if target.relative else 0.0 - own.offset / own.factor
    try:
        change = _by_base_units(source, target)
    except Refused:  # so only the model defines it
        return None if stated == (1.0, 0.0) else stated
    if not all(map(_is_near, change or (1.0, 0.0), stated)):
        raise Refused(_contradiction(source.unit, "DisplayUnit"))
    # Where the model means the usual unit, our constants have more digits.
    is_usual = all(map(partial(math.isclose, rel_tol=1e-4), change or (1.0, 0.0), stated))
    return change if is_usual else stated


def _by_base_units(source: Variable, target: Variable) -> tuple[float, float] | None:
    if source.unit == target.unit and not (source.base_unit and target.base_unit):
        return None
    try:
        given, wanted = defined(source), defined(target)
    except Refused:
        if _is_named_alike(source, target):
            return None
        raise
    if given.exponents != wanted.exponents:
        raise Refused(f"{quoted(source.unit)} and {quoted(target.unit)} measure different quantities")
    # Exporters print the same constant with different numbers of digits.
    same_scale = math.isclose(given.factor, wanted.factor, rel_tol=1e-12)
    same_zero = target.relative or math.isclose(given.offset, wanted.offset, rel_tol=1e-12)
    if same_scale and same_zero:
        return None
    return given.factor / wanted.factor, 0.0 if same_zero else (given.offset - wanted.offset) / wanted.factor


def _is_named_alike(source: Variable, target: Variable) -> bool:
    """An offset that the name lacks was put there on purpose, as for a gauge pressure in "bar"."""
    named = usual(source.unit or "")
    if source.unit != target.unit and not (named and named == usual(target.unit or "")):
        return False
    offsets = {each.base_unit.offset if each.base_unit else 0.0 for each in (source, target)}
    return len(offsets) == 1 or bool(named and named.offset)


def defined(variable: Variable) -> BaseUnit:
    """What its unit means. Refused if nothing says so, or if its name and its BaseUnit disagree.

    Some exporters know no offsets and no radian, and some leave BaseUnit empty for a name they do not know.
    """
    unit = variable.unit or ""
    base, named = variable.base_unit, usual(unit)
    if base == COMMON["1"] and not named and not _RATIO.fullmatch(bare(unit)):
        base = None
    if (base := base or named) is None or base.factor == 0 or not math.isfinite(base.factor + base.offset):
        raise Refused(f"nothing defines the unit {quoted(variable.unit)}")
    if not named and base.exponents == COMMON["Hz"].exponents and _counts_radians(unit, base.factor):
        named = replace(COMMON["rad/s"], factor=base.factor)
    if named is None or (base.exponents[:-1] != named.exponents[:-1] and base != COMMON["1"]):
        return base  # its name means another quantity here, as "g" may an acceleration
    radians = base.exponents[-1] - named.exponents[-1]
    if base.exponents[:-1] == named.exponents[:-1] and (
        variable.relative or _is_near(base.offset, named.offset)
    ):
        if abs(radians) <= 1 and _is_near(base.factor, named.factor * math.tau**radians):
            return base  # a turn counts as 1 or as 2 pi
        if _is_near(base.factor, named.factor) and "hz" not in unit.casefold():
            return base if base.exponents[-1] else replace(base, exponents=named.exponents)
    raise Refused(_contradiction(unit, "BaseUnit"))


def _counts_radians(unit: str, factor: float) -> bool:
    """Whether a rate is named after an angle, or is 2 pi times a power of ten per second, minute or hour."""
    powers = (math.log10(abs(factor)) - math.log10(math.tau / seconds) for seconds in (1, 60, 3600))
    has_turn = any(_is_near(10 ** math.remainder(power, 1), 1) for power in powers)
    return has_turn or re.match(r"(?i)[mk]?(rad|deg|°)", bare(unit)) is not None


def likely(variable: Variable) -> BaseUnit | None:
    """Like `defined`, but in doubt it goes by the name. It tells the quantity, and must convert nothing."""
    try:
        return defined(variable)
    except Refused:
        return usual(variable.unit or "")


def _is_near(stated: float, known: float) -> bool:
    """Within what rounding a constant to a few digits explains."""
    return math.isclose(stated, known, rel_tol=2e-3)


def _contradiction(unit: str, element: str) -> str:
    return f"the model's {element} for {quoted(unit)} contradicts what that name usually means"
