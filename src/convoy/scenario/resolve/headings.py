"""The unit in a heading that does not set it apart, as in `speed_mph`, `TempF` or `Time in Minutes`.

No list holds every unit. So a heading counts as having none only if the words where a unit would stand are
known to be something else.
"""

import re
import unicodedata
from collections.abc import Sequence
from contextlib import suppress

from convoy.errors import Refused
from convoy.scenario.model import measures
from convoy.scenario.model.definition import Mention, at
from convoy.scenario.model.interface import Variable
from convoy.scenario.model.plan import IN_A_LIST
from convoy.scenario.resolve import unit_words
from convoy.text import quoted

SECONDS = Variable("time", unit="s")

_LONGEST_UNIT_WORDS = 4  # as in "metres per second squared"
_WORD = re.compile(r"\d+[.,]\d+|[^\W_]+|[%°‰]")
_CAMEL = re.compile(r"(?<=[a-z]{2})(?=[A-Z])")  # leaves kW and mAh whole
_PREFIXED = "|".join(name.capitalize() for name in unit_words.PREFIXED)
_JOINED_PREFIX = re.compile(rf"((?:[A-Z]|(?<![a-zA-Z]))[a-z]{{1,40}})([kmuμ]|h(?=Pa))({_PREFIXED})(?![a-z])")
_SETS_APART = re.compile(r"[\[({<,;:/|]|[ _]in[ _]")
_PREFIX = re.compile(rf"[{unit_words.PREFIXES}]|\d\d+")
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
    "system stack rack bank block branch string peak tank link truck platform medium maximum minimum sum "
    "a b d q l r x y z"
)
_ENDS_WORDS = re.compile(r"(?i)(amp|ton|min|sec|bar|day|mile|knot|hour|gram)s?|inch|feet|mach|rev|psi[ag]")
_ENDS_NO_WORD = re.compile(r"(?i).(hp|cm|mv)|[^aeiouyäöü]ft")
_STANDS_FOR = [  # a slope may be given in %, and a temperature in "degrees"
    (unit_words.quantity(said), measures.COMMON[own])
    for said, own in (("%", "rad"), ("%", "deg"), ("deg", "%"), ("deg", "K"), ("rpm", "Hz"))
]


def unit(heading: str, target: Variable, mentions: Sequence[Mention] = ()) -> str | None:
    """The heading's unit, read as one of the target's quantity. Refused if a word may be some other unit.

    `mentions` are the units in the sheet's titles and comments. They are never used, but must not disagree.
    """
    name = _own_unit(heading, target)
    require_agreement(mentions, name, target)
    return name


def require_agreement(mentions: Sequence[Mention], name: str | None, target: Variable) -> None:
    """Refuses values that are taken in the named unit, or else the target's, if a mention may be another."""
    taken = Variable("", unit=name, relative=target.relative) if name else target
    for mention in mentions:
        if (mention.by_name or not name) and is_other_unit(mention.unit, taken, mention.by_name):
            _refuse_mixed_list(mention)
            raise Refused(
                f"{quoted(mention.unit)} in {mention.place} may be the column's unit"
                if mention.line
                else f"its vehicle gives it in {quoted(mention.unit)}, but the sweep as a plain number"
            )


def require_plain(heading: str, said: Sequence[Mention], target: Variable) -> None:
    """Refuses a case's plain number for the target, if a title names another unit of its quantity."""
    for mention in said:
        if target.unit and is_other_unit(mention.unit, target, mention.by_name):
            with at(heading):
                _refuse_mixed_list(mention)
            raise Refused(
                f"{mention.place}: {quoted(mention.unit)} may be the unit of {quoted(heading)}; put "
                f"{quoted(f'[{mention.unit}]')} or {quoted(f'[{target.unit}]')} after its heading"
            )


def _refuse_mixed_list(mention: Mention) -> None:
    if mention.line == IN_A_LIST:
        raise Refused(f"a plain number is listed beside values in {quoted(mention.unit)}; give each its unit")


def hints_at_unit(text: str, target: Variable) -> bool:
    """Whether the text is, begins or ends with another unit of the target's quantity, as `PminkW` does."""
    for word in {text, *_words(text)}:
        if len(word) > 1 and not is_qualifier(word) and is_other_unit(word, target):
            return True
        for cut in range(max(1, len(word) - 20), len(word) - 1):
            head, tail = word[:cut], word[cut:]
            if _may_part(head, tail) and not is_qualifier(tail) and is_other_unit(tail, target):
                return True
            if cut > 1 and tail.casefold() in _QUANTITIES and is_other_unit(head, target):
                return True
    return False


