"""Whether the name of a recorded code says that there is no value."""

import re

_MISSING = re.compile(
    r"(?i)(?<![a-z])(signal[ _-]?)?((not[ _-]?|un)avail[a-z]*|n[/.]a\.?|sna|snv|na|nan|invalid"
    r"|not[ _-]?valid|(no|kein)[ _-]?(value|data|signal|wert)|nicht[ _-]?(verf|vorh)[a-zü]*|ung(ü|ue)ltig)"
    r"(?![a-z])"
)
_FAULTY = re.compile(r"(?i)(?<![a-z])(error|fault|fail|init|unknown|undefined|reserved)|fehler")
_NO_FAULT = re.compile(
    r"(?i)(no|kein|ohne)[ _-]?(error|fault|failure|fehler)s?|(error|fault|fehler).?fre[ei]"
)
_ABSENT = re.compile(  # unlike "No torque", it says that there is nothing to measure
    r"(?i)(?<![a-z])((no|kein(e[nr]?)?)[ _-]?(\w+[ _-])?(target|object|vehicle|obstacle|detection|echo|fix"
    r"|measurement|reading|limit|ziel|objekt|fahrzeug|hindernis|messung|messwert|begrenzung)"
    r"|(not|nicht)[ _-]?(detected|measured|calculated|calibrated|learned|installed|equipped|supported|set"
    r"|erkannt|gemessen|verbaut)|un(limited|begrenzt)|out[ _-]of[ _-]range)"
)
_GAP_WORDS = re.compile(  # of which the name of a gap among measured values is made
    r"(?i)errors?|faulty?|fail(ed|ure)?|init(iali[sz][a-z]+)?|unknown|undefined|reserved|fehler(haft)?"
    r"|sensor|signal|value|wert|indicator|\bor\b|[\W\d_]"
)
_NO_REQUEST = re.compile(r"(?i)do ?n.?t[ _]?care|take[ _]?no[ _]?action")  # J1939's words, in a command
_CAMEL = re.compile(r"(?<=[a-z]{2})(?=[A-Z])")


def is_missing(text: str) -> bool:
    return bool(_MISSING.fullmatch(text))


def may_be_missing(text: str) -> bool:
    return bool(_MISSING.search(_CAMEL.sub(" ", text)))


def may_be_gap(text: str) -> bool:
    words = _CAMEL.sub(" ", text)
    return bool(_MISSING.search(words) or _FAULTY.search(words)) and not _NO_FAULT.fullmatch(words)


def is_absent(text: str) -> bool:
    return bool(_ABSENT.search(_CAMEL.sub(" ", text)))


def is_gap(text: str) -> bool:
    """Whether the name says nothing but that the value is missing or faulty."""
    return may_be_gap(text) and not _GAP_WORDS.sub("", _MISSING.sub("", _CAMEL.sub(" ", text)))


def is_j1939_gap(text: str) -> bool:
    """Whether the name says no more than J1939 does of a field's highest codes."""
    return is_gap(text) or bool(_NO_REQUEST.search(text))
