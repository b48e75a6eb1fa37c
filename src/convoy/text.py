"""Quoting users' text in messages, and suggesting what they may have meant."""

import difflib
import itertools
import json
from collections.abc import Iterable

_SHOWN_CHARACTERS = 120
_LISTED_NAMES = 8
_CHOICES = 16
_COMPARED_NAMES = 5000


def quoted(value: object) -> str:
    """A value as TOML would spell it: on one line, short, and free of terminal controls."""
    if isinstance(value, dict):
        return "a table"
    if isinstance(value, list | tuple):
        return "a list"
    if isinstance(value, int) and value.bit_length() > 256:
        return "a huge number"
    if isinstance(value, str):
        text = json.dumps(value[: _SHOWN_CHARACTERS + 1], ensure_ascii=False)
    else:
        text = str(value).lower() if isinstance(value, bool) else str(value)
    return printable(text if len(text) <= _SHOWN_CHARACTERS else text[:_SHOWN_CHARACTERS] + "...")


def printable(text: str) -> str:
    """The text, with whatever a terminal would not show spelled as an escape."""
    return text if text.isprintable() else "".join(c if c.isprintable() else ascii(c)[1:-1] for c in text)


def listed(names: Iterable[str], shown: int = _LISTED_NAMES) -> str:
    """The first few names, and how many more there are."""
    names = list(names)
    more = f" and {len(names) - shown} more" if len(names) > shown else ""
    return printable(", ".join(names[:shown])) + more


def suggestion(name: str, known: Iterable[str]) -> str:
    """The end of a message about an unknown name: the nearest known one, or else what there is."""
    names = list(known)
    folded = {each.casefold(): each for each in itertools.islice(names, _COMPARED_NAMES)}
    if nearest := difflib.get_close_matches(name[:_SHOWN_CHARACTERS].casefold(), folded, n=1):
        return f"; did you mean {quoted(folded[nearest[0]])}?"
    return f"; choose from {listed(names, _CHOICES)}" if names else "; there are none"
