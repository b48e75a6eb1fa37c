"""Tables that have a row for every step, so that nothing is interpolated; see docs/tables-and-sweeps.md."""

import csv
import math
from pathlib import Path
from typing import Any


def columns(scenario: dict[str, Any], folder: Path) -> dict[str, list[float]]:
    """By `TABLE.COLUMN`. The time, in seconds, comes first in each file."""
    found = {}
    steps = round(scenario["stop"] / scenario["step"])
    for name, table in scenario.get("tables", {}).items():
        path = folder / table["file"]
        try:
            headings, *rows = csv.reader(path.read_text().splitlines())
            times, *values = ([float(cell) for cell in column] for column in zip(*rows, strict=True))
        except (OSError, ValueError) as error:
            raise ValueError(f"{path}: the checker knows only plain CSV files: {error}") from None
        if len(times) <= steps or not all(
            math.isclose(time_s / scenario["step"], k, abs_tol=1e-6) for k, time_s in enumerate(times)
        ):
            raise ValueError(f"{path}: the checker knows only tables with one row for each step")
        for heading, column in zip(headings[1:], values, strict=True):
            found[f"{name}.{heading.partition('[')[0].strip()}"] = column
    return found
