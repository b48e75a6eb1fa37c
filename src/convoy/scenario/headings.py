"""The unit in a heading that does not set it apart, as in `speed_mph`, `TempF` or `Time in Minutes`.

No list holds every unit. So a heading counts as having none only if the words where a unit would stand are
known to be something else.
"""

import re
import unicodedata

from convoy.errors import Refused
from convoy.scenario import measures
from convoy.scenario.interface import Variable
from convoy.scenario.wording import quoted

SECONDS = Variable("time", unit="s")

_LONGEST_UNIT_WORDS = 4  # as in "metres per second squared"
_WORD = re.compile(r"\d+[.,]\d+|[^\W_]+|[%°‰]")
_CAMEL = re.compile(r"(?<=[a-z]{2})(?=[A-Z])")  # leaves kW and mAh whole
_SETS_APART = re.compile(r"[\[({<,;:/|]|[ _]in[ _]")
_PREFIX = re.compile(r"[kmMGuμn]|\d\d+")
_SCALE = re.compile(
    r"x?10+x?|x\d+|\d+[.,]\d+|1e\d*|per|k|kilo|mega|giga|deci|centi|milli|micro|nano"
    r"|tenths?|thousands?|nautical"
)


def _set(words: str) -> frozenset[str]:
    return frozenset(words.split())


_TIMES = _set("time t zeit temps tiempo tempo timestamp stamp elapsed simtime runtime when clock duration")
_QUANTITIES = _TIMES | _set(
    "speed velocity vel acceleration accel acc temperature temp pressure torque force power energy heat "
    "current voltage charge resistance flow rate mass weight load position pos distance height altitude "
    "elevation length angle slope grade gradient frequency soc level ratio fraction humidity irradiance "
    "radiation pedal throttle brake gear value signal data profile geschwindigkeit temperatur druck drehzahl "
    "drehmoment leistung strom spannung steigung"
)
_QUALIFIERS = _set(
    "front rear left right fl fr rl rr upper lower inner outer in out inlet outlet input output min max "
    "mean avg ref reference target set setpoint sp demand request req cmd command desired actual measured "
    "meas raw filtered limit total init initial nominal soll ist amb ambient env air oil water coolant "
    "cabin cell pack battery batt bat bus motor engine wheel vehicle veh road wind dc ac of the at "
    "a b d q l r x y z"
)


def unit(heading: str, target: Variable) -> str | None:
    """The heading's unit, read as one of the target's quantity. Refused if a word may be some other unit."""
    words = _words(heading)
    own = {word.casefold() for word in _words(target.name)}
    if found := _find_unit(words, target):
        start, end, name = found
        doubts = [word for word in words[:start] if len(word) > 1 and _is_measure(word, own)]
        doubts += [word for word in words[end:] if not _is_plain(word, own) or _is_scale(word)]
        doubts += [word for word in words[1:start][-1:] if _PREFIX.fullmatch(word)]
    else:
        name, doubts = None, _doubts(heading, words, own, target)
    if doubts:
        raise Refused(f"{quoted(doubts[-1])} in the heading may be a unit or a part of one")
    return name


def time_unit(heading: str) -> str:
    """A time column's unit. It is seconds only where the heading says so, or says no more than "time"."""
    if found := unit(heading, SECONDS):
        return found
    words = [word for word in _words(heading) if not word.isdigit()]
    if not words or _stem(words[-1]) not in _TIMES:
        raise Refused("the heading does not show the unit of time")
    return "s"


def _words(text: str) -> list[str]:
    return _WORD.findall(_CAMEL.sub(" ", unicodedata.normalize("NFKC", text)))


def _stem(word: str) -> str:
    return word.casefold().rstrip("0123456789")


def _find_unit(words: list[str], target: Variable) -> tuple[int, int, str] | None:
    """The longest run of words that spells a unit: its start, its end and the unit's usual name."""
    for length in range(_LONGEST_UNIT_WORDS, 0, -1):
        for start in range(len(words) - length, -1, -1):
            spelled = " ".join(words[start : start + length])
            is_symbol = start == 0 and len(spelled) == 1 and spelled.isalpha()  # the T of T_in
            if not is_symbol and not spelled.isdigit() and (name := measures.spelled_as(spelled, target)):
                return start, start + length, name
    return None


def _is_plain(word: str, own: set[str]) -> bool:
    known = _stem(word) in _QUALIFIERS or _stem(word) in _QUANTITIES
    return known or word.isdigit() or word.casefold() in own


def _is_scale(word: str) -> bool:
    return _SCALE.fullmatch(word.casefold()) is not None


def _is_measure(word: str, own: set[str]) -> bool:
    if word.casefold() in own:
        return False
    return _is_scale(word) or (measures.is_spelling(word) and not _is_plain(word, own))


def _doubts(heading: str, words: list[str], own: set[str], target: Variable) -> list[str]:
    """The words that may be a unit, in a heading that spells none of the target's quantity."""
    if words == _words(target.unit or "") or not words:
        return []
    own = own | {word.casefold() for word in _words(target.unit or "")[:1] if word == target.unit}
    doubts = [word for word in words if (len(word) > 1 or not word.isalpha()) and _is_measure(word, own)]
    apart = _SETS_APART.split(unicodedata.normalize("NFKC", heading), maxsplit=1)[1:]
    doubts += [word for text in apart for word in _words(text) if not _is_plain(word, own)]
    # A unit would follow the name of the quantity, perhaps with qualifiers after it.
    last = len(words) - 1
    while last and (words[last].isdigit() or _stem(words[last]) in _QUALIFIERS):
        last -= 1
    if not _is_plain(words[last], own) and (last or _ends_in_unit(words[0], target)):
        doubts.append(words[last])
    return doubts


def _ends_in_unit(word: str, target: Variable) -> bool:
    """Whether a unit is joined to a name, as in `vkmh` or `tempf`."""
    return any(
        (word[:cut].casefold() in _QUANTITIES and cut > 1 and measures.is_spelling(word[cut:]))
        or (len(word) - cut > 2 and measures.spelled_as(word[cut:], target))
        for cut in range(max(1, len(word) - 20), len(word))
    )
