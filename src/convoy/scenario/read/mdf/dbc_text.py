"""A DBC database, respelled so that canmatrix drops nothing that a signal's values depend on.

canmatrix wants each statement on one line and in one spelling. It passes over any other and carries on.
It also drops a statement that precedes its signal, or follows a second message with the same id.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator

UNREAD = "ConvoyUnread"
"""An attribute that marks a signal about which a statement could not be read."""
SELECTOR = "ConvoySelector_"
"""With a name, an attribute of the multiplexer that statements call so. A long name may replace its own."""

# Databases are pieced together, so one may have both encodings. What is no UTF-8 is taken for Windows-1252.
_AS_WINDOWS = {0xDC00 + byte: bytes([byte]).decode("cp1252", "replace") for byte in range(128, 256)}
_COMMENT = re.compile(
    r'(?ms)(?:^|(?<=;))[ \t]*+CM_\s*+(?:(?:BU|BO|SG|EV)_(?:\s++\w++){1,2}\s*+)?"(?:[^"\\]|\\.)*+"'
    r"(?:\s*+;|(?P<unended>)(?=[ \t\r]*+\n\s*+[A-Z]+_))"
)
_BEFORE_A_STATEMENT = re.compile(r"[\r\n]|;(?=\s*+[A-Z]+_)")
_MESSAGE = re.compile(r"(?m)^[ \t]*+BO_[ \t].*((?:\s*+SG_[ \t].*)*+)")
_HEAD = re.compile(r"\s*BO_\s+(\d{1,10})\s+([^\s:]+)\s*:\s*(\d{1,9})\b")
_WIDE_BUT_UNMARKED = range(1 << 11, 1 << 31)  # the highest of 32 bits marks an extended id
_DEFINITION = re.compile(r"(?m)^(?:BO_ (?P<id>\d{1,10}) |[^\S\n]*+SG_ ++(?P<signal>\w++)).*")
_SELECTED_BY = re.compile(r"SG_MUL_VAL_ (\w+)")
_NAMED = r'\s*+(-?(?:0[xX][\da-fA-F]{1,16}|\d{1,20}))(?:\.0*)?\s*+"((?:[^"\\]|\\.)*+)"'
_RANGE = r"[\s,]*+(\d{1,20})\s*+-\s*+(\d{1,20})"
_BODIES = {
    "VAL_": rf"(?:{_NAMED})*+",
    "SIG_VALTYPE_": r"\s*+:?\s*+[012]",
    "SG_MUL_VAL_": rf"\s++\w++(?:{_RANGE})++",
}
_ANY_BODY = "|".join(rf"{kind}\s++\d++\s++\w++{body}" for kind, body in _BODIES.items())
_KINDS = "|".join(_BODIES)
_STATEMENT = re.compile(
    rf"(?m)(?:^|(?<=;))[ \t]*+(?=(?P<kind>{_KINDS})\s++(?P<id>\d++)\s++(?P<signal>\w++))"
    rf"(?:(?P<whole>{_ANY_BODY})(?:\s*+;|(?=\s*+(?:\Z|[A-Z]+_)))|.*)"
)


_Signal = tuple[int, str]  # its message's id, and its name


def tidied(content: bytes) -> bytes:
    """In UTF-8, with each statement about a signal right under that signal."""
    text = content.decode("utf-8-sig", "surrogateescape").translate(_AS_WINDOWS)
    text = _MESSAGE.sub(_message, _COMMENT.sub(_comment, text))
    statements: dict[_Signal, list[str | None]] = defaultdict(list)

    def take(found: re.Match[str]) -> str:
        statements[_signal(found["id"], found["signal"])].append(found["whole"] and _respelled(found))
        return "\n" if found["whole"] else found[0]  # what cannot be read may be the end of a comment

    text = _STATEMENT.sub(take, text)
    definitions = list(_definitions(text))
    counts = Counter(_signal(number, name) for _, number, name in definitions)
    selectors = {
        (number, found[1])
        for (number, _), own in statements.items()
        for each in own
        if each and (found := _SELECTED_BY.search(each))
    }
    parts, start = [], 0
    for end, number, name in definitions:
        own = statements.get(_signal(number, name), [])
        parts.append(text[start:end])
        if own and (counts[_signal(number, name)] > 1 or None in own):
            parts.append(f'\nBA_ "{UNREAD}" SG_ {number} {name} 1;')
        else:
            parts += (each.replace(" ", f" {number} {name} ", 1) for each in own if each)
        if _signal(number, name) in selectors:
            parts.append(f'\nBA_ "{SELECTOR}{name}" SG_ {number} {name} 1;')
        start = end
    return "".join([*parts, text[start:]]).encode()


def _signal(number: str, name: str) -> _Signal:
    """A statement may leave out the mark of an id that can only be an extended one."""
    return int(number) | (int(number) in _WIDE_BUT_UNMARKED) << 31, name


def _definitions(text: str) -> Iterator[tuple[int, str, str]]:
    """Where each signal's line ends, its message's id, and its name."""
    number = None
    for found in _DEFINITION.finditer(text):
        number = found["id"] or number
        if number and found["signal"]:
            yield found.end(), number, found["signal"]


def _comment(found: re.Match[str]) -> str:
    """On one line and ended, so that none of its text is taken for a statement, nor the other way round."""
    return _BEFORE_A_STATEMENT.sub(" ", found[0]) + ";" * (found["unended"] is not None)


def _message(found: re.Match[str]) -> str:
    """The signals under a line that is dropped would join the message before it, so they go with it."""
    head = _HEAD.match(found[0])
    if not head or int(head[1]) in _WIDE_BUT_UNMARKED:
        return found.string[found.start() : found.start(1)]
    return f"BO_ {head[1]} {head[2]}: {head[3]} Vector__XXX{found[1]}"


def _respelled(found: re.Match[str]) -> str:
    """A statement's kind and body, without its signal."""
    kind = found["kind"]
    body = found.string[found.end("signal") : found.end("whole")]
    if kind == "VAL_":
        pairs = re.findall(_NAMED, body)
        body = " ".join(
            f'{int(c, 16 if "x" in c.lower() else 10)} "{" ".join(name.splitlines())}"' for c, name in pairs
        )
    elif kind == "SG_MUL_VAL_":
        selector, ranges = body.split(maxsplit=1)
        body = f"{selector} {','.join(map('-'.join, re.findall(_RANGE, ranges)))}"
    elif body.endswith("0"):  # an integer, though canmatrix takes any such statement for a float's
        return ""
    else:
        body = f": {body[-1]}"
    return f"\n{kind} {body};"
