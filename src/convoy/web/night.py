"""A batch at a glance."""

import time
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
from msgspec import Struct

from convoy.client.api import Client
from convoy.client.base.parallel import in_parallel
from convoy.client.base.wording import warned
from convoy.client.progress.overview import Overview, overview, times_left_s
from convoy.web import large_batch
from convoy.web.large_batch import Tally
from convoy.wire.formats.cache import Cache
from convoy.wire.messages.requests import GetRunIds, RunIds
from convoy.wire.messages.status import ENDED, UNSETTLED, RunStatus, State

PAGE_RUNS = 50  # the broker gathers one page in one pass of its event loop
# Pages set out at a steady pace, and do not wait for each other: without a majority, each takes seconds.
_PAGE_GAP_S = 0.012
_PAGES_AT_ONCE = 64
_CACHE_BYTES = 48 << 20
_RUN_BYTES = 1500
_REBUILD_BYTES = 400
_SHARED_S = 1.0  # for so long, or a few times what it took to gather, a status serves all who look
_REST = 3
_TALLIES = 16
_LISTED_LIVE = 2000  # of a large batch


class Row(Struct, omit_defaults=True):
    """One run in the batch's list."""

    id: str
    name: str
    state: State
    saved_step: int | None
    steps: int
    computed_step: int | None = None  # if that is further than `saved_step`
    steps_per_s: float | None = None
    took_s: float | None = None
    remaining_s: float | None = None
    gain: float | None = None  # steps a round trip, in its slowest loop
    waiting_for: list[str] = []
    held_up: str | None = None
    repeated_step: int | None = None  # once it waits only for its second computation
    error: str | None = None
    recoveries: int = 0
    moves: int = 0
    stopped_by: str | None = None
    cancelled_by: str | None = None
    cancelled_at: float | None = None
    warned: str = ""
    is_coupled: bool = False  # within a band, and so not exact
    is_paused: bool = False


class Rebuild(Struct):
    """All of a batch's recoveries, or moves, at one supplier."""

    kind: str  # "recovery" or "move"
    supplier: str
    units: int = 0
    runs: int = 0
    longest_s: float = 0.0
    run: str = ""  # in which it took longest


class Night(Struct):
    """All that the page of a batch shows."""

    now: float  # Unix times, by the broker's clock
    started_at: float | None
    ended_at: float | None
    overview: Overview
    others_remaining_s: float | None  # of the runs that are not stalled
    rebuilds: list[Rebuild]
    runs: list[Row]
    left_out: int = 0  # the runs of a large batch that only `overview` counts
    waits: str = ""  # why its first queued run does, if none is under way


class _Seen(NamedTuple):
    """A run's cached status."""

    status: RunStatus  # with only the units that were rebuilt
    gain: float | None
    good_until_s: float


class Nights:
    """Gathers batches' statuses, and caches them."""

    def __init__(self) -> None:
        self._seen: Cache[str, _Seen] = Cache(_CACHE_BYTES)
        self._tallies: Cache[str, Tally] = Cache(_TALLIES << 20)

    def night(self, client: Client, batch: str) -> Night:
        ids, tally = self._tally(client, batch)
        if not tally:
            return self._night(client, ids)
        summary = client.statuses([batch], brief=True, summary=True)
        night = self._night(client, _listed(ids, summary.runs, tally))
        whole = night.overview = overview(summary.runs, unlisted=next(iter(summary.unlisted), None))
        whole.recoveries = tally.recoveries + sum(
            len(r.recoveries) for r in summary.runs if r.state not in ENDED
        )
        if whole.states.keys() & {"queued", "running", "stalled"} == {"queued", "running"} and whole.done:
            idle_s = tally.idle_s(summary.runs, sum(whole.states.get(state, 0) for state in ENDED))
            age_s = night.started_at and night.now - night.started_at - tally.paused_s(summary.runs) - idle_s
            whole.remaining_s = age_s and age_s * (1 / whole.done - 1)
        if summary.unlisted and not whole.states.keys() & {"running", "stalled"}:
            night.waits = night.waits or summary.unlisted[0].waits_for
        night.ended_at = tally.ended_at if tally.verdicts.total() == len(ids) else None
        night.others_remaining_s, night.left_out = None, len(ids) - len(night.runs)
        return night

    def _tally(self, client: Client, batch: str) -> tuple[list[str], Tally | None]:
        """The batch's runs and, if it is large, their tally."""
        runs = _runs(client, batch)
        if (size := len(runs.ids)) <= large_batch.LISTED_RUNS:
            return runs.ids, None
        if (tally := self._tallies.get(batch)) is None or tally.size != size:
            self._tallies.put(batch, tally := Tally(runs.ids), 1 << 20)
        return runs.ids, tally

    def _night(self, client: Client, ids: list[str]) -> Night:
        seen = self._gather(client, ids)
        runs, now = [each.status for each in seen], time.time()
        ended = all(run.state in ENDED for run in runs)
        return Night(
            now,
            min((run.started_at for run in runs if run.started_at), default=None),
            max((run.ended_at for run in runs if run.ended_at), default=None) if ended else None,
            overview(runs),
            overview([run for run in runs if run.state != "stalled"]).remaining_s,
            _rebuilds(runs),
            [_row(e.status, e.gain, left_s, now) for e, left_s in zip(seen, times_left_s(runs), strict=True)],
            waits=_waits(runs),
        )

    def statuses(self, client: Client, batch: str) -> list[RunStatus]:
        """Of a large batch, those under way."""
        if len(ids := _runs(client, batch).ids) > large_batch.LISTED_RUNS:
            return client.statuses([batch], brief=True, summary=True).runs
        return [each.status for each in self._gather(client, ids)]

    def to_judge(self, client: Client, batch: str) -> tuple[list[RunStatus], Tally | None]:
        """The runs that the table lists. A large batch's tally is brought further."""
        ids, tally = self._tally(client, batch)
        ended, begun = len(ids), []
        if tally and tally.verdicts.total() < tally.size:
            summary = client.statuses([batch], brief=True, summary=True)
            states = overview(summary.runs, unlisted=next(iter(summary.unlisted), None)).states
            ended = sum(states.get(state, 0) for state in ENDED)
            begun = [run for run in summary.runs if run.started_at]
        if tally:
            tally.advance(client, ended)
            ids, begun = tally.kept, tally.uncounted(begun)
        return [each.status for each in self._gather(client, ids)] + begun, tally

    def _gather(self, client: Client, ids: list[str]) -> list[_Seen]:
        began_s = time.monotonic()
        seen = {id: each for id in ids if (each := self._seen.get(id)) and each.good_until_s > began_s}
        if _are_away(client, ids, seen):
            seen = {}
        due = [id for id in ids if id not in seen]
        pages = [due[first : first + PAGE_RUNS] for first in range(0, len(due), PAGE_RUNS)]

        def fetch(number: int, page: list[str]) -> list[tuple[RunStatus, float | None]]:
            time.sleep(max(began_s + number * _PAGE_GAP_S - time.monotonic(), 0.0))
            return [_slim(run) for run in client.statuses(page).runs]

        fresh = in_parallel(fetch, range(len(pages)), pages, at_once=_PAGES_AT_ONCE)
        now_s = time.monotonic()
        until_s = now_s + min(max(_SHARED_S, _REST * (now_s - began_s)), 10 * _SHARED_S)
        for run, gain in (each for page in fresh for each in page):
            seen[run.id] = _Seen(run, gain, float("inf") if run.state in ENDED else until_s)
            rebuilds = len(run.recoveries) + len(run.moves)
            self._seen.put(run.id, seen[run.id], _RUN_BYTES + _REBUILD_BYTES * rebuilds)
        return [seen[id] for id in ids if id in seen]


