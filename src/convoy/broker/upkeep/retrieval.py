"""Brings back what the archives know of a batch, where a restore has made the brokers forget it.

A run may have several versions: its log's, and one in each index of its batch's folder. The fullest counts.
"""

import logging
import math
from collections.abc import Collection
from contextlib import suppress
from typing import NamedTuple, cast

from msgspec import msgpack

from convoy.broker.archive.files import Index, Key, Members, Part, kind_of
from convoy.broker.archive.folder import Folder, look_into
from convoy.broker.archive.stores import Missing, Spoilt
from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.backlog import Stage
from convoy.broker.directory.entries import Archived, Cancelled, Deleted, Paused
from convoy.broker.runs.status import Surveyor
from convoy.broker.upkeep.ownership import Access
from convoy.broker.upkeep.sealing import Sealer, deleted_numbers, new_index, number_of
from convoy.errors import Unavailable
from convoy.wire.messages.requests import Act
from convoy.wire.messages.status import ENDED, RunStatus

log = logging.getLogger(__name__)


class Unended(Exception):
    """Some run of the batch must end first."""


class _Worth(NamedTuple):
    """Of one version of a run. The greater is the fuller."""

    is_finished: bool
    last_step: float
    has_rows: bool = True
    is_whole: bool = True


_Versions = dict[int, _Worth]  # by the run's number
_NOTHING = _Worth(False, -math.inf)
_UNKNOWN = _Worth(True, math.inf)


def _worth(status: RunStatus) -> _Worth:
    """Of unfinished versions, one that withholds rows as wrong is the fullest: others have not noticed."""
    if status.state == "failed" and status.confirmed_step is not None:
        return _Worth(False, math.inf)
    return _Worth(status.state == "finished", -2 if status.served_step is None else status.served_step)


def _act(cluster: Cluster) -> Act:
    return Act("a request that a restore has undone", cluster.unix_s())


async def _versions(cluster: Cluster, folder: Folder, sound: set[str]) -> dict[str, _Versions]:
    """By index, the sealed one first: those of the runs that nobody has deleted."""
    seal, deleted = cluster.directory.seals.get(folder.batch), deleted_numbers(cluster, folder.batch)
    sealed, rows_count = seal and seal.index, not seal or seal.has_rows or seal.was_found
    # A piece that they all share cannot tell them apart, so a deletion from a large batch reads few.
    shared = set.intersection(*map(Index.files, folder.indexes.values())) if sealed in folder.indexes else ()
    found: dict[str, _Versions] = {}
    for file in sorted(folder.indexes, key=lambda file: file != sealed):
        index, own = folder.indexes[file], found.setdefault(file, {})
        needed = (piece for piece in index.all_pieces() if kind_of(piece.file) != "exchange")
        broken = {n for piece in needed if piece.file not in sound for n in piece.numbers}
        absent, rowless = deleted.union(index.without), set(index.rowless)
        for piece in index.pieces.get("status", ()):
            statuses: Members = {}
            try:
                if piece.file not in shared:
                    statuses = await cluster.archive.load(index.batch, piece.file, folder.holders(piece.file))
            except Missing:
                broken.update(piece.numbers)
            for number in (each for each in piece.numbers if each not in absent):
                data = statuses.get((number, 0))
                worth = _worth(msgpack.decode(data, type=RunStatus)) if data else _UNKNOWN
                has_rows = rows_count and index.has_rows and number not in rowless and number not in broken
                own[number] = _Worth(worth.is_finished, worth.last_step, has_rows, number not in broken)
            await cluster.tasks.pause()
    return found


def _whole(versions: _Versions) -> _Versions:
    return {number: worth for number, worth in versions.items() if worth.is_whole}


async def may_be_fuller(cluster: Cluster, folder: Folder, file: str, sealed: Index) -> bool:
    """Whether a file shows that a run, which is not deleted, may have a fuller version than is sealed."""
    if (other := folder.indexes.get(file)) and other.ended_at != sealed.ended_at:
        return any(kind_of(each) == "status" for each in other.files() - folder.present())
    if (kind := kind_of(file)) in (None, "index", "table") or (kind == "exchange" and not sealed.has_rows):
        return False
    named = map(Index.files, folder.indexes.values())
    if kind not in ("status", "rows") and any(file in own and own <= folder.present() for own in named):
        return False  # its version's statuses and rows say more
    deleted = deleted_numbers(cluster, folder.batch)
    pieces = (piece for index in folder.indexes.values() for piece in index.all_pieces())
    if any(piece.file == file and deleted.issuperset(piece.numbers) for piece in pieces):
        return False  # so it need not be readable
    with suppress(Missing):
        for key, data in (await cluster.archive.load(folder.batch, file, folder.holders(file))).items():
            if key[0] not in deleted and await _adds_to(cluster, sealed, cast(Part, kind), key, data):
                return True
            await cluster.tasks.pause()
    return False


