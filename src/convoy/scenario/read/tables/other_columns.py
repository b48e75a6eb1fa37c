"""What an unused column's heading rules out. One that rises may be a second table's times, unless it says no.

No word here gives a number its meaning. One that is missing costs a refusal, with the line to add.
"""

import re

from convoy.scenario.model import measures
from convoy.scenario.quantities import unit_words

_WORD = re.compile(r"[A-Z]+(?![a-z])|[^\W\d_][^\W\d_A-Z]*|#")
_RATE = re.compile(r"([^\W_]{1,20})/\w+(?=[])]?( |$))")  # as l/h or g/km are, and Phase/s is not
_TIME = re.compile(r"(?i).*(time|zeit|elapsed|stamp|clock|tick|dauer|duration).*|sec.?|sek(unde.?)?|ts?")
_OTHER = re.compile(
    r"(?i)#|row|line|index|idx|id|no|nr|number|count(er)?|step|sample|record|point|unnamed|zeile"
    r"|phase|segment|cycle|lap|gear|gang|dist(ance)?|odo(meter)?|mileage|strecke|weg|pos(ition)?"
    r"|alt(itude)?|elevation|height|höhe|lat(itude)?|lon(gitude)?|angle|slope|grade|steigung"
    r"|fuel|consumption|verbrauch|co|volume|mass|energy|energie|work|heat|flow|power|torque|load"
    r"|charge|capacity|soc|voltage|current|temp(erature?)?|ambient|coolant|pressure"
    r"|speed|velocity|geschwindigkeit|drehzahl|throttle|pedal|brake"
)
_COST = re.compile(r"(?i)(cpu|wall|solver)[ _-]?(time|clock)|rechenzeit")


def is_no_time(heading: str, unit: str | None) -> bool:
    """By its unit, or else by its name: that of a quantity or a row's number, or one that ends in a unit."""
    if unit and (measures.usual(unit) or measures.of_time(unit) or ":" in unit):
        return not (measures.of_time(unit) or ":" in unit)
    own = _RATE.sub(
        lambda rate: (
            rate[1]
            if rate[0] in (unit or "") or unit_words.is_unit(rate[0]) or unit_words.is_unit(rate[1])
            else rate[0]
        ),
        f"{heading} {unit or ''}",
    )
    words = _WORD.findall(own)
    if any(_TIME.fullmatch(word) or measures.of_time(word) for word in words):
        return False
    return has_unit(heading, unit) or any(map(_OTHER.fullmatch, words))


def without(heading: str, neighbour: str) -> str:
    """The heading without the name of the next column, which it may only belong to."""
    name = re.escape(neighbour.partition("[")[0].strip())
    return re.sub(rf"(?i)(?<![^\W_]){name}(?![^\W_])", "", heading) if name else heading


def has_unit(heading: str, unit: str | None) -> bool:
    """In brackets, or at the end of its name."""
    return bool(unit_words.is_unit(unit or re.split("[_.]", heading)[-1]) or _RATE.search(unit or ""))


def is_cost(heading: str) -> bool:
    """Whether it is the time that a simulator spent on its rows."""
    return bool(_COST.match(heading))
