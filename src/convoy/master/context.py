"""What all the runs of one broker share."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from convoy.master.copy import Copy
from convoy.master.forecasts import Forecasts
from convoy.master.hosts import Hosts
from convoy.master.seating import Seating
from convoy.wire.hosting import Message

if TYPE_CHECKING:
    from convoy.master.run import Run


@dataclass(slots=True)
class Context:
    broker: str
    send: Callable[[str, Message], None]
    hosts: Hosts
    seating: Seating = field(default_factory=Seating)
    copies: dict[str, tuple[Run, Copy]] = field(default_factory=dict)
    forecasts: Forecasts = field(default_factory=Forecasts)
    lag_s: float = 0.0  # how long events wait for this broker, beyond what they do when it has CPU to spare
    save_gap_s: float = 0.0  # between a run's records that are not full
    now_s: float = 0.0  # the monotonic time of the event in hand
    unix_offset_s: float = 0.0

    @property
    def unix_s(self) -> float:
        return self.now_s + self.unix_offset_s
