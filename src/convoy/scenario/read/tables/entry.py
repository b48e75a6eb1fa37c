"""What a scenario says about a table."""

from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta, Struct

Mark = Literal[".", ","]
Units = dict[str, str] | Literal["inputs"]
"""Of the columns that state none: by name, or that each is in the unit of what it feeds."""


class TableEntry(Struct, frozen=True):
    """One `[tables.NAME]` entry."""

    file: Path
    interpolation: Literal["linear", "hold"] = "linear"
    extend: bool = False
    time: str | None = None  # the time column's heading
    time_unit: str | None = None
    decimal: Mark | None = None
    sheet: str | None = None  # of a workbook
    named_values: tuple[str | int, ...] = ()  # an MDF file's codes that are values, by name or number
    named_gaps: tuple[str | int, ...] = ()  # and those that are no sample
    units: Units = {}
    range: str | None = None
    max_gap: Annotated[float, Meta(gt=0)] | None = None  # seconds between the samples around missing ones
    round_times: Annotated[float, Meta(ge=0, le=1e9)] | None = None  # seconds; 0 leaves them as written
    start: Annotated[float, Meta(ge=-1e15, le=1e15)] = 0.0  # the table's time at row 0, in seconds


def by_name(units: Units) -> dict[str, str]:
    return units if isinstance(units, dict) else {}
