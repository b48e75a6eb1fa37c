"""A live run as `convoy status` shows it."""

from collections.abc import Iterator

from convoy.master import inheritance
from convoy.master.copies import differences, failure, losses, voters
from convoy.master.copies.copy import Slot
from convoy.master.copies.roster import Roster
from convoy.master.copies.seconds import Seconds, reached_step
from convoy.master.copies.supervisor import CopySupervisor, expected_recovery_s
from convoy.master.dataflow import Dataflow
from convoy.master.exact.run import ExactRun
from convoy.master.forecast import Forecast
from convoy.master.opening import Opening
from convoy.master.placement import packing
from convoy.master.runlog import PlacesRecord
from convoy.master.saver import Saver
from convoy.master.surroundings import Surroundings
from convoy.master.within.rounds import Rounds
from convoy.scenario.model.within import LOCKSTEP_STEPS
from convoy.text import listed, quoted
from convoy.wire.formats.records import Job
from convoy.wire.messages.status import UNSETTLED, RunStatus, State, UnitStatus

COMPUTED_ONCE = "Its later steps were computed only once, so they are not in its results."
ON_ONE_HOST = "one host computed some rows both times, and its supplier's others could not check them."
_CONFIRMING = "It is cancelled, and ends once its steps have been computed a second time."
_STANDSTILL_S = 8.0  # a run that has saved nothing for so long says what it waits for


def outline(job: Job, master: str) -> RunStatus:
    """What is known of a run without its log."""
    result = _heading(job, master)
    result.units = _units(job)
    return result


def _heading(job: Job, master: str) -> RunStatus:
    result = RunStatus(job.id, job.plan.name, "stalled", None, job.plan.steps, master, {})
    result.batch, result.priority, result.submitted_at = job.batch, job.priority, job.submitted_at
    result.coupling = job.plan.coupled.within if job.plan.coupled else None
    result.start_from = job.branch
    return result


def _units(job: Job) -> dict[str, UnitStatus]:
    models = {u.name: f"{group.supplier}/{u.model}" for group in job.plan.groups for u in group.spec.units}
    return {name: UnitStatus(models[name], recovers_by=None) for name in job.plan.units}


def _names(slot: Slot) -> str:
    return ", ".join(slot.marks.units)


def _is_level(slot: Slot) -> bool:
    return bool(slot.working and slot.working.stream.done >= slot.marks.real)


def _state_of_second(slot: Slot) -> str:
    copy, who = slot.second, f"{_names(slot)} ({slot.marks.group.supplier})"
    if copy is None or copy.is_queued:
        return f"{who} waits for a place"
    if not copy.stream.attached:
        return f"{who} is starting on {copy.host.name}"
    return f"{who} is at step {copy.stream.done:,} on {copy.host.name}"


