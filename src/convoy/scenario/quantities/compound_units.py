"""Whether two products of units are one unit, as `J/(kg.K)` and `J/kg/degC` are. It converts nothing."""

import math
import re
import unicodedata
from collections import Counter

from convoy.scenario.model import measures

_LONGEST = 60
_FACTOR = re.compile(r"(?:([^\W\d]+|°[CF]?|%)(?:\^?(-?\d))?|1)(\)*)")


def same(first: str, second: str) -> bool:
    one, other = _product(first), _product(second)
    return bool(one and other and one[0] == other[0] and math.isclose(one[1], other[1], rel_tol=1e-12))


def _product(unit: str) -> tuple[Counter[str | int], float] | None:
    """The powers of its dimensions and unknown names, and its factor. A degree in it is a difference."""
    if (parts := _parts(unit)) is None:
        return None
    powers, factor = Counter[str | int](), 1.0
    for name, power in parts:
        if not (base := measures.COMMON.get(name)):
            powers[name] += power
            continue
        if base.offset and [(name, 1)] == parts:
            return None
        factor *= base.factor**power
        powers.update({dimension: power * each for dimension, each in enumerate(base.exponents)})
    return powers, factor


def _parts(unit: str) -> list[tuple[str, int]] | None:
    """Each name with its power. None if it cannot be read, or in two ways, as `J/kg.K` can."""
    text = unicodedata.normalize("NFKC", measures.bare(unit)).replace("\N{MINUS SIGN}", "-")
    if len(text) > _LONGEST:
        return None
    words, parts = ["*", *re.split(r"\s*([*./·\s])\s*", text.strip())], []
    signs, has_divided = [1], [False]  # for each open bracket
    for operator, word in zip(words[::2], words[1::2], strict=True):
        if has_divided[-1] and operator != "/":
            return None
        has_divided[-1] = operator == "/"
        sign, opened = -signs[-1] if operator == "/" else signs[-1], len(word) - len(word.lstrip("("))
        signs += [sign] * opened
        has_divided += [False] * opened
        if not (found := _FACTOR.fullmatch(word[opened:])) or (left := len(signs) - len(found[3])) < 1:
            return None
        parts += [(found[1], sign * int(found[2] or 1))] if found[1] else []
        del signs[left:], has_divided[left:]
    return parts if len(signs) == 1 else None