async def _adds_to(cluster: Cluster, sealed: Index, part: Part, key: Key, data: bytes) -> bool:
    (number, step), held = key, _NOTHING
    async for _, status in cluster.archive.members(sealed, "status", number):
        held = _worth(msgpack.decode(status, type=RunStatus))
    if part == "status":
        return _worth(msgpack.decode(data, type=RunStatus)) > held
    if part == "rows":
        return step > held.last_step or number in sealed.rowless
    own = cluster.archive.members(sealed, part, number)
    return not held.is_finished and data not in [each async for _, each in own]


async def _repeat_deletions(cluster: Cluster, folder: Folder) -> None:
    recorded = {number for index in folder.indexes.values() for number in index.deleted}
    for number in sorted(recorded - deleted_numbers(cluster, folder.batch)):
        await cluster.directory_log.propose(Deleted(folder.batch, number - 1, _act(cluster)))


async def repeat_cancellation(cluster: Cluster, index: Index) -> None:
    """Of the first cancelled run of a batch that is sealed by now, so that the list of batches names it."""
    for piece in () if index.batch in cluster.directory.cancellations else index.pieces.get("status", ()):
        with suppress(Missing):
            for (number, _), data in (await cluster.archive.load(index.batch, piece.file)).items():
                if (status := msgpack.decode(data, type=RunStatus)).cancelled_by and status.cancelled_at:
                    act = Act(status.cancelled_by, status.cancelled_at)
                    await cluster.directory_log.propose(Cancelled(index.batch, number - 1, act))
                    return
        await cluster.tasks.pause()


async def _adopt(cluster: Cluster, file: str, index: Index, old: Archived | None) -> None:
    replaces = old.index if old else None
    seal = Archived(index.batch, file, index.ended_at, index.has_rows, replaces, was_found=True)
    await cluster.directory_log.propose(seal)
    if cluster.directory.seals.get(index.batch) == seal:
        await repeat_cancellation(cluster, index)
    log.warning("a batch was found again in the archive", extra={"batch": index.batch})


async def fullest(cluster: Cluster, folder: Folder) -> str:
    """The index to begin with, where the brokers have nothing. What others add to it is retrieved later."""
    versions = await _versions(cluster, folder, folder.present())
    return max(versions, key=lambda file: sorted(_whole(versions[file]).values(), reverse=True))


async def find_again(cluster: Cluster, batch: str) -> bool:
    """Looks for the seal of a batch whose logs were dropped. False only if it is sure that there is none."""
    if not any(beat.has_archive for beat in cluster.peers.beats.values()):
        return False
    readable, troubles = await cluster.archive.stores.roll_call()
    folder = await look_into(cluster.archive, batch, readable)
    if folder.indexes:
        await _repeat_deletions(cluster, folder)
        await _adopt(cluster, file := await fullest(cluster, folder), folder.indexes[file], None)
    elif folder.error or troubles:
        raise folder.error or Unavailable(troubles[0])
    return bool(folder.indexes)