def _runs(client: Client, batch: str) -> RunIds:
    """This also proves that they are the user's."""
    return client.session.ask(GetRunIds(batch), RunIds)


def _are_away(client: Client, ids: list[str], seen: dict[str, _Seen]) -> bool:
    """Whether runs that were all seen to end are now out of reach. They share an archive, so one tells."""
    if not seen or any(each.status.state not in ENDED for each in seen.values()):
        return False
    return any(run.is_out_of_reach for run in client.statuses(ids[:1]).runs)


def _listed(ids: list[str], live: list[RunStatus], tally: Tally) -> list[str]:
    troubled_first = sorted(live, key=lambda run: run.state not in ("failed", "stalled"))
    chosen = {*tally.kept, *(run.id for run in troubled_first[:_LISTED_LIVE])}
    return [id for id in ids if id in chosen]


def _slim(run: RunStatus) -> tuple[RunStatus, float | None]:
    units = {each.unit: run.units[each.unit] for each in (*run.recoveries, *run.moves)}
    gain = min((loop.steps_per_round_trip for loop in run.loops), default=None)
    notes = run.notes[:1] if run.state == "queued" else [UNSETTLED] * run.began_unsettled
    notes = [run.pause] if run.pause else notes
    return msgspec.structs.replace(run, units=units, loops=[], notes=notes), gain or None


def _waits(runs: list[RunStatus]) -> str:
    if any(run.state in ("running", "stalled") for run in runs):
        return ""
    return next((run.notes[0] for run in runs if run.state == "queued" and run.notes), "")


def _row(run: RunStatus, gain: float | None, left_s: float | None, now: float) -> Row:
    took_s = run.took_s(now)
    return Row(
        run.id,
        run.name,
        run.state,
        run.saved_step,
        run.steps,
        computed_step=run.reached_step if run.reached_step != run.saved_step else None,
        steps_per_s=run.steps_per_s if run.state == "running" else None,
        took_s=took_s and round(took_s, 2),
        remaining_s=left_s and round(left_s, 1),
        gain=gain,
        waiting_for=run.waiting_for,
        held_up=run.held_up,
        repeated_step=run.repeated_step if run.is_repeating else None,
        error=run.error,
        recoveries=len(run.recoveries),
        moves=len(run.moves),
        stopped_by=run.stopped_by,
        cancelled_by=run.cancelled_by,
        cancelled_at=run.cancelled_at,
        warned=warned(run.warnings),
        is_coupled=bool(run.coupling),
        is_paused=bool(run.pause),
    )


def _rebuilds(runs: Sequence[RunStatus]) -> list[Rebuild]:
    totals: dict[tuple[str, str], Rebuild] = {}
    for run in runs:
        for kind, rebuilt in (("recovery", run.recoveries), ("move", run.moves)):
            units: Counter[str] = Counter()
            for each in rebuilt:
                supplier = run.units[each.unit].model.partition("/")[0]
                total = totals.setdefault((kind, supplier), Rebuild(kind, supplier))
                units[supplier] += 1
                total.units += 1
                total.runs += units[supplier] == 1
                if each.seconds >= total.longest_s:
                    total.longest_s, total.run = each.seconds, run.id
    return sorted(totals.values(), key=lambda total: (total.kind == "move", -total.units))