class Report:
    """Reads one run's parts, and changes none."""

    def __init__(
        self, job: Job, exact: ExactRun, roster: Roster, dataflow: Dataflow, saver: Saver,
        record: PlacesRecord, around: Surroundings, rounds: Rounds | None,
    ) -> None:  # fmt: skip
        self._rounds = rounds
        self._job = job
        self._exact = exact
        self._slots, self._keeps = roster.slots, roster.keeps
        self._dataflow = dataflow
        self._saver = saver
        self._record = record
        self._around = around
        self._supervisor: CopySupervisor | None = None
        self._seconds: Seconds | None = None
        self._forecast: Forecast | None = None
        self.is_cancelled = False  # but not yet ended
        self._begun_s = around.clock.now_s  # its time in the queue is no standstill

    def note_begun(self, supervisor: CopySupervisor, seconds: Seconds, forecast: Forecast) -> None:
        self._supervisor, self._seconds, self._forecast = supervisor, seconds, forecast
        self._begun_s = self._around.clock.now_s

    def final_status(self, opening: Opening | None, state: State, error: str | None) -> RunStatus:
        result = self.status(opening, state)
        result.error, result.ended_at = error, self._around.clock.unix_s
        result.saved_step = self._saver.written_step
        result.confirmed_step = (
            None if state == "finished" else self._record.withholds_after(result.saved_step)
        )
        result.note_warnings(self._saver.warnings.written)
        result.computed_step = max(result.computed_step or 0, result.saved_step) if self._supervisor else -1
        if state == "cancelled" and self._saver.logged_step > result.saved_step:
            result.notes.append(COMPUTED_ONCE)
        for slot in self._slots if self._supervisor else ():
            is_unchecked = slot.marks.votes.vouched < result.saved_step
            if is_unchecked and len(voters.enrolled(slot, self._around.hosts)) > 1:
                result.on_one_host += slot.marks.units
        if result.on_one_host:
            result.notes.append(f"{', '.join(result.on_one_host)}: {ON_ONE_HOST}")
        asked = {step for step in self._job.save_steps if step <= result.saved_step} - {
            *self._job.unasked_steps
        }
        result.notes += inheritance.kept_notes(asked, result.kept, self._job.plan)
        if state == "finished" and self._exact.stop:
            result.steps, result.stopped_by = self._exact.stop
        return result

    def status(self, opening: Opening | None, end: State | None = None) -> RunStatus:
        result, queued = self.summary(opening, end), opening and opening.is_queued
        result.units, result.moves = _units(self._job), self._record.moves
        result.note_warnings(result.warnings)
        result.kept = self._keeps.states
        result.loops = [loop.status(lately=not end) for loop in self._dataflow.loops.values()]
        result.loops += [self._rounds.status()] if self._rounds else []
        untypical_steps = LOCKSTEP_STEPS if self._rounds else 0  # for a whole span, only those are timed
        for slot in self._slots:
            copy = None if queued else slot.working
            restorable = (
                self._supervisor.may_restore(slot) if self._supervisor else slot.marks.group.exact_state
            )
            for name in slot.marks.units:
                unit = result.units[name]
                if copy:
                    unit.host, unit.expected_recovery_s = copy.host.name, expected_recovery_s(copy)
                elif self._exact.is_computed:  # it has made room for the second copy
                    unit.host = slot.last_host
                unit.step_cost_s = slot.step_cost_s if slot.timed_steps > untypical_steps else None
                unit.recovers_by = "snapshot" if restorable else "replay"
        return result

    def summary(self, opening: Opening | None, end: State | None = None) -> RunStatus:
        """Without units, loops and moves."""
        result, record, saver = _heading(self._job, self._around.broker), self._record, self._saver
        phase = opening or self._supervisor
        lacking = phase.lacking() if phase and not end else []
        result.state = end or (
            "stalled" if lacking else "queued" if opening and opening.is_queued else "running"
        )
        result.saved_step = self._exact.saved_step
        result.confirmed_step = record.withholds_after(result.saved_step)
        result.computed_step = self._exact.computed_step if self._supervisor else -1
        result.waiting_for = sorted({slot.marks.group.supplier for slot in lacking})
        if refusals := self._rounds.refusals() if self._rounds and not (end or opening) else {}:
            result.state, result.waiting_for = "stalled", sorted({*result.waiting_for, *refusals})
            result.notes += [f"It waits for scouts of {name}: {why}." for name, why in refusals.items()]
        result.recoveries, result.started_at = record.recoveries, record.started_at
        result.paused_s = record.paused_s(self._around.clock.unix_s)
        result.warnings = saver.saved_warnings
        result.steps_per_s = round(saver.steps_per_s, 2)
        if self._forecast and result.state == "running":
            result.expected_steps_per_s, result.uncrowded_steps_per_s = self._forecast.paces
            result.is_starting = self._forecast.is_starting
        if self._seconds:
            shown_step = saver.written_step if end else result.saved_step
            result.repeated_step = min(self._seconds.step, max(shown_step, 0))
            result.repeating_s = 0.0 if end else round(max(self._seconds.remaining_s(), 0.0), 1)
        if not end:
            result.notes += self._waits(opening, lacking)
            if result.state == "running" and result.notes and (opening or self._still_s() >= _STANDSTILL_S):
                result.held_up = result.notes[0]
            result.notes += [_CONFIRMING] * self.is_cancelled
        if record.inherited:
            result.notes += inheritance.notes(record.inherited, self._job.plan)
        for index in record.unfaithful_groups:
            units = _names(self._slots[index])
            result.notes.append(f"{units}: a snapshot proved unfaithful, so it recovers by replay.")
        if moved := self._job.first_platforms:
            result.notes.append(
                f"Before it began, {listed(moved)} got a new platform, as no host would take the first."
            )
        result.notes += differences.notes(record, self._slots, self._exact.end_step)
        result.notes += self._rounds.notes() if self._rounds else []
        if self._supervisor:
            result.notes += self._treatments(self._supervisor)
        if self._supervisor and not self._supervisor.exchange.settled:
            result.notes.append(UNSETTLED)
        result.notes[:0] = self._job.plan.stated.builds
        return result

    def _treatments(self, supervisor: CopySupervisor) -> Iterator[str]:
        for slot, beginning in zip(self._slots, supervisor.exchange.beginnings, strict=True):
            for at in beginning.care.told_stop:
                yield f"{slot.marks.units[at]} was told the stop time, as it did not start without."
            for at in beginning.care.asleep:
                yield f"{slot.marks.units[at]} was given its inputs before its first reading."

    def _doubts(self) -> dict[Slot, str]:
        """Of the groups that wait because their hosts disagree, or may."""
        if not self._seconds:
            return {}
        reasons = ((slot, self._seconds.pairing.hold_up(slot)) for slot in self._slots)
        return {slot: f"{_names(slot)}: {reason}" for slot, reason in reasons if reason}

    def _waits(self, opening: Opening | None, lacking: list[Slot]) -> Iterator[str]:
        doubts = self._doubts()
        yield from doubts.values()
        for slot in lacking:
            supplier = slot.marks.group.supplier
            if self._seconds and self._seconds.is_owed(slot) and (slot.seconding.trouble or slot.second):
                yield failure.stuck(slot.second) or slot.seconding.trouble or self._hold_up_of_repeat(slot)
            elif self._around.hosts.reachable(supplier) and slot not in doubts:
                yield (
                    slot.history.trouble
                    or packing.outdated(slot.marks.group, self._around.hosts.by_supplier[supplier])
                    or losses.reason(slot)
                    or failure.stuck(slot.second)
                    or (
                        f"No host of {supplier} will take {_names(slot)}: each is draining,"
                        " awaits its owner's `convoy host reopen`,"
                        " has no seat free, or lacks the model version or platform that this run pinned."
                    )
                )
            if (copy := slot.second) and copy.is_trial:
                yield f"{_names(slot)}: the platform of {copy.host.name} is tried on the saved rows."
            elif slot.seconding.unlike:
                yield (
                    f"{_names(slot)}: the platform that {supplier} now offers gives other rows than those"
                    " saved. Submit the run again, or have the old one put back."
                )
            for host in self._around.hosts.by_supplier[supplier]:
                if host.reachable and host.load.disk_failed:
                    yield f"{host.name} cannot take {_names(slot)}, as its disk is full or failing."
        if opening:
            yield from opening.waits(stalled=bool(lacking))
        elif not lacking and self._exact.is_computed:
            slowest, original = min(self._slots, key=reached_step), self._job.original
            if original and self._exact.is_complete and reached_step(slowest) >= self._exact.end_step:
                yield f"All its rows are saved, and are being compared with those of {quoted(original.run)}."
            else:
                yield self._hold_up_of_repeat(slowest)
        elif not (lacking or self.is_cancelled) and (step := self._record.held_step):
            yield f"A unit turns open at step {step:,}, and no row is saved until then: {self._hold_up()}."
        elif not lacking and (still_s := self._still_s()) >= _STANDSTILL_S:
            yield f"It has saved nothing for {still_s:.0f} s: {self._hold_up()}."
        elif not lacking and (
            alone := [slot for slot in self._slots if slot.is_alone and slot not in doubts]
        ):
            yield (
                f"{_names(alone[0])} ({alone[0].marks.group.supplier}) may have only one instance for now, so"
                " rows are saved once they have been computed again, at the latest after the last step."
            )
        elif not lacking and self._is_replaying_inherited_rows():
            yield f"Its units replay the rows that it starts from: {self._hold_up()}."
        elif not lacking and self._exact.stored_step > self._exact.saved_step:
            slowest = min(self._slots, key=lambda slot: slot.marks.agreed)
            yield f"Its newer rows wait for their second computation: {_state_of_second(slowest)}."
        elif not lacking and self._rounds and self._rounds.front:
            yield f"It saves a span of steps at a time, and its scouts are at step {self._rounds.front:,}."

    def _is_replaying_inherited_rows(self) -> bool:
        inherited = self._record.inherited
        return bool(inherited and inherited.step and len(inherited.restored_steps) < len(self._slots))

    def _still_s(self) -> float:
        moved_s = max(self._saver.saved_s, self._begun_s, self._rounds.moved_s if self._rounds else 0.0)
        if any(slot.is_alone for slot in self._slots):  # then drafts are all that it can make
            moved_s = max(moved_s, self._saver.stored_s)
        if self._seconds and self._exact.is_computed:
            moved_s = max(moved_s, self._seconds.moved_s)
        return self._around.clock.now_s - moved_s

    def _hold_up_of_repeat(self, slot: Slot) -> str:
        return f"All its steps are taken, and are being computed a second time: {_state_of_second(slot)}."

    def _hold_up(self) -> str:
        exact = self._exact
        if self._saver.logged_step > exact.stored_step:
            return "it waits for its brokers' disks"
        if self._rounds and self._rounds.front and all(map(_is_level, self._slots)):
            late = (f"{_names(slot)} ({slot.marks.group.supplier})" for slot in self._rounds.awaited())
            return f"it waits for the scouts of {listed(late)}, after step {self._rounds.front:,}"
        slot = min(self._slots, key=lambda slot: (slot.marks.real, _is_level(slot)))
        slowest = min(self._slots, key=lambda slot: slot.marks.agreed)
        if _is_level(slot) and slowest.marks.agreed < exact.stored_step and not slowest.is_alone:
            return f"its newer rows wait for their second computation: {_state_of_second(slowest)}"
        copy, marks = slot.working, slot.marks
        who = f"it waits for {_names(slot)} ({marks.group.supplier})"
        if copy is None:
            return f"{who} to get a host"
        if not copy.stream.attached:
            return f"{who} to start on {copy.host.name}"
        if copy.stream.done < marks.real:
            return f"{who} to replay on {copy.host.name}, now at step {copy.stream.done:,} of {marks.real:,}"
        short = ", which is short of CPU" if copy.host.short_of_cpu else ""
        return f"{who} to take step {marks.real + 1:,} on {copy.host.name}{short}"
