"""The status of any run, gathered from the brokers that can vouch for it.

Only two sources count: a saved END record, and a master that has proven its mastership since the
question was put. Both show saved facts only, so `saved_step` cannot go down from one answer to the next.
"""

import msgspec

from convoy.broker.base import halt
from convoy.broker.base.replica_placement import majority
from convoy.broker.base.tasks import Signal
from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.backlog import Stage
from convoy.broker.directory.batches import Batch, Slot
from convoy.broker.directory.state import Directory
from convoy.master.placement import needs
from convoy.text import listed
from convoy.wire.formats.cache import Cache
from convoy.wire.messages.peers import AwaitEnds, Findings, Survey
from convoy.wire.messages.requests import PAGE_RUNS, Act
from convoy.wire.messages.status import ENDED, PAUSED, THE_ARCHIVE, RunStatus, UnitStatus

RIDE_OUT_S = 6.0  # longer than the worst failover
PAGE_BYTES = 8 << 20  # of statuses or models in one reply, apart from the last
_GRACE_S = 1.0  # for brokers that have only just started, or whose links are being redialled
_SURVEY_S = 4.0
_LONGEST_WAIT_S = 1.0
_RETRY_S = 0.05
_STALLED_S = 3
_FINAL_STATUSES, _FINAL_BYTES = 4096, 32 << 20
_DECODES_A_SLICE = 500
_decode = msgspec.msgpack.Decoder(RunStatus).decode


def outline(directory: Directory, run: str) -> RunStatus:
    """A run's status from the directory alone, as if its brokers were out of reach."""
    return outline_of(run, *directory.slot(run))


def outline_of(run: str, batch: Batch, slot: Slot) -> RunStatus:
    units = {unit: UnitStatus(model, recovers_by=None) for unit, model in slot.models.items()}
    status = RunStatus(run, slot.name, "stalled", None, slot.steps, None, units)
    status.batch, status.priority, status.submitted_at = batch.id, batch.priority, batch.submitted_at
    status.coupling = slot.coupling
    return status


def is_unopened(directory: Directory, run: str) -> bool:
    """Whether the directory can speak for a run. One that has a log is cancelled only by its last record."""
    stage = directory.stage(run)
    return stage < Stage.ADMITTED or (stage is Stage.ADMITTED and not directory.cancellation(run))


def waits_for(cluster: Cluster, batch: Batch, slot: Slot | None = None) -> str:
    """Why a waiting run has not been admitted, in a sentence. By default, the batch's first such run."""
    directory = cluster.directory
    if act := directory.pauses.get(batch.id):
        return pause_note(act, batch.id)
    slot = slot or batch.kind(next(directory.backlogs[batch.id].at(Stage.WAITING)))
    if absent := list(filter(cluster.is_absent, needs.suppliers(slot.models.values()))):
        return f"It waits for earlier runs of its batch, which lack a host of {listed(absent)}."
    size_bytes = max(kind.size_bytes for kind in batch.details.later.kinds)
    if full := [n for n, b in cluster.peers.beats.items() if b.free_bytes - b.promised_bytes < size_bytes]:
        return f"It waits for earlier runs of its batch, and for room on the disk of {listed(sorted(full))}."
    others = (each for name, each in directory.backlogs.items() if name != batch.id)
    shared = " Other batches wait too, and the least recent use goes first." * any(
        each.waiting for each in others
    )
    return f"It waits until earlier runs of its batch have got their places on hosts.{shared}"


def pause_note(act: Act, batch: str) -> str:
    return f"{act.by} {PAUSED}; `convoy resume {batch}` lets it go on."


def _cut_to_page(runs: list[str], found: dict[str, bytes]) -> list[str]:
    """The first runs, up to the one whose status fills a page. What was found of the others is dropped."""
    size_bytes = 0
    for count, run in enumerate(runs, 1):
        size_bytes += len(found.get(run, b""))
        if size_bytes > PAGE_BYTES:
            for later in runs[count:]:
                found.pop(later, None)
            return runs[:count]
    return runs


class _Round:
    """What has come in so far of the answers to one survey."""

    def __init__(self, runs: list[str], asked: int) -> None:
        self.lacking = set(runs)
        self.unanswered = asked
        self.more = False  # some broker had no room for all that it knows
        self.answered: set[str] = set()
        self.members: dict[str, tuple[str, ...]] = {}
        self.waiting_for: dict[str, set[str]] = {}
        self.lacked: dict[tuple[str, str], list[str]] = {}  # by run and replica: whom that one waits for


