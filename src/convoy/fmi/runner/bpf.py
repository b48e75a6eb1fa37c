"""Builds seccomp filters. A filter is rules in a row, and the first whose tests all hold decides."""

import struct
from collections.abc import Iterable
from typing import NamedTuple

from convoy.fmi._native import OWN_CALL_MARK
from convoy.fmi.runner.calls import NUMBERS

ALLOW, NOTIFY, FAIL = 0x7FFF0000, 0x7FC00000, 0x50000  # the last takes an errno
_LOAD, _MASK, _GIVE, _EQUAL, _AT_LEAST, _HAS_BITS = 0x20, 0x54, 0x06, 0x15, 0x35, 0x45
_ALL_BITS = 0xFFFFFFFF
_LINE = struct.Struct("HBBI")

# Words of `struct seccomp_data`. Each of an argument's halves is one.
ARCHITECTURE, CALLERS_TOP_HALF = 4, 12
LOW_HALVES, TOP_HALVES = range(16, 64, 8), range(20, 64, 8)


class Test(NamedTuple):
    """A question about one of those words."""

    word: int
    jump: int
    value: int
    mask: int = _ALL_BITS


def equals(word: int, value: int, mask: int = _ALL_BITS) -> Test:
    return Test(word, _EQUAL, value, mask)


def at_least(word: int, value: int) -> Test:
    return Test(word, _AT_LEAST, value)


def has_bits(word: int, bits: int) -> Test:
    return Test(word, _HAS_BITS, bits)


IS_OURS = equals(LOW_HALVES[5], OWN_CALL_MARK)


def give(action: int) -> bytes:
    return _LINE.pack(_GIVE, 0, 0, action)


def _branch(test: Test, rules: bytes, if_holds: bool) -> bytes:
    mask = _LINE.pack(_MASK, 0, 0, test.mask) * (test.mask != _ALL_BITS)
    lines = len(rules) // _LINE.size
    jump = _LINE.pack(test.jump, *((0, lines) if if_holds else (lines, 0)), test.value)
    return _LINE.pack(_LOAD, 0, 0, test.word) + mask + jump + rules


def unless(test: Test, *rules: bytes) -> bytes:
    return _branch(test, b"".join(rules), if_holds=False)


def when(test: Test, *rules: bytes) -> bytes:
    return _branch(test, b"".join(rules), if_holds=True)


def from_size(argument: int, size: int) -> bytes:
    """Notifies if that argument, in both its halves, is at least so large."""
    tests = at_least(LOW_HALVES[argument], size), at_least(TOP_HALVES[argument], 1)
    return b"".join(when(test, give(NOTIFY)) for test in tests)


def on(calls: Iterable[str], *rules: bytes) -> bytes:
    numbers, body = [NUMBERS[name] for name in calls], b"".join(rules)
    jumps = (
        _LINE.pack(_EQUAL, left, 0 if left else len(body) // _LINE.size, number)
        for left, number in zip(reversed(range(len(numbers))), numbers, strict=True)
    )
    return _LINE.pack(_LOAD, 0, 0, 0) + b"".join(jumps) + body
