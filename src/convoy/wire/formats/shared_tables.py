"""Input tables that several runs of a batch share. Their numbers are sent and stored once.

A scenario or a stored job has such a table with no times and no values, and a `shared` number in their place.
"""

import threading
from collections.abc import Callable, Mapping
from typing import TypeVar

from msgspec import Struct, structs

from convoy.scenario.model.definition import Series
from convoy.scenario.model.plan import Table
from convoy.wire.formats.cache import Cache
from convoy.wire.formats.records import Job

T = TypeVar("T", Series, Table)

CACHED_BYTES = 128 << 20


class Numbers(Struct, frozen=True, array_like=True):
    """A table's times and values. They are stored, as the first record of a log of their own."""

    times_s: bytes
    values: bytes

    @property
    def size_bytes(self) -> int:
        return len(self.times_s) + len(self.values)

    def put_in(self, table: T) -> T:
        return structs.replace(table, times_s=self.times_s, values=self.values)


NOTHING = Numbers(b"", b"")


def with_numbers(job: Job, numbers: Mapping[str, Numbers]) -> Job:
    """The job with these numbers in the tables of those names, and with no `shared` ones."""
    tables = tuple(numbers[t.name].put_in(t) if t.name in numbers else t for t in job.plan.tables)
    return structs.replace(job, plan=structs.replace(job.plan, tables=tables), shared={})


def without_shared(job: Job, shared: dict[str, int]) -> Job:
    return structs.replace(with_numbers(job, dict.fromkeys(shared, NOTHING)), shared=shared)


class TableCache:
    """Completes jobs for blocking code, whose threads then fetch each table once between them."""

    def __init__(self) -> None:
        self._cache: Cache[tuple[str, int], Numbers] = Cache(CACHED_BYTES)
        self._fetching = threading.Lock()

    def complete(self, job: Job, fetch: Callable[[int], Numbers]) -> Job:
        def numbers_of(number: int) -> Numbers:
            key = (job.batch, number)
            if numbers := self._cache.get(key):
                return numbers
            with self._fetching:
                numbers = self._cache.get(key) or fetch(number)
                self._cache.put(key, numbers, numbers.size_bytes)
            return numbers

        return with_numbers(job, {name: numbers_of(number) for name, number in job.shared.items()})
