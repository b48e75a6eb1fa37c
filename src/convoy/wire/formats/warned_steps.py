"""In which steps a group's units answered Warning. This travels beside their rows, and is mostly empty."""

from typing import Annotated

from msgspec import DecodeError, Meta, msgpack

from convoy.scenario.model import limits

HIDDEN = limits.UNITS
"""Added to a unit's place, it stands for the steps, or the start, of which its host keeps that to itself."""

# By a unit's place in its group: a bit for each step of a block, from the lowest of the first byte on.
_Bits = dict[Annotated[int, Meta(ge=0, lt=HIDDEN + limits.UNITS)], bytes]
Warned = bytes  # those, encoded, so that a message which waits takes no more room than it had on the wire


def pack(bits: dict[int, int]) -> Warned:
    packed = {unit: own.to_bytes((own.bit_length() + 7) // 8, "little") for unit, own in bits.items()}
    return msgpack.encode(packed) if packed else b""


def unpack(warned: Warned, unit_count: int) -> dict[int, int]:
    try:
        bits = msgpack.decode(warned, type=_Bits)
    except DecodeError as error:
        raise ValueError(f"a block's warnings make no sense: {error}") from None
    if any(unit % HIDDEN >= unit_count for unit in bits):
        raise ValueError("a block has warnings of a unit that its group lacks")
    return {unit: int.from_bytes(own, "little") for unit, own in bits.items()}


def joined(blocks: list[tuple[int, dict[int, int]]], first_step: int) -> dict[int, int]:
    """One block from this step on. Each of the others has a first step, and replaces all from there on.

    It joins bytes, since whole numbers would be copied once for each block.
    """
    units = {unit: bytearray() for _, bits in blocks for unit in bits}
    for step, bits in blocks:
        at, odd = divmod(max(step - first_step, 0), 8)
        for unit, held in units.items():
            kept = held[at] % (1 << odd) if at < len(held) else 0
            own = kept | _shifted(bits.get(unit, 0), min(step - first_step, odd))
            held[at:] = bytes(max(at - len(held), 0)) + own.to_bytes((own.bit_length() + 7) // 8, "little")
    return {unit: own for unit, held in units.items() if (own := int.from_bytes(held, "little"))}


class WarnedSteps:
    """A sliding range of steps. A block is a whole number a unit, whose lowest bit is its first step."""

    def __init__(self, first_step: int) -> None:
        self._first_step = first_step
        self._bits: dict[int, int] = {}

    def put(self, first_step: int, count: int, bits: dict[int, int]) -> None:
        """Replaces what it had of these steps."""
        for unit in self._bits.keys() | bits.keys() if bits or self._bits else ():
            mask, at = (1 << count) - 1, first_step - self._first_step
            kept = self._bits.get(unit, 0) & ~_shifted(mask, at)
            self._bits[unit] = kept | _shifted(bits.get(unit, 0) & mask, at)

    def get(self, first_step: int, count: int) -> dict[int, int]:
        mask, at = (1 << count) - 1, first_step - self._first_step
        return {unit: own for unit, bits in self._bits.items() if (own := _shifted(bits, -at) & mask)}

    def keep(self, first_step: int) -> None:
        """Forgets earlier steps."""
        if (by := first_step - self._first_step) > 0:
            self._first_step = first_step
            if self._bits:
                self._bits = {unit: rest for unit, bits in self._bits.items() if (rest := bits >> by)}


def _shifted(bits: int, by: int) -> int:
    return bits << by if by >= 0 else bits >> -by
