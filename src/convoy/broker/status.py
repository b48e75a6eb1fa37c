"""The status of any run, gathered from the brokers that can vouch for it.

Only two sources count: a saved END record, and a master that has proven its mastership since the
question was put. Both show saved facts only, so `saved_step` cannot go down from one answer to the next.
"""

from collections import OrderedDict

import msgspec

from convoy.broker import halt
from convoy.broker.cluster import Cluster
from convoy.broker.directory import Directory
from convoy.broker.placement import majority
from convoy.broker.tasks import Signal
from convoy.wire.peers import Findings, Survey
from convoy.wire.status import ENDED, RunStatus, UnitStatus

RIDE_OUT_S = 6.0  # longer than the worst failover
_GRACE_S = 1.0  # for brokers that have only just started, or whose links are being redialled
_SURVEY_S = 4.0
_RETRY_S = 0.05
_FINAL_STATUSES = 4096
_DECODES_A_SLICE = 500
_decode = msgspec.msgpack.Decoder(RunStatus).decode


def outline(directory: Directory, run: str, lost: bool = False) -> RunStatus:
    """A run's status from the directory alone: stalled, or failed if its log is lost."""
    batch, slot = directory.slot(run)
    models = msgspec.msgpack.decode(slot.units, type=dict[str, str])
    units = {unit: UnitStatus(model, recovers_by=None) for unit, model in models.items()}
    status = RunStatus(run, slot.name, "stalled", None, slot.steps, None, units)
    status.batch, status.priority, status.submitted_at = batch.id, batch.priority, batch.submitted_at
    if lost:
        status.state = "failed"
        status.error = "the run was lost with its brokers' data, as an operator accepted; submit it again"
    return status


class _Round:
    """What has come in so far of the answers to one survey."""

    def __init__(self, runs: list[str], asked: int) -> None:
        self.lacking = set(runs)
        self.unanswered = asked
        self.answered: set[str] = set()
        self.members: dict[str, tuple[str, ...]] = {}
        self.waiting_for: dict[str, set[str]] = {}
        self.lacked: dict[tuple[str, str], list[str]] = {}  # by run and replica: whom that one waits for


class Surveyor:
    """Asks the brokers for runs' statuses, and waits out a failover."""

    def __init__(self, cluster: Cluster) -> None:
        self._directory = cluster.directory
        self._logs = cluster.logs
        self._peers = cluster.peers
        self._tasks = cluster.tasks
        self._overrides = cluster.logs.overrides
        self._final: OrderedDict[str, bytes] = OrderedDict()  # spares the disks while a night is polled

    async def gather(self, runs: list[str], cancel: bool = False, brief: bool = False) -> list[RunStatus]:
        """The runs' statuses, in order, but for any that were deleted meanwhile. `brief` is GetStatus's."""
        if self._overrides != self._logs.overrides:  # one may have undone an end
            self._overrides = self._logs.overrides
            self._final.clear()
        if self._logs.losses:
            return [self._halted(run) for run in runs if self._directory.fate(run) == "committed"]
        started_s, brief = self._tasks.now_s, brief and len(runs) > 1
        found = {run: self._final[run] for run in runs if run in self._final}
        doubts: dict[str, RunStatus] = {}
        while lacking := [
            run for run in runs if run not in found and self._directory.fate(run) == "committed"
        ]:
            latest = await self._survey(Survey(self._directory.version, lacking, cancel, brief), found)
            lacking = [
                run for run in lacking if run not in found and self._directory.fate(run) == "committed"
            ]
            if not lacking:
                break
            hopeful = any(self._may_recover(run, latest) for run in lacking)
            if self._tasks.now_s - started_s >= (RIDE_OUT_S if hopeful else _GRACE_S):
                doubts = {run: self._doubt(run, latest) for run in lacking}
                break
            await self._tasks.sleep(_RETRY_S * (1 + len(lacking) // 500))
        statuses: list[RunStatus] = []

        def add(run: str) -> None:
            if run in found:
                statuses.append(_decode(found[run]))
                if statuses[-1].state in ENDED:
                    self._remember(run, found[run])
            elif run in doubts:
                statuses.append(doubts[run])
            if brief and statuses:
                statuses[-1].units, statuses[-1].loops, statuses[-1].moves = {}, [], []

        await self._tasks.sliced(runs, _DECODES_A_SLICE, add)
        return statuses

    async def stalled_by_full_disks(self, runs: list[str]) -> set[str]:
        """Those that can have no working master: most replicas are full, or wait for one that is."""
        found: dict[str, bytes] = {}
        latest = await self._survey(Survey(self._directory.version, runs, False, True), found)
        full = {name for name, beat in self._peers.beats.items() if beat.state == "disk failed"}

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

    def _doubt(self, run: str, latest: _Round) -> RunStatus:
        members, written_off = self._members(run, latest), self._logs.written_off()
        silent = self._directory.brokers.keys() - latest.answered - written_off
        status = outline(self._directory, run)
        listed = (self._directory.brokers.keys() & members) - written_off
        absent = listed - (self._peers.willing().keys() & latest.answered)
        starting = listed - self._peers.ready().keys()  # as a rule, these wait for the absent too
        status.waiting_for = sorted(
            absent.union(latest.waiting_for.get(run, ())) or starting or silent or members
        )
        return status

    def _halted(self, run: str) -> RunStatus:
        status = outline(self._directory, run)
        status.waiting_for = sorted(self._logs.members(run) or self._directory.slot(run)[1].members)
        status.notes = [f"It waits for an operator: {halt.explanation(self._logs)}."]
        return status

    def _remember(self, run: str, data: bytes) -> None:
        self._final[run] = data
        self._final.move_to_end(run)
        if len(self._final) > _FINAL_STATUSES:
            self._final.popitem(last=False)
