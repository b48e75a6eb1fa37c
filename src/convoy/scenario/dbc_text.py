"""A DBC database, respelled so that canmatrix drops nothing that a signal's values depend on.

canmatrix wants each statement on one line and in one spelling. It passes over any other and carries on.
"""

import re

UNREAD = "ConvoyUnread"
"""An attribute that marks a signal about which a statement could not be read."""

_COMMENT = re.compile(
    r'(?ms)(?:^|(?<=;))[ \t]*+CM_\s*+(?:(?:BU|BO|SG|EV)_(?:\s++\w++){1,2}\s*+)?"(?:[^"\\]|\\.)*+"\s*+;'
)
_BEFORE_A_STATEMENT = re.compile(r"[\r\n]|;(?=\s*+[A-Z]+_)")
_MESSAGE = re.compile(r"(?m)^[ \t]*+BO_[ \t].*((?:\s*+SG_[ \t].*)*+)")
_HEAD = re.compile(r"\s*BO_\s+(\d{1,10})\s+([^\s:]+)\s*:\s*(\d{1,9})\b")
_WIDE_BUT_UNMARKED = range(1 << 11, 1 << 31)  # the highest of 32 bits marks an extended id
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


def tidied(content: bytes) -> bytes:
    text = _COMMENT.sub(_comment, content.decode("latin-1"))  # as canmatrix reads it
    return _STATEMENT.sub(_statement, _MESSAGE.sub(_message, text)).encode("latin-1")


def _comment(found: re.Match[str]) -> str:
    """On one line, so that none of its text is taken for a statement."""
    return _BEFORE_A_STATEMENT.sub(" ", found[0])


def _message(found: re.Match[str]) -> str:
    """The signals under a line that is dropped would join the message before it, so they go with it."""
    head = _HEAD.match(found[0])
    if not head or int(head[1]) in _WIDE_BUT_UNMARKED:
        return found.string[found.start() : found.start(1)]
    return f"BO_ {head[1]} {head[2]}: {head[3]} Vector__XXX{found[1]}"


def _statement(found: re.Match[str]) -> str:
    kind, signal = found["kind"], f"{found['id']} {found['signal']}"
    if not found["whole"]:
        return f'\nBA_ "{UNREAD}" SG_ {signal} 1;\n'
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
    return f"\n{kind} {signal} {body};\n"
