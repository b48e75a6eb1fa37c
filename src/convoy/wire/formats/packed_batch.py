"""A batch's scenarios on their way to a broker, and its jobs on their way back.

A sweep's cases are much alike, so both shrink a lot.
"""

from collections import Counter
from collections.abc import Sequence

import msgspec
import zstandard
from msgspec import Raw, Struct, structs

from convoy import capabilities
from convoy.errors import Refused
from convoy.scenario.model import limits
from convoy.scenario.model.definition import Scenario, Series
from convoy.scenario.model.plan import Column
from convoy.wire.formats.records import Job
from convoy.wire.formats.shared_tables import NOTHING, Numbers, with_numbers

MAX_BATCH_BYTES = 1 << 30  # of a batch's scenarios with each different table, before compression
PART_BYTES = 8 << 20  # of the jobs in one part, before compression and apart from the last
_SHARED_FROM_BYTES = 16 << 10  # a smaller table is not worth a log of its own


class Entry(Struct, array_like=True, gc=False):
    """One scenario, with its shared tables taken out."""

    scenario: Raw  # still encoded, so that a broker can take them a few at a time
    shared: dict[str, int]  # by table: its place in `Parcel.tables`


class Parcel(Struct, array_like=True):
    """A batch's scenarios, and each shared table once."""

    entries: list[Entry]
    tables: list[Numbers]
    needs: capabilities.Needs = ()  # of the scenarios

    def scenario(self, index: int) -> Scenario:
        """With the numbers of all its tables."""
        scenario = self.bare_scenario(index)
        shared = {
            name: self.tables[number].put_in(scenario.tables[name])
            for name, number in self.entries[index].shared.items()
        }
        return structs.replace(scenario, tables=scenario.tables | shared)

    def bare_scenario(self, index: int) -> Scenario:
        entry, place = self.entries[index], f"scenario {index + 1} of the batch is malformed"
        try:
            scenario = _decode_scenario(entry.scenario)
        except (msgspec.MsgspecError, UnicodeDecodeError, RecursionError) as error:
            raise Refused(f"{place}: {error}") from None
        if not entry.shared.keys() <= scenario.tables.keys():
            raise Refused(f"{place}: it lacks a shared table")
        return scenario


_decode_scenario = msgspec.msgpack.Decoder(Scenario).decode


def _compressor() -> zstandard.ZstdCompressor:
    settings = zstandard.ZstdCompressionParameters.from_level(3, window_log=25, enable_ldm=True)
    return zstandard.ZstdCompressor(compression_params=settings)


def shared_tables(scenarios: Sequence[Scenario]) -> list[Numbers]:
    """Those that are large and used more than once, in the order of their first use."""
    uses = Counter(_numbers(table) for scenario in scenarios for table in scenario.tables.values())
    return [
        numbers for numbers, count in uses.items() if count > 1 and numbers.size_bytes >= _SHARED_FROM_BYTES
    ]


def _numbers(table: Series) -> Numbers:
    """A table that was built wrongly in Python is left for the broker to refuse."""
    parts = getattr(table, "times_s", None), getattr(table, "values", None)
    return Numbers(table.times_s, table.values) if all(type(part) is bytes for part in parts) else NOTHING


def pack_scenarios(scenarios: Sequence[Scenario]) -> bytes:
    """The `scenarios` of a Submit or Check."""
    _check_size(len(scenarios), 0)
    parcel = Parcel([], shared_tables(scenarios), capabilities.needs(list(scenarios)))
    places = {numbers: place for place, numbers in enumerate(parcel.tables)}
    size_bytes = sum(numbers.size_bytes for numbers in parcel.tables)
    for scenario in scenarios:
        tables = scenario.tables
        shared = {name: places[key] for name, table in tables.items() if (key := _numbers(table)) in places}
        bare = structs.replace(
            scenario, tables=tables | {name: NOTHING.put_in(tables[name]) for name in shared}
        )
        parcel.entries.append(Entry(Raw(msgspec.msgpack.encode(bare, enc_hook=_plain)), shared))
        size_bytes += len(parcel.entries[-1].scenario)
        _check_size(1, size_bytes)  # before they fill the memory
    return _compressor().compress(msgspec.msgpack.encode(parcel))


def _plain(value: object) -> object:
    """Scenarios that are built in Python often hold numpy's numbers and arrays."""
    if not hasattr(value, "tolist"):
        raise Refused(f"a scenario cannot hold a {type(value).__name__}; use numbers, text and lists")
    return value.tolist()


def unpack_scenarios(packed: bytes) -> Parcel:
    try:
        _check_size(1, zstandard.frame_content_size(packed))
        parcel = msgspec.msgpack.decode(zstandard.decompress(packed), type=Parcel)
    except (zstandard.ZstdError, msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Refused(f"the batch is damaged: {error}") from error
    capabilities.require(parcel.needs, "this batch", "a broker")
    _check_size(len(parcel.entries), 0)
    limits.require(len(parcel.tables), limits.SCENARIOS, "shared tables in a batch")
    used = {number for entry in parcel.entries for number in entry.shared.values()}
    if used != set(range(len(parcel.tables))):
        raise Refused("the batch is damaged: its scenarios do not use the tables that came with them")
    return parcel


def _check_size(count: int, size_bytes: int) -> None:
    if not 1 <= count <= limits.SCENARIOS:
        raise Refused(f"a batch holds 1 to {limits.SCENARIOS:,} scenarios, and this one has {count:,}")
    if size_bytes > MAX_BATCH_BYTES:
        raise Refused(
            f"the scenarios and their tables take more than the {MAX_BATCH_BYTES >> 20:,} MiB that a batch "
            "may take; submit them in several batches"
        )


def pack_part(jobs: Sequence[bytes]) -> bytes:
    """Encoded jobs of waiting runs, as they are stored. Each takes about as much as is its own."""
    return zstandard.compress(msgspec.msgpack.encode(list(map(Raw, jobs))))


def unpack_part(packed: bytes) -> list[Raw]:
    return msgspec.msgpack.decode(zstandard.decompress(packed), type=list[Raw])


class JobPacker:
    """Compresses encoded jobs one at a time, each with the help of those before it."""

    def __init__(self) -> None:
        self._stream = _compressor().compressobj()

    def pack(self, job: bytes) -> bytes:
        return self._stream.compress(job) + self._stream.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK)


def unpack_jobs(packed: Sequence[bytes], tables: Sequence[Numbers]) -> list[Job]:
    """Jobs with the same columns share them, as those of wide models are most of a job."""
    stream, decode = zstandard.ZstdDecompressor().decompressobj(), msgspec.msgpack.Decoder(Job).decode
    known: dict[bytes, tuple[Column, ...]] = {}
    jobs = []
    for piece in packed:
        job = decode(stream.decompress(piece))
        capabilities.require(job.plan.needs, job.plan.name)
        columns = known.setdefault(msgspec.msgpack.encode(job.plan.columns), job.plan.columns)
        job = structs.replace(job, plan=structs.replace(job.plan, columns=columns))
        jobs.append(with_numbers(job, {name: tables[number] for name, number in job.shared.items()}))
    return jobs
