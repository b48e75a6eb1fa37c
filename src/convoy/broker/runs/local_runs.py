"""The runs whose logs this broker holds: storing their jobs, and leading them."""

import itertools
import logging
from collections import deque
from collections.abc import Sequence
from functools import cache, partial

import msgspec

from convoy.broker.base.tasks import Signal
from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.backlog import Stage
from convoy.broker.directory.batches import split
from convoy.broker.restore.receipts import ReceiptBook
from convoy.broker.runs import successors
from convoy.broker.runs.branches import Branches
from convoy.broker.runs.current_builds import CurrentBuilds
from convoy.broker.runs.disk_budget import DiskBudget
from convoy.broker.runs.empty_logs import EmptyLogs
from convoy.broker.runs.memory_budget import Claim, MemoryBudget, Rest
from convoy.broker.runs.reading import Reader
from convoy.broker.runs.run_log import OneLog
from convoy.broker.runs.status import outline
from convoy.broker.runs.table_store import Missing, TableStore
from convoy.errors import Refused, Unavailable
from convoy.master.runlog import Unreadable, saved_places
from convoy.master.saved_status import end_record, fill_from_log, has_drafts_to_confirm
from convoy.wire.formats.records import Job, Kind
from convoy.wire.formats.shared_tables import without_shared
from convoy.wire.messages.peers import Store
from convoy.wire.messages.status import RunStatus, State

log = logging.getLogger(__name__)

STORE_S = 3.0
_RETRY_S = 0.5
_REST_S = 15.0  # a stalled run that lost its room would otherwise take it straight back
_STRANDED_S = 5.0  # a host that only starts again is back by then, and a batch keeps one platform
_LEADS_A_SLICE = 64  # a busy broker has few slices a second, and a failover must not take many
_LEAD_BYTES_A_SLICE = 48 << 20  # the time to build a run grows with its memory
_CANCELS_A_SLICE = 50
_DISCARDS_A_SLICE = 1000
_MOST_ENDS = 2000
_PAUSED = Rest(frozenset(), is_paused=True)
_decode_job = msgspec.msgpack.Decoder(Job).decode


