"""A file that the relay and the fleet's commands both map: who is cut, how far away, and what each has sent.

The relay looks at it before every write, so a cut holds from the moment that it is set.
"""

import mmap
import os
from pathlib import Path

FAR = 8192  # added to a host's slot, for its round trip to the sites that are not its own
SLOTS = 2 * FAR
_WORDS = 8  # a slot is the struct Slot of native/line.c
_CUT, _SENT, _RECEIVED, _ROUND_TRIP_NS, _SIDE = range(5)


class RelayControls:
    """Reads and writes the mapped file."""

    def __init__(self, path: Path) -> None:
        fd = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        try:
            os.ftruncate(fd, SLOTS * _WORDS * 8)
            self.memory = mmap.mmap(fd, 0)
        finally:
            os.close(fd)
        self._words = memoryview(self.memory).cast("Q")

    def is_cut(self, slot: int) -> bool:
        return bool(self._words[slot * _WORDS + _CUT])

    def set_cut(self, slot: int, cut: bool) -> None:
        self._words[slot * _WORDS + _CUT] = cut

    def set_side(self, slot: int, side: int) -> None:
        """Nodes on different sides do not reach each other. One on side 0 reaches all."""
        self._words[slot * _WORDS + _SIDE] = side

    def parts(self, one: int, other: int) -> bool:
        sides = {self._words[slot * _WORDS + _SIDE] for slot in (one, other)} - {0}
        return self.is_cut(one) or self.is_cut(other) or len(sides) > 1

    def round_trip_ms(self, slot: int) -> float:
        """Of the connections that this node dials; for a broker, of those to other sites."""
        return self._words[slot * _WORDS + _ROUND_TRIP_NS] / 1e6

    def set_round_trip_ms(self, slot: int, round_trip_ms: float, between_sites_ms: float = 0.0) -> None:
        self._words[slot * _WORDS + _ROUND_TRIP_NS] = round(round_trip_ms * 1e6)
        self._words[(slot + FAR) * _WORDS + _ROUND_TRIP_NS] = round((round_trip_ms + between_sites_ms) * 1e6)

    def sent_bytes(self, slot: int) -> int:
        """On the connections that this node dialled."""
        return self._words[slot * _WORDS + _SENT]

    def received_bytes(self, slot: int) -> int:
        return self._words[slot * _WORDS + _RECEIVED]