class Retriever:
    """Sees to it that a batch's seal has the fullest version of each of its runs."""

    def __init__(self, cluster: Cluster, surveyor: Surveyor, sealer: Sealer) -> None:
        self._cluster = cluster
        self._directory = cluster.directory
        self._surveyor = surveyor
        self._sealer = sealer

    async def retrieve(self, folder: Folder, access: Access) -> bool:
        """False if the archives have nothing that the brokers lack. Raises Unended."""
        cluster, batch = self._cluster, folder.batch
        await _repeat_deletions(cluster, folder)
        seal = self._directory.seals.get(batch)
        if seal and seal.index in folder.indexes:
            for number in folder.indexes[seal.index].without:  # it does not say that anybody deleted these
                if self._directory.fate(f"{batch}-{number}") == "committed":
                    await cluster.directory_log.propose(Deleted(batch, number - 1, is_inferred=True))
        if not folder.indexes.keys() - {seal and seal.index}:
            return False
        if seal and seal.index not in folder.indexes:
            if folder.error or cluster.archive.stores.all.keys() - folder.listings:  # it may still be there
                return False
            await _adopt(cluster, file := await fullest(cluster, folder), folder.indexes[file], seal)
            return True
        return await self._choose(folder, access, seal, folder.present())

    async def _choose(self, folder: Folder, access: Access, seal: Archived | None, sound: set[str]) -> bool:
        """An archived version wins a tie with a log's, as it was shown first."""
        cluster, sealed = self._cluster, seal.index if seal else ""
        versions = await _versions(cluster, folder, sound)
        versions = {file: own if file == sealed else _whole(own) for file, own in versions.items()}
        best: _Versions = {}
        sources: dict[int, str] = {}
        for file, own in versions.items():
            for number, worth in own.items():
                if worth > best.get(number, _NOTHING):
                    best[number], sources[number] = worth, file
        may_be_trial = all(index.is_unclaimed for index in folder.indexes.values())  # which stops no real run
        final = {number: worth for number, worth in best.items() if worth.is_finished or not may_be_trial}
        held = versions[sealed] if seal else await self._ends(folder.batch, final)
        from_logs = {number for number, worth in held.items() if worth > best.get(number, _NOTHING)}
        sources = {number: file for number, file in sources.items() if number not in from_logs}
        if not (others := set(sources.values()) - {sealed}):
            return False
        # Logs that lack nothing are dropped only for files that every archive has been shown to hold.
        as_it_is = [file for file, own in versions.items() if own == best != held and not from_logs][:1]
        tables = {piece.file for file in as_it_is for piece in folder.indexes[file].pieces.get("table", ())}
        taken = {number: folder.indexes[file] for number, file in sources.items()}
        replayable = set() if seal else await self._only_logs_can_replay(folder, taken, held, sound)
        if replayable or (not seal and not tables <= sound):  # a log may have the last sound copy
            as_it_is = []
        if not as_it_is and (folder.error or access.trouble):
            raise folder.error or Unavailable(access.trouble)
        if damaged := await self._damaged(folder, as_it_is or others, sound):
            return await self._choose(folder, access, seal, sound - damaged)
        if as_it_is:
            await _adopt(cluster, as_it_is[0], folder.indexes[as_it_is[0]], seal)
            return True
        batch = self._directory.undeleted(folder.batch)
        ended_at = cluster.unix_s() if from_logs else max(each.ended_at for each in taken.values())
        index = new_index(cluster, batch, ended_at, access)
        index.without = sorted(set(range(1, batch.runs + 1)).difference(taken, from_logs))
        await _adopt(cluster, await self._sealer.gather(batch, index, taken, replayable), index, seal)
        return True

    async def _only_logs_can_replay(
        self, folder: Folder, taken: dict[int, Index], ends: _Versions, sound: set[str]
    ) -> set[int]:
        """The runs whose archived exchange cannot be read, and whose log has one that fits in its place.

        There are none if the batch would then wait for a missing file, for the sake of other runs' exchanges.
        """
        found: set[int] = set()
        for index in folder.indexes.values():
            for piece in (each for each in index.pieces.get("exchange", ()) if each.file not in sound):
                lacking = [number for number in piece.numbers if taken.get(number) is index]
                for number in lacking:
                    if ends.get(number, _NOTHING).last_step >= 0 and await self._sealer.is_as_logged(
                        index, number
                    ):
                        found.add(number)
                try:
                    with suppress(Spoilt):
                        await self._cluster.archive.stores.get(folder.batch, piece.file, folder.listings)
                except Missing:
                    if not found.issuperset(lacking):
                        return set()
        return found

    async def _ends(self, batch: str, archived: _Versions) -> _Versions:
        """Of the logs, once none of them can still come to more than the archives have.

        A run that the archives show to have ended unfinished is stopped again for that.
        """
        cluster, directory = self._cluster, self._directory
        ends: _Versions = {}
        is_open, must_pause, to_cancel = False, False, list[int]()
        for status in await self._surveyor.outcomes(directory.runs_of(directory.batches[batch])):
            number, is_waiting = number_of(status.id), directory.stage(status.id) is Stage.WAITING
            if status.state in ENDED:
                ends[number] = _worth(status)
            elif number not in archived:
                is_open = True
            elif not archived[number].is_finished and not (is_waiting and batch in directory.pauses):
                is_open = True
                if is_waiting:
                    must_pause = True
                elif not directory.cancellation(status.id):
                    to_cancel.append(number - 1)
        propose, act = cluster.directory_log.propose, _act(cluster)
        if must_pause:  # first, or each cancellation would let another run in
            await propose(Paused(batch, act))
        for proposal in [cluster.tasks.begin(propose(Cancelled(batch, index, act))) for index in to_cancel]:
            await proposal
        if is_open:
            raise Unended
        return ends

    async def _damaged(self, folder: Folder, indexes: Collection[str], sound: set[str]) -> set[str]:
        damaged = set()
        for file in sorted(sound & {file for each in indexes for file in folder.indexes[each].files()}):
            try:
                await self._cluster.archive.stores.get(folder.batch, file, folder.holders(file))
            except Missing:
                damaged.add(file)
        return damaged
