"""What an MDF channel's conversion makes of its codes.

The library does the arithmetic, except for `mdf_formulas`. Its lookups in tables depend on their order and on
the number of samples, and miss whole codes within a range, so those are done here.
"""

import re
from collections.abc import Iterator
from typing import Any, NamedTuple, NoReturn

import numpy as np
from asammdf.blocks import v2_v3_blocks, v2_v3_constants, v4_constants
from asammdf.blocks.conversion_utils import from_dict
from numpy.typing import NDArray

from convoy.errors import Refused
from convoy.text import quoted

_LINEAR = re.compile(rb'[^"]*"([^"*]+)\*\s*\{X\}([^"]*)".*', re.DOTALL)  # as MDF 3 writes it in a text


class Table(NamedTuple):
    """Ranges of codes. A meaning is a name, a number or another conversion."""

    ranges: list[tuple[float, float, Any]]  # with their meanings
    default: Any


def table(conversion: Any) -> Table | None:
    """None if the conversion computes."""
    kind, blocks = conversion.conversion_type, conversion.referenced_blocks or {}
    default: Any = blocks.get("default_addr")

    def ranges(count: int, lower: str, upper: str, meanings: Any, key: str = "text") -> list[Any]:
        return [
            (conversion[f"{lower}_{n}"], conversion[f"{upper}_{n}"], meanings[f"{key}_{n}"])
            for n in range(count)
        ]

    if isinstance(conversion, v2_v3_blocks.ChannelConversion):
        if kind == v2_v3_constants.CONVERSION_TYPE_TABX:
            return Table(ranges(conversion.ref_param_nr, "param_val", "param_val", conversion), b"")
        if kind == v2_v3_constants.CONVERSION_TYPE_RTABX:
            return Table(ranges(conversion.ref_param_nr - 1, "lower", "upper", blocks), _linear(default))
    elif kind == v4_constants.CONVERSION_TYPE_TABX:
        return Table(ranges(conversion.val_param_nr, "val", "val", blocks), default)
    elif kind == v4_constants.CONVERSION_TYPE_RTABX:
        return Table(ranges(conversion.val_param_nr // 2, "lower", "upper", blocks), default)
    elif kind == v4_constants.CONVERSION_TYPE_RTAB:
        return Table(
            ranges(conversion.val_param_nr // 3, "lower", "upper", conversion, "phys"), conversion.default
        )
    return None


def make_rising(conversion: Any) -> None:
    """The library looks codes up in a curve of points without checking that these rise, as MDF demands.

    A curve that falls throughout is turned round. Any other order is refused once the curve is used.
    """
    is_mdf_3 = isinstance(conversion, v2_v3_blocks.ChannelConversion)
    kinds: Any = v2_v3_constants if is_mdf_3 else v4_constants
    if conversion.conversion_type not in (kinds.CONVERSION_TYPE_TABI, kinds.CONVERSION_TYPE_TAB):
        return
    count = conversion.ref_param_nr if is_mdf_3 else conversion.val_param_nr // 2
    points = [(conversion[f"raw_{n}"], conversion[f"phys_{n}"]) for n in range(count)]
    rises = np.diff([code for code, _ in points])
    if (rises < 0).all():
        for n, (code, value) in enumerate(reversed(points)):
            conversion[f"raw_{n}"], conversion[f"phys_{n}"] = code, value
    elif not (rises >= 0).all():
        conversion.convert = _refuse_order


def _refuse_order(*_: object, **__: object) -> NoReturn:
    raise Refused(
        "its conversion's table lists its codes in no order; sort it, or save the channel as numbers"
    )


def _linear(text: bytes) -> Any:
    if b"{X}" not in text:
        return text
    if not (found := _LINEAR.fullmatch(text)):
        raise Refused(f"its formula {quoted(text.decode('latin-1'))} cannot be computed; save it as numbers")
    return from_dict(
        {"a": float(found[1]), "b": float(found[2].replace(b" ", b"").replace(b"+-", b"-") or 0)}
    )


def inner(conversion: Any) -> Iterator[Any]:
    """The conversion, and those to which its table hands some codes."""
    if hasattr(conversion, "convert"):
        yield conversion
        if found := table(conversion):
            for each in (*(meaning for *_, meaning in found.ranges), found.default):
                yield from inner(each)


def meanings(conversion: Any, codes: NDArray[Any]) -> NDArray[Any]:
    """A number or a name for each of the codes, which must be sorted. A code with neither gets b""."""
    if conversion is None:
        return codes.astype("<f8")
    if not hasattr(conversion, "convert"):
        return np.full(len(codes), conversion, object)
    if not (found := table(conversion)):
        return _computed(conversion, codes)
    for lower, upper, _ in found.ranges:
        if lower > upper and np.searchsorted(codes, upper) < np.searchsorted(codes, lower, "right"):
            _refuse_order()
    chosen = np.full(len(codes), -1)
    # A range of whole codes includes its upper end. One of fractions does only if nothing else could hold it.
    is_closed = codes.dtype.kind != "f" or isinstance(conversion, v2_v3_blocks.ChannelConversion)
    for closes in (is_closed or found.default == b"", is_closed):
        for number, (lower, upper, _) in reversed([*enumerate(found.ranges)]):
            end = np.searchsorted(codes, upper, "right" if closes or lower == upper else "left")
            chosen[np.searchsorted(codes, lower) : end] = number
    result = np.empty(len(codes), object)
    order = np.argsort(chosen, kind="stable")
    for places in np.split(order, np.flatnonzero(np.diff(chosen[order])) + 1):
        number = chosen[places[0]]
        result[places] = meanings(found.default if number < 0 else found.ranges[number][2], codes[places])
    return result


def _computed(conversion: Any, codes: NDArray[Any]) -> NDArray[Any]:
    """In doubles, since the codes' own type may overflow. A formula gets that type, as it may pick bits."""
    result: NDArray[Any] = conversion.convert(
        codes if conversion.formula else codes.astype("<f8"), as_object=True
    )
    return result


def keeps_zero(conversion: Any) -> bool:
    """Whether its default, and the scale whose range is nearest to 0, would make 0 of a code 0."""
    if not hasattr(conversion, "convert"):
        return True
    if not (found := table(conversion)):
        zero = _computed(conversion, np.zeros(1, int))
        return not (zero.dtype.kind in "iuf" and zero.any())
    scaled = [
        (max(lower, -upper, 0), each) for lower, upper, each in found.ranges if hasattr(each, "convert")
    ]
    least = min((distance for distance, _ in scaled), default=0)
    return all(map(keeps_zero, [found.default, *(each for distance, each in scaled if distance == least)]))


def times(master: Any, read: NDArray[Any]) -> NDArray[np.float64]:
    """From those that the library has read. In MDF 3 it applies no conversion to them but a linear one."""
    conversion = master.conversion
    if conversion and table(conversion):  # which the library would read as if it were sorted
        raise Refused("its times are looked up in a table of ranges or names; save them as numbers")
    is_left = isinstance(conversion, v2_v3_blocks.ChannelConversion) and (
        conversion.conversion_type != v2_v3_constants.CONVERSION_TYPE_LINEAR
    )
    return meanings(conversion if is_left else None, read).astype("<f8")


def scales(conversion: Any) -> bool:
    """Whether it computes other numbers from any codes."""
    probes = np.arange(2)
    computed = (_computed(each, probes) for each in inner(conversion) if not table(each))
    return any(each.dtype.kind in "iuf" and (each != probes).any() for each in computed)
