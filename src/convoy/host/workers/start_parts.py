"""Puts together a Start that came in parts."""

from dataclasses import dataclass, field
from itertools import starmap, zip_longest

from convoy.scenario.semantics.initialisation import Gaps
from convoy.wire.messages.stepping import Start, StartPart, round_bytes


@dataclass(slots=True)
class StartParts:
    """Those of one copy so far."""

    size_bytes: int = 0
    inputs: list[bytes] = field(default_factory=list)
    gaps: list[Gaps] = field(default_factory=list)

    def add(self, part: StartPart) -> None:
        self.inputs += part.inputs
        self.gaps += part.gaps
        self.size_bytes += sum(starmap(round_bytes, zip_longest(part.inputs, part.gaps)))

    def complete(self, start: Start) -> None:
        if start.beginning:
            start.beginning.inputs[:0] = self.inputs
            start.beginning.gaps[:0] = self.gaps