class LocalRuns:
    """Keeps nothing in memory for a run that has ended."""

    def __init__(
        self, cluster: Cluster, receipts: ReceiptBook, disk_budget: DiskBudget, builds: CurrentBuilds
    ) -> None:
        self.led: dict[str, float] = {}  # runs that `masters` has, and since when
        self.suppliers: dict[str, frozenset[str]] = {}  # of each of those
        self.released = 0  # how many have left `led`
        self.epochs: dict[str, int] = {}  # unended logs that this broker leads
        self.inherited_steps: dict[str, int] = {}  # of runs taken over, until they save a later one
        self.ended_lately: deque[str] = deque(maxlen=_MOST_ENDS)  # under this master, until they are told
        self.stands_back = False  # its directory is out of date, so it begins to lead no run
        self.confirming: dict[str, list[str]] = {}  # runs whose builds are asked about: the silent models
        self.room = MemoryBudget()
        self.room.shares = cluster.masters.shares
        self.tables = TableStore(cluster)
        self.reader = Reader(cluster.logs, cluster.tasks, self.epochs)
        self.branches = Branches(cluster, self.epochs, self._look_at)
        self._disk_budget = disk_budget
        self._receipts = receipts
        self._builds = builds
        self._cluster = cluster
        self._logs = cluster.logs
        self._masters = cluster.masters
        self._directory = cluster.directory
        self._directory_log = cluster.directory_log
        self._tasks = cluster.tasks
        self._unix_s = cluster.unix_s
        # By run: a job to save, and the runs that its Store still lacks.
        self._arriving: dict[str, tuple[bytes, set[str]]] = {}
        self._empty = EmptyLogs(cluster, self.tables, self._end_without_job)
        self._ending: set[str] = set()  # logs without a run to lead, being ended in this epoch
        self._awaiting: dict[tuple[str, int], list[str]] = {}  # by run and epoch: who has its shared tables
        self._stranded_since_s: dict[str, float] = {}  # of the runs that need new platforms
        self._job_marks: dict[str, int] = {}  # of those that have got them in this epoch
        self._pause_indexes: dict[str, int] = {}  # of the records written in this epoch for unled runs
        self._queued_leads = self._slice_bytes = 0
        self._due: dict[str, None] = {}
        self._progress = Signal(cluster.tasks)

    # Events

    def became_master(self, run: str, epoch: int) -> None:
        if not self._logs.ended(run):
            self.epochs[run] = epoch
            self._look_at([run])

    def deposed(self, run: str) -> None:
        self.epochs.pop(run, None)
        self.branches.waiting.pop(run, None)
        self.confirming.pop(run, None)
        self._empty.filling.discard(run)
        self._ending.discard(run)
        self._pause_indexes.pop(run, None)
        self._job_marks.pop(run, None)
        self.inherited_steps.pop(run, None)
        self.room.leave(run)
        self._masters.depose(run, self._tasks.now_s)
        self._let_go(run)

    def _let_go(self, run: str) -> None:
        if self.led.pop(run, None) is not None:
            del self.suppliers[run]
            self.released += 1
            self._progress.fire()

    async def share_room(self) -> None:
        room, now_s, is_absent = self.room, self._tasks.now_s, cache(self._cluster.is_absent)
        room.wake(is_absent, now_s)
        room.resume(self._is_paused)
        self._masters.shares.clear()
        self._masters.shares.update(self._directory.shares)
        if self._directory.pauses or self._disk_budget.cramped:
            for run in list(filter(self._is_paused, self.led)):
                self._pause_led(run)
            unpaused = (run for run in room.waiting if room.rests.get(run) != _PAUSED)
            self._look_at(list(filter(self._is_paused, unpaused)))
        ousted, granted = room.review(self._masters.is_idle, now_s)
        for run in ousted:
            if not self._is_new(run) and (status := self._masters.status(run, brief=True)):
                room.rest(run, False, Rest(frozenset(status.waiting_for), now_s + _REST_S, status.notes))
        for run, suppliers in self.suppliers.items() if room.is_short else ():
            if (absent := frozenset(filter(is_absent, suppliers))) and self._masters.is_idle(run):
                room.rest(run, self._is_new(run), Rest(absent))
                ousted.append(run)
        for run in dict.fromkeys(ousted):
            self._masters.set_aside(run, now_s)
            self._let_go(run)
        self._look_at(granted + ousted)  # the latter may have been cancelled just now

    async def repin(self) -> None:
        """Gives new platforms to runs that have not begun. Each is led again once its new job is saved."""
        before, now_s = self._stranded_since_s, self._tasks.now_s
        self._stranded_since_s = {}

        def look(run: str) -> None:
            if not (job := self._masters.repinned(run)):
                return
            self._stranded_since_s[run] = before.get(run, now_s)
            if now_s - self._stranded_since_s[run] < _STRANDED_S:
                return
            if record := self._logs.last(run, Kind.JOB):
                data = msgspec.msgpack.encode(without_shared(job, _decode_job(record.data).shared))
                self._job_marks[run] = record.mark + 1
                self._logs.append(run, Kind.JOB, record.mark + 1, data)
                self._masters.set_aside(run, self._tasks.now_s)
                self._let_go(run)
                log.info("run gets new platforms", extra={"run": run})

        await self._tasks.sliced(list(self.led), _LEADS_A_SLICE, look)

    def epoch_if_placeless(self, run: str) -> int | None:
        """Of a run that waits for room, and whose log names no copy that it would keep."""
        claim = self.room.waiting.get(run)
        return self.epochs[run] if claim and (claim.is_new or self.is_placeless(run)) else None

    def is_placeless(self, run: str) -> bool:
        """Whether its saved log shows that it has given up its places."""
        try:
            return saved_places(OneLog(self._logs, run)).paused_at is not None
        except Unreadable:
            return False

    def saved_status(self, run: str) -> RunStatus | None:
        """Of a run that is not led. None while its log is being repaired."""
        status = outline(self._directory, run)
        try:
            fill_from_log(
                status, OneLog(self._logs, run), self._logs.last_mark(run, Kind.ROWS), self._unix_s()
            )
        except Unreadable:
            return None
        if child := self.branches.waiting.get(run):  # any drafts may yet be void
            status.start_from, status.computed_step = child.branch, -1
        return status

    def saved(self, run: str, index: int) -> None:
        if run in self.inherited_steps and self._logs.last_mark(run, Kind.ROWS) > self.inherited_steps[run]:
            log.info("run saves again", extra={"run": run, "after_step": self.inherited_steps.pop(run)})
        if run in self.led:
            # Once the log has stepped down, the index says nothing of what this master has appended.
            if self._logs.leads(run) or self._logs.ended(run):
                self._receipts.note_run(run, self.suppliers[run])
                self._masters.saved(run, index, self._tasks.now_s)
                self._rest_once_paused(run)
        elif run in self.epochs or run in self._arriving:
            self._look_at([run])
        if self._logs.ended(run):
            self._disk_budget.promise(run, 0)
            if run in self.epochs:
                log.info("run ended", extra={"run": run})
                self.ended_lately.append(run)
                self.deposed(run)

    def committed(self, batch: str) -> None:
        self._look_at([run for run in self.epochs if run.startswith(batch)])
        self._disk_budget.committed(batch)

    def moved_on(self, runs: Sequence[str]) -> None:
        """They have been admitted, or opened."""
        for run in runs:
            self._disk_budget.take(run)
        self._look_at([run for run in runs if run in self.epochs])

    def stand_back(self, stands_back: bool) -> None:
        if self.stands_back and not stands_back:
            self._look_at(list(self.epochs))
        self.stands_back = stands_back

    def cancel_soon(self, batch: str) -> None:
        """End those of the batch's runs that are led here, and that the directory has as cancelled."""
        if runs := [run for run in self.led if run.startswith(batch) and self._directory.cancellation(run)]:
            self._tasks.spawn(self.cancel(runs))
        waiting = (run for run in (*self.room.waiting, *self.branches.waiting) if run.startswith(batch))
        self._look_at([run for run in waiting if self._directory.cancellation(run)])

    def discard(self, runs: Sequence[str]) -> None:
        def discard(run: str) -> None:
            if self._logs.holds(run):
                self.deposed(run)
                self._logs.delete(run)

        for run in [*runs[:_DISCARDS_A_SLICE], *(self.epochs.keys() & runs[_DISCARDS_A_SLICE:])]:
            discard(run)
        if len(runs) > _DISCARDS_A_SLICE:
            self._tasks.spawn(self._tasks.sliced(runs, _DISCARDS_A_SLICE, discard))

    # From an empty log to a run with a master

    def _look_at(self, runs: list[str]) -> None:
        if runs and not self._due:
            self._tasks.spawn(self._work())
        self._due.update(dict.fromkeys(runs))

    async def _work(self) -> None:
        self._slice_bytes = 0
        for run in list(itertools.islice(self._due, _LEADS_A_SLICE)):
            if self._slice_bytes >= _LEAD_BYTES_A_SLICE:
                break
            del self._due[run]
            try:
                self._advance(run)
            except (Unavailable, Unreadable):
                continue  # its log is being repaired, after which `saved` fires
            except Exception as error:
                self._tasks.crashed(error)  # one run's trouble must not strand the others
        if self._due:
            self._tasks.spawn(self._work())
        self._progress.fire()

    def _advance(self, run: str) -> None:
        if run in self.led or not self._logs.holds(run):
            return
        if self._logs.saved_index(run) < self._pause_indexes.get(run, 0):
            return
        fate, record = self._directory.log_fate(run), self._logs.last(run, Kind.JOB)
        self._slice_bytes += len(record.data) if record else 0
        if fate == "gone":
            self.discard([run])
        elif record is not None:
            if run in self._arriving:
                self._arriving.pop(run)[1].discard(run)
            is_newest = record.mark >= self._job_marks.get(run, 0)
            is_open = fate == "committed" and self._directory.stage(run) >= Stage.OPEN
            if is_newest and is_open and run in self.epochs and not self._logs.ended(run):
                self._begin(run, record.data)
        elif run in self.epochs and run not in self._empty.filling:
            if run in self._arriving:
                self._logs.append(run, Kind.JOB, 0, self._arriving[run][0])
                self._empty.filling.add(run)
            elif fate == "committed":
                self._empty.filling.add(run)
                self._tasks.spawn(self._empty.fill(run, partial(self._is_ours, run, self.epochs[run])))

    def _is_ours(self, run: str, epoch: int) -> bool:
        is_led = self.epochs.get(run) == epoch and self._logs.leads(run)
        return is_led and self._directory.log_fate(run) == "committed"

    def _end_without_job(self, run: str, error: str) -> None:
        self._end(run, end_record(outline(self._directory, run), "failed", error, self._unix_s()))

    def _begin(self, run: str, first_record: bytes) -> None:
        term = (run, self.epochs[run])
        if run in self._ending or term in self._awaiting:
            return
        is_cut_short = run in self._directory.cut_short
        ends_now = bool(self._directory.cancellation(run)) and not self._can_confirm_drafts(run)
        if (is_cut_short or ends_now) and not self._is_new(run):
            self._masters.forget_snapshots(_decode_job(first_record))
        if self._directory.is_table(run):
            self._end(run, b"")
        elif is_cut_short and self._directory.cancellation(run):
            self._end_unled(run, "cancelled", None)
        elif is_cut_short:
            self._end_unled(run, "failed", successors.why_ended(self._directory, run))
        elif successors.awaits_rows(self._cluster, run):
            self._awaiting[term] = []
            self._tasks.spawn(self._inherit(*term))
        elif self.branches.awaits_rows(run, first_record):
            if self._directory.cancellation(run):
                self._end_unled(run, "cancelled", None)
        elif not self._has_room(run):
            if ends_now:
                self._end_unled(run, "cancelled", None)
            elif self._is_paused(run):
                self._pause_unled(run)
        elif self._is_paused(run) and (self._is_new(run) or self.is_placeless(run)):
            self._pause_unled(run)
        elif absent := self._in_vain(job := _decode_job(first_record)):
            self.room.rest(run, True, Rest(absent))
        elif job.unheard and not self._directory.cancellation(run):
            self._confirm_builds(job, term)
        elif job.shared or self._resumes(run):
            self._awaiting[term] = []
            self._tasks.spawn(self._lead_when_ready(job, term))
        else:
            self._lead(job)

    def _can_confirm_drafts(self, run: str) -> bool:
        """Not if it has stalled for so long that it has made way for other runs."""
        return self.room.rests.get(run, _PAUSED).is_paused and has_drafts_to_confirm(OneLog(self._logs, run))

    async def _inherit(self, run: str, epoch: int) -> None:
        is_ours = partial(self._is_ours, run, epoch)
        try:
            await successors.inherit(self._cluster, run, is_ours)
        except Refused as error:
            if is_ours():
                self._end_unled(run, "failed", f"{error}; submit the run again")
        finally:
            del self._awaiting[run, epoch]
            self._look_at([run])

    def _confirm_builds(self, job: Job, term: tuple[str, int]) -> None:
        """It is led once the job that says what came of this is saved."""
        run, suppliers = job.id, {model.partition("/")[0] for model in job.unheard}

        def is_wanted() -> bool:
            is_held = self._directory.cancellation(run) or self._is_paused(run)
            return self._is_ours(*term) and not (is_held or any(map(self._cluster.is_absent, suppliers)))

        async def ask(silent: list[str]) -> None:
            try:
                if settled := await self._builds.settled(job, is_wanted, silent):
                    mark = self._job_marks[run] = max(self._logs.last_mark(run, Kind.JOB), 0) + 1
                    self._logs.append(run, Kind.JOB, mark, msgspec.msgpack.encode(settled))
            finally:
                del self._awaiting[term]
                if self.confirming.get(run) is silent:  # and not that of a later epoch
                    del self.confirming[run]
                self._look_at([run])

        if absent := frozenset(filter(self._cluster.is_absent, suppliers)):
            self.room.rest(run, self._is_new(run), Rest(absent))
        else:
            self._awaiting[term], self.confirming[run] = [], []
            self._tasks.spawn(ask(self.confirming[run]))

    def _is_new(self, run: str) -> bool:
        return all(self._logs.last_mark(run, kind) < 0 for kind in (Kind.ROWS, Kind.PLACES))

    def _is_paused(self, run: str) -> bool:
        is_held = split(run)[0] in self._directory.pauses or run in self._disk_budget.cramped
        return is_held and not self._directory.cancellation(run)

    def awaited_for_disks(self, run: str) -> list[str]:
        return self._disk_budget.cramped.get(run, [])

    def _resumes(self, run: str) -> bool:
        return not self._directory.cancellation(run) and self.is_placeless(run)

    def _pause_led(self, run: str) -> None:
        self._masters.pause(run, self._tasks.now_s)
        self._rest_once_paused(run)

    def _rest_once_paused(self, run: str) -> None:
        """Its hosts then report its copies as strays, and are told to end them."""
        if self._masters.has_paused(run):
            self.room.rest(run, self._is_new(run), _PAUSED)
            self.inherited_steps.pop(run, None)
            self._masters.set_aside(run, self._tasks.now_s)
            self._let_go(run)
            self._look_at([run])  # it may have been cancelled meanwhile

    def _pause_unled(self, run: str) -> None:
        record = saved_places(OneLog(self._logs, run))
        if record.paused_at is None and not self._is_new(run):
            record.paused_at = self._unix_s()
            self._pause_indexes[run] = self._logs.append(run, Kind.PLACES, 0, msgspec.msgpack.encode(record))
        self.room.rest(run, self._is_new(run), _PAUSED)

    def _has_room(self, run: str) -> bool:
        batch, slot = self._directory.slot(run)
        rank = self._is_new(run), -batch.priority, batch.submitted_at, batch.id, split(run)[1] or 0
        owner = batch.customer, batch.submitted_by
        if not self.room.ask(Claim(*rank, run, slot.memory_bytes, owner), self._tasks.now_s):
            return False
        self._slice_bytes += slot.memory_bytes
        return True

    def _in_vain(self, job: Job) -> frozenset[str]:
        """The absent suppliers of a new run, if others wait. When those return, runs under way go first."""
        if not self.room.waiting or not self._is_new(job.id) or self._directory.cancellation(job.id):
            return frozenset()
        return frozenset(filter(self._cluster.is_absent, {group.supplier for group in job.plan.groups}))

    def _lead(self, job: Job) -> None:
        if self.stands_back:
            return
        run = job.id
        if (step := self._logs.last_mark(run, Kind.ROWS)) >= 0:
            self.inherited_steps[run] = step
            log.info("run taken over", extra={"run": run, "step": step})
        self.led[run] = self._tasks.now_s
        self.suppliers[run] = frozenset(group.supplier for group in job.plan.groups)
        batch = self._directory.batches[job.batch]
        job = msgspec.structs.replace(job, submitted_by=batch.submitted_by or "", batch_runs=batch.runs)
        self._masters.lead(job, self.epochs[run], OneLog(self._logs, run), self._tasks.now_s)
        if self._directory.cancellation(run):
            self._masters.cancel(run, self._tasks.now_s)
        elif self._is_paused(run):
            self._pause_led(run)

    async def _lead_when_ready(self, job: Job, term: tuple[str, int]) -> None:
        """Once its tables are here, and it is known not to be paused. Until then it can only be cancelled."""
        run, epoch = term

        def is_ours() -> bool:
            return self.epochs.get(run) == epoch and self._directory.log_fate(run) == "committed"

        while is_ours() and run not in self._ending:
            try:
                if self._resumes(run):  # or this directory has not yet heard of the pause
                    await self._directory_log.catch_up()
                whole = await self.tables.complete(job)
            except Missing as error:
                self._awaiting[term] = error.brokers
                if is_ours() and self._directory.cancellation(run):
                    self._end_unled(run, "cancelled", None)
            except Unavailable:
                self._awaiting[term] = self._directory_log.lacking()
            except Refused as error:
                if is_ours():
                    self._end_unled(run, "failed", f"{error}; submit the run again")
            else:
                await self._wait_to_lead()
                if is_ours():
                    self._lead(whole)
                break
            await self._tasks.sleep(_RETRY_S)
        del self._awaiting[term]
        self._progress.fire()

    async def _wait_to_lead(self) -> None:
        """A table may arrive for hundreds of runs at once, and heartbeats must get through between them."""
        slices, self._queued_leads = self._queued_leads // _LEADS_A_SLICE, self._queued_leads + 1
        for _ in range(1 + slices):
            await self._tasks.pause()
        self._queued_leads -= 1

    def _end_unled(self, run: str, state: State, error: str | None) -> None:
        if end := self.saved_status(run):
            self._end(run, end_record(end, state, error, self._unix_s()))

    def _end(self, run: str, data: bytes) -> None:
        self._logs.append(run, Kind.END, 0, data)
        self._ending.add(run)

    async def store(self, question: Store) -> list[str]:
        wanted = [run.id for run in question.runs if run.job is not None]
        lacking = set(wanted)
        for run in question.runs:
            if self._directory.log_fate(run.id) != "gone":
                self._logs.create(run.id, run.members)
                if run.job is not None:
                    self._arriving[run.id] = (run.job, lacking)
        self._look_at(wanted)
        await self._progress.until(lambda: not lacking, STORE_S)
        for run_id in lacking:
            if run_id in self._arriving and self._arriving[run_id][1] is lacking:
                del self._arriving[run_id]
        return [run_id for run_id in wanted if run_id not in lacking]

    async def looked_at(self, runs: list[str]) -> None:
        """Waits a moment for those that are about to be led."""
        await self._progress.until(lambda: not any(run in self._due for run in runs), 1.0)

    async def await_ends(self, runs: list[str], wait_s: float) -> bool:
        return await self._progress.until(lambda: all(map(self._logs.ended, runs)), wait_s)

    def awaited_for_tables(self, run: str) -> list[str]:
        return self._awaiting.get((run, self.epochs.get(run, 0)), [])

    async def cancel(self, runs: list[str]) -> None:
        def cancel(run: str) -> None:
            if run in self.led:
                self._masters.cancel(run, self._tasks.now_s)

        await self._tasks.sliced(runs, _CANCELS_A_SLICE, cancel)
        await self._progress.until(lambda: not any(run in self.led for run in runs), 1.0)
