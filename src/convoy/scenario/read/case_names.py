"""Makes what people wrote in a sweep fit for runs' names, which also name result files."""

import hashlib
import re
import unicodedata
from collections import Counter

from convoy.errors import Refused
from convoy.scenario.model import limits
from convoy.text import quoted

_SIGNS = {"<=": "le", ">=": "ge", "≤": "le", "≥": "ge", "<": "lt", ">": "gt", "=": "eq", "%": "pct"}


def harmless(text: str) -> str:
    return re.sub(r"[^\w.+-]+", "-", unicodedata.normalize("NFC", text))


def distinct(texts: list[str]) -> list[str]:
    """Harmless names, which differ wherever the texts differ in more than letter case.

    No name may be what another text is called in a shorter list, as runs of two batches are paired by name.
    """
    texts = [unicodedata.normalize("NFC", text) for text in texts]
    names = list(map(harmless, texts))
    given_up: dict[str, str] = {}  # by name, a text that had it
    for respell in (_with_signs_spelt, lambda text: f"{harmless(text)}-{digest(text.casefold())}"):
        meanings = {(name.casefold(), text.casefold()) for name, text in zip(names, texts, strict=True)}
        uses = Counter(name for name, _ in meanings)
        respelt = [
            respell(text) if uses[name.casefold()] > 1 and name != text else name
            for name, text in zip(names, texts, strict=True)
        ]
        given_up |= {a.casefold(): text for a, b, text in zip(names, respelt, texts, strict=True) if a != b}
        names = respelt
    for name, text in zip(names, texts, strict=True):
        if other := given_up.get(name.casefold()):
            raise Refused(
                f"the cases {quoted(other)} and {quoted(text)} both give the run name {quoted(name)}, "
                "so `convoy compare` could take one for the other; rename the newer one"
            )
    return names


def _with_signs_spelt(text: str) -> str:
    return harmless(re.sub("|".join(_SIGNS), lambda sign: f" {_SIGNS[sign[0]]} ", text).strip())


def digest(text: str) -> str:
    return hashlib.sha256(text.encode(errors="replace")).hexdigest()[:8]


def shortened(name: str) -> str:
    data = name.encode(errors="replace")
    if len(data) <= limits.NAME_BYTES:
        return name
    return f"{data[: limits.NAME_BYTES - 9].decode(errors='ignore')}-{digest(name)}"
