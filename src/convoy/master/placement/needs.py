"""What runs queue for.

A need is a supplier's name, for a place on its hosts, or "supplier/model", for that model or its seats.
"""

from collections.abc import Collection, Set
from typing import NamedTuple


class Wait(NamedTuple):
    """The needs for which a run without places waits."""

    asked: Set[str] = frozenset()  # it is in line for these
    lacking: Set[str] = frozenset()  # these hold it back for more than a short turn on busy hosts


def of_model(supplier: str, model: str) -> str:
    return f"{supplier}/{model}"


def of_run(models: Collection[str]) -> set[str]:
    return {*models, *suppliers(models)}


def suppliers(models: Collection[str]) -> list[str]:
    return sorted({model.partition("/")[0] for model in models})