def _may_part(head: str, tail: str) -> bool:
    """Whether a word may be a name and a unit, as `Pminhp` and `idlerpm` may, but not `clamp` or `EPS`."""
    changes_case = not (head[-1] + tail).islower() and not (head[-1] + tail).isupper()
    ends_no_word = tail[0] in "kK" or (len(head) > 2 and bool(_ENDS_NO_WORD.fullmatch(head[-1] + tail)))
    is_distinct = not _ENDS_WORDS.fullmatch(tail) if len(tail) > 2 else ends_no_word
    return _ends_in_a_word(head) or is_distinct or (changes_case and not tail.islower())


def _ends_in_a_word(text: str) -> bool:
    """Whether it is a quantity's name, or ends with a qualifier, as `Pmin` does."""
    text = text.casefold()
    return text in _QUANTITIES or any(text[at:] in _QUALIFIERS for at in range(len(text))[-12:-2])


def is_other_unit(text: str, target: Variable, if_unknown: bool = False) -> bool:
    """Whether the text is a unit of the target's quantity, but not the target's."""
    if text == target.unit:
        return False
    text = unit_words.WRITTEN_OUT.get(text.casefold().removesuffix("s"), text)
    if text == "m/s" and measures.spelled_as("s", target):  # it would pass for ms
        return False
    is_shown = any(each.name == text for each in target.display_units)
    if name := text if is_shown else measures.spelled_as(text, target):
        with suppress(Refused):
            return measures.conversion(Variable("", unit=name), target) is not None
        return True
    base = measures.likely(target)
    quantity = unit_words.quantity(text.rpartition(" ")[2])  # as in "0.1 km/h"
    if if_unknown and base and (quantity, base) in _STANDS_FOR:
        return True
    return quantity == base.exponents if quantity and base else if_unknown


def _own_unit(heading: str, target: Variable) -> str | None:
    words = _words(heading)
    own = {word.casefold() for word in _words(target.name)}
    if found := _find_unit(words, target):
        start, end, name = found
        doubts = [word for word in words[:start] if len(word) > 1 and _is_measure(word, own)]
        doubts += [word for word in words[end:] if not _is_plain(word, own) or _is_scale(word)]
        doubts += [word for word in words[1:start][-1:] if _PREFIX.fullmatch(word)]
        doubts += [  # no known word tells where the name of `PwrkW` ends
            prefix + joined
            for stem, prefix, joined in _JOINED_PREFIX.findall(unicodedata.normalize("NFKC", heading))
            if joined == words[start] and not _is_plain(stem + prefix, own)
        ]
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
    text = unit_words.PER_MINUTE.sub("1/min", unicodedata.normalize("NFKC", text))
    text = _JOINED_PREFIX.sub(_split_at_prefix, text)
    return _WORD.findall(_CAMEL.sub(" ", text))


def _split_at_prefix(found: re.Match[str]) -> str:
    """`PowerkW` is in kW, and `PackV` in V."""
    stem, prefix, name = found.groups()
    is_prefix = _is_plain(stem, set()) and not _is_plain(stem + prefix, set())
    return f"{stem} {prefix}{name} " if is_prefix else found[0]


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


def is_qualifier(word: str) -> bool:
    """Whether a word says whose quantity a column holds, and not which."""
    return _stem(word) in _QUALIFIERS


def is_time(word: str) -> bool:
    """Whether a word names the time, in one of several languages."""
    return len(word) > 1 and _stem(word) in _TIMES


def is_shared_quantity(word: str) -> bool:
    """Whether a word names a quantity that several columns may hold. A table has only one time."""
    return word in _QUANTITIES - _TIMES


def _is_scale(word: str) -> bool:
    return _SCALE.fullmatch(word.casefold()) is not None


def _is_measure(word: str, own: set[str]) -> bool:
    if word.casefold() in own:
        return False
    is_unit = measures.is_spelling(word) or unit_words.quantity(word) is not None
    return _is_scale(word) or (is_unit and not _is_plain(word, own))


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
    if last and not _is_plain(words[last], own):
        doubts.append(words[last])
    doubts += [word for word in words if not _is_plain(word, own) and _holds_unit(word, target)]
    # A letter alone may be a symbol, but also a unit such as the F of a temperature.
    if len(words) == 1 and words[0].isupper() and words[0] != "T" and is_other_unit(words[0], target):
        doubts.append(words[0])
    return doubts


def _holds_unit(word: str, target: Variable) -> bool:
    """Whether a unit is joined to a name, as in `vkmh`, `tempf`, `PkW` or `kWPower`."""
    for cut in range(max(1, len(word) - 20), len(word)):
        head, tail = word[:cut], word[cut:]
        is_unit = measures.is_spelling(tail) or unit_words.quantity(tail) is not None
        is_apart = not tail.islower() or _ends_in_a_word(head)
        if (
            (cut > 1 and head.casefold() in _QUANTITIES and is_unit)
            or (len(tail) > 2 and measures.spelled_as(tail, target))
            or (len(tail) > 1 and (is_apart or _may_part(head, tail)) and is_other_unit(tail, target))
            or (cut > 1 and tail.casefold() in _QUANTITIES and is_other_unit(head, target))
        ):
            return True
    return False