class Surveyor:
    """Asks the brokers for runs' statuses, and waits out a failover."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._directory = cluster.directory
        self._logs = cluster.logs
        self._peers = cluster.peers
        self._tasks = cluster.tasks
        self._final = Cache[str, bytes](_FINAL_BYTES)  # spares the disks while a night is polled
        self._cut_short = 0

    async def outcomes(self, runs: list[str]) -> list[RunStatus]:
        """The statuses of any number of runs, without the lists that can make one large."""
        statuses: list[RunStatus] = []
        while runs:
            page, runs = await self.page(runs, brief=True)
            statuses += (msgspec.structs.replace(status, recoveries=[], notes=[]) for status in page)
        return statuses

    async def await_ends(self, runs: list[str], wait_s: float) -> None:
        """It asks their likely masters. With a wrong guess it only waits for all the time."""
        directory, willing, wait_s = self._directory, self._peers.willing(), min(wait_s, _LONGEST_WAIT_S)
        by_master: dict[str, list[str]] = {}
        for run in (run for run in runs if directory.log_fate(run) == "committed"):
            likely = next(filter(willing.__contains__, directory.slot(run)[1].members), self._cluster.name)
            by_master.setdefault(likely, []).append(run)
        asked = [
            self._peers.ask(peer, AwaitEnds(own, wait_s), bool, wait_s) for peer, own in by_master.items()
        ]
        for answer in list(map(self._tasks.spawn, asked)):
            await answer

    async def page(
        self, runs: list[str], cancel: bool = False, brief: bool = False
    ) -> tuple[list[RunStatus], list[str]]:
        """The first runs' statuses, but for any that were deleted meanwhile, and the runs that are left."""
        if self._cut_short != len(self._directory.cut_short):  # an end that was shown may have been lost
            self._cut_short, self._final = len(self._directory.cut_short), Cache(_FINAL_BYTES)
        found: dict[str, bytes] = {}
        asked, latest, unopened = runs[:PAGE_RUNS], None, set[str]()
        if not self._logs.losses:
            unopened = {run for run in asked if is_unopened(self._directory, run)}
            asked, latest = await self._gather(asked, unopened, found, cancel, brief)
            archived = (run for run in asked if run not in found and self._directory.seal_of(run))
            found |= await self._cluster.archive.statuses(archived, PAGE_BYTES)
        notes: dict[tuple[str, bytes], str] = {}  # by batch and units
        statuses: list[RunStatus] = []
        size_bytes = done = 0
        for run in asked:
            if size_bytes > PAGE_BYTES:
                break
            done += 1
            if not done % _DECODES_A_SLICE:
                await self._tasks.pause()
            if data := found.get(run):
                status = _decode(data)
                if status.state in ENDED and not self._directory.seal_of(run):
                    self._final.put(run, data, max(len(data), _FINAL_BYTES // _FINAL_STATUSES))
            elif run in unopened and self._directory.fate(run) == "committed":
                status = self._unopened(run, notes)
            elif self._directory.fate(run) == "committed" and latest and self._directory.seal_of(run):
                status = outline(self._directory, run)
                status.waiting_for = [THE_ARCHIVE]
                status.notes = ["It has ended, but its archive cannot be read now."]
            elif self._directory.fate(run) == "committed":
                status = self._out_of_reach(run, latest) if latest else self._halted(run)
            else:
                continue
            if brief:
                status.units, status.loops, status.moves, status.kept = {}, [], [], []
            size_bytes += len(data or msgspec.msgpack.encode(status))
            statuses.append(status)
        return statuses, runs[done:]

    async def _gather(
        self, runs: list[str], unopened: set[str], found: dict[str, bytes], cancel: bool, brief: bool
    ) -> tuple[list[str], _Round]:
        """Fills `found` for the first runs, as far as brokers can vouch. Gives those, and the last round."""

        def lacking() -> list[str]:
            asked = (run for run in runs if run not in found and run not in unopened)
            return [run for run in asked if self._directory.log_fate(run) == "committed"]

        started_s, latest = self._tasks.now_s, _Round([], 0)
        unsealed = (run for run in runs if not self._directory.seal_of(run))
        found.update((run, data) for run in unsealed if (data := self._final.get(run)))
        runs = _cut_to_page(runs, found)
        while asked := lacking():
            latest = await self._survey(Survey(self._directory.version, asked, cancel, brief), found)
            runs = _cut_to_page(runs, found)
            if latest.more:
                started_s = self._tasks.now_s
            elif missing := lacking():
                hopeful = any(self._may_recover(run, latest) for run in missing)
                if self._tasks.now_s - started_s >= (RIDE_OUT_S if hopeful else _GRACE_S):
                    if not cancel:
                        break
                    cancel = False  # it has no end yet, as it first confirms its drafts or lacks its brokers
                await self._tasks.sleep(_RETRY_S * (1 + len(missing) // 500))
        return runs, latest

    async def stalled_by_full_disks(self, runs: list[str]) -> set[str]:
        """Those that stay so for a while, as a broker that was away for a moment may let a run go on."""
        stalled = await self._stalled_now(runs)
        for _ in range(_STALLED_S):
            if stalled:
                await self._tasks.sleep(1.0)
                stalled = await self._stalled_now(sorted(stalled))
        return stalled

    async def _stalled_now(self, runs: list[str]) -> set[str]:
        """Those that can have no working master: most replicas are full, or wait for one that is."""
        found: dict[str, bytes] = {}
        latest = await self._survey(Survey(self._directory.version, runs, False, True), found)
        while latest.more and (lacking := [run for run in runs if run not in found]):
            found = dict.fromkeys(found, b"")
            latest = await self._survey(Survey(self._directory.version, lacking, False, True), found)
        full = {name for name, beat in self._peers.beats.items() if beat.lacks_room}

        def is_stalled(run: str) -> bool:
            members = self._members(run, latest)
            able = [n for n in members if full.isdisjoint([n, *latest.lacked.get((run, n), ())])]
            return len(able) < majority(members)

        return {
            r for r in runs if r not in found and self._directory.fate(r) == "committed" and is_stalled(r)
        }

    async def _survey(self, question: Survey, found: dict[str, bytes]) -> _Round:
        """Ask every live broker, but wait only until each run is accounted for."""
        this, progress = _Round(question.runs, len(self._peers.beats)), Signal(self._tasks)

        async def ask(peer: str) -> None:
            findings: Findings | None = await self._peers.ask(peer, question, Findings, _SURVEY_S)
            this.unanswered -= 1
            if findings is not None:
                this.answered.add(peer)
                this.more |= findings.more
                found.update(findings.statuses)
                this.lacking.difference_update(findings.statuses)
                for run, (members, waiting_for) in findings.unsure.items():
                    this.members[run] = members
                    this.waiting_for.setdefault(run, set()).update(waiting_for)
                    this.lacked[run, peer] = waiting_for
            progress.fire()

        for peer in self._peers.beats:
            self._tasks.spawn(ask(peer))
        await progress.until(lambda: not (this.lacking and this.unanswered), _SURVEY_S)
        return this

    def _members(self, run: str, latest: _Round) -> tuple[str, ...]:
        return latest.members.get(run) or self._directory.slot(run)[1].members

    def _may_recover(self, run: str, latest: _Round) -> bool:
        """Whether this looks like a failover, and not like a stall."""
        members = self._members(run, latest)
        up = [name for name in members if name in self._peers.beats]
        able = [name for name in up if self._peers.beats[name].state != "disk failed"]
        return len(able) >= majority(members) and latest.waiting_for.get(run, set()) <= set(able)

    def _out_of_reach(self, run: str, latest: _Round) -> RunStatus:
        members, lost = self._members(run, latest), self._directory.lost
        silent = self._directory.brokers.keys() - latest.answered - lost
        status = outline(self._directory, run)
        known = (self._directory.brokers.keys() & members) - lost
        absent = known - (self._peers.willing().keys() & latest.answered)
        starting = known - self._peers.ready().keys()  # as a rule, these wait for the absent too
        status.waiting_for = sorted(
            absent.union(latest.waiting_for.get(run, ())) or starting or silent or members
        )
        return status

    def _unopened(self, run: str, notes: dict[tuple[str, bytes], str]) -> RunStatus:
        status, stage = outline(self._directory, run), self._directory.stage(run)
        status.state, status.saved_step, status.computed_step = "queued", -1, -1
        if stage is Stage.DROPPED and (act := self._directory.cancellation(run)):
            status.state, status.ended_at = "cancelled", act.at
        elif stage is Stage.WAITING:
            batch, slot = self._directory.slot(run)
            if (key := (batch.id, bytes(slot.units))) not in notes:
                notes[key] = waits_for(self._cluster, batch, slot)
            status.notes = [notes[key]]
        else:
            members = listed(self._directory.slot(run)[1].members) or "the brokers"
            status.notes = [f"It has been admitted, and waits for {members} to save its job."]
        return status

    def _halted(self, run: str) -> RunStatus:
        status = outline(self._directory, run)
        members = self._logs.members(run) or self._directory.slot(run)[1].members
        status.waiting_for = sorted(members or self._directory.brokers)  # a run that waits has none yet
        status.notes = [f"It waits for an operator: {halt.explanation(self._logs, run=status.id)}."]
        return status
