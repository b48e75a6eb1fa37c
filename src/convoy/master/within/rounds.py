"""Takes a run's coupled units through one span after another."""

from collections.abc import Iterator

from convoy.master.copies.copy import Copy, Slot
from convoy.master.copies.feeder import Feeder
from convoy.master.exact.marks import Marks
from convoy.master.exact.run import ExactRun, Failure, Inconsistent
from convoy.master.runlog import Contradiction, PlacesRecord, RunLog
from convoy.master.surroundings import Surroundings
from convoy.master.within import span_log
from convoy.master.within.errand import Errand, Hopeless
from convoy.scenario.model.within import LOCKSTEP_STEPS
from convoy.text import listed
from convoy.wire.formats.records import Job
from convoy.wire.messages.status import LoopStatus
from convoy.wire.messages.stepping import Scouted
from convoy.within.relaxation import Accepted, Extents, Relaxation, Unrepeatable, history_rows

_MOST_CONTRADICTIONS = 3
_YOUNG_SPAN_S = 5.0
_REMEDY = "Without [coupling], a run needs no scouts."


def _unit(marks: Marks) -> str:
    (unit,) = marks.group.spec.units
    return f'Unit "{unit.name}" ({marks.group.supplier}/{unit.model})'


class Rounds:
    """Real units follow the marks, like any other, but for those that are rationed."""

    def __init__(
        self,
        job: Job,
        exact: ExactRun,
        slots: list[Slot],
        feeder: Feeder,
        log: RunLog,
        record: PlacesRecord,
        around: Surroundings,
    ) -> None:
        """Raises Unreadable."""
        assert exact.bands and exact.plan.coupled
        self._exact, self._bands = exact, exact.bands
        self._log, self._record, self._clock = log, record, around.clock
        self._job, self._hindmost, self._gives_way = job, around.hindmost, False
        self.stage = exact.bands.groups[0].stage
        # The rows that a slow unit ignores are not the same for its scout, which would so begin again.
        lagging = [at for at in exact.plan.coupled.costly if exact.plan.groups[at].spec.units[0].stride == 1]
        self._errands = [
            Errand(slots[marks.index], feeder, exact.sheet, marks.index in lagging)
            for marks in self.stage.groups
        ]
        self._relaxation: Relaxation | None = None
        self.moved_s = around.clock.now_s  # when steps were last accepted
        self._span_began_s = 0.0
        self._ended: Accepted | None = None  # it goes to the log once all real units have come to its start
        self._unsaved: tuple[int, Accepted, Extents] | None = None  # first, the index of its record
        for span, extents in span_log.read(log, record.attempt, max(exact.stored_step, 0)):
            self._bands.prove(span, extents)
        self._rounds, self._first_step, self._began_s = 0, self._bands.step, around.clock.now_s

    def advance(self) -> None:
        """Begins a span if one is due, and asks all who can be asked."""
        bands, exact = self._bands, self._exact
        if bands.error:  # as the first group's failure, since no group need attempt that step
            exact.fail(Failure(bands.step + 1, 0, bands.error))
            return
        if self._unsaved or not self._needs_span():
            return
        if span := self._ended:
            if self.stage.released >= bands.step:
                self._ended, extents = None, bands.check(span)
                self._unsaved = span_log.append(self._log, self._record.attempt, span, extents), span, extents
            return
        if not self._relaxation:
            if not all(each.may_lag or each.slot.marks.checked >= bands.step for each in self._errands):
                return
            history = bands.signals(bands.step, history_rows(exact.plan))
            self._relaxation = Relaxation(exact.plan, bands.step, history, bands.extents)
            self._span_began_s = self._clock.now_s
            self._gives_way = self._hindmost.gives_way(self._job, bands.step, has_given_way=False)
        for group in self._relaxation.asked:
            self._errands[group].ask(self._relaxation, self._clock.now_s, self._gives_way)

    def _needs_span(self) -> bool:
        """After the proven ones. A new master can take one up only if the log has the rows before it."""
        bands, exact = self._bands, self._exact
        has_failed = bands.failing is not None or bands.error
        is_due = exact.stored_step >= LOCKSTEP_STEPS and bands.step < exact.read_step(self.stage.groups[0])
        return is_due and not has_failed

    def is_rationed(self, marks: Marks) -> bool:
        """Whether its real unit gets its steps only along with its scout's guesses."""
        lags = marks.stage is self.stage and self._errands[marks.index].lags(self._clock.now_s)
        return lags and not self._ended and self._needs_span()

    def take(self, marks: Marks, scouted: Scouted) -> None:
        """Raises Inconsistent."""
        if marks.stage is not self.stage or not (relaxation := self._relaxation):
            return
        front = relaxation.front
        try:
            if answer := self._errands[marks.index].take(scouted, relaxation, self._clock.now_s):
                relaxation.take(marks.index, *answer)
            span = relaxation.outcome
        except Unrepeatable as error:
            raise Inconsistent(self.stage, self._exact.groups[error.group]) from None
        except Hopeless as deed:
            span = relaxation.given_up(f"{_unit(marks)} {deed}. {_REMEDY}")
        if relaxation.front > front:
            self._note_front(relaxation.front)
        if span:
            self._relaxation, self._ended, self._rounds = None, span, self._rounds + relaxation.rounds
        self.advance()

    def _note_front(self, step: int) -> None:
        """It stops giving way at most once in a span, as that takes new scouts."""
        self.moved_s = self._clock.now_s
        self._hindmost.note_step(self._job, step, self.moved_s)
        self._gives_way = self._gives_way and self._hindmost.gives_way(self._job, step, has_given_way=True)

    def note_saved(self, index: int) -> None:
        """Once a span's record is, the next tick feeds the real units."""
        if self._unsaved and index >= self._unsaved[0]:
            (_, span, extents), self._unsaved = self._unsaved, None
            self._bands.prove(span, extents)

    def useless_copies(self) -> list[Copy]:
        """Working copies that have given no scout for long, and are to be replaced."""
        return [copy for each in self._asked() if (copy := each.slot.working) and copy.name == each.useless]

    def _asked(self) -> list[Errand]:
        return [self._errands[group] for group in self._relaxation.asked] if self._relaxation else []

    def note_contradiction(self, scouted: Marks | None) -> str | None:
        """Between two computations of a row. Gives the run's error, once it is of no use to begin again.

        The `scouted` group, if any, is the one whose scout gave one of the two.
        """
        found, step = self._record.contradictions, self.stage.released
        host = self._errands[scouted.index].slot.last_host if scouted else None
        found.append(Contradiction(step, scouted.index if scouted else None, host))
        if len(found) <= _MOST_CONTRADICTIONS:
            return None
        is_one = scouted and all(each.group == scouted.index for each in found)
        who = _unit(scouted) if scouted and is_one else f"One of {listed(self.stage.units)}"
        return f"{who} does not repeat itself, or what its scouts did, after step {step}. {_REMEDY}"

    def notes(self) -> Iterator[str]:
        """For status."""
        for each in self._record.contradictions[:_MOST_CONTRADICTIONS]:
            what = "Two computations of a row differed"
            if each.group is not None:
                what = f"{self.stage.groups[each.group].units[0]}: a scout on {each.host} was contradicted"
            yield f"{what} after step {each.step:,}, so that span was begun again. None of it had been saved."

    @property
    def is_deep_in_span(self) -> bool:
        """Whether it has spent long on rounds that the log lacks, and a new master would repeat."""
        return (
            bool(self._relaxation or self._ended) and self._clock.now_s > self._span_began_s + _YOUNG_SPAN_S
        )

    @property
    def front(self) -> int | None:
        """The last accepted step, while a span's rounds go on."""
        return self._relaxation.front if self._relaxation else None

    @property
    def accepted_step(self) -> int:
        """Unlike the real units' steps, it does not move in jumps."""
        span = self._unsaved[1] if self._unsaved else self._ended
        return self.front or (span.last_step if span else self._bands.step)

    def awaited(self) -> list[Slot]:
        """The groups whose scouts have yet to answer this round."""
        return [errand.slot for errand in self._asked()]

    def refusals(self) -> dict[str, str]:
        """By supplier: why it gives no scout that the run waits for."""
        troubles = (
            (each.slot.marks.group.supplier, each.trouble(self._clock.now_s)) for each in self._asked()
        )
        return {supplier: why for supplier, why in troubles if why}

    def status(self) -> LoopStatus:
        """Since the last takeover."""
        errands, relaxation = self._errands, self._relaxation
        copies = filter(None, (errand.slot.working for errand in errands))
        trips_s = {copy.host.supplier: round(copy.host.round_trip_s, 4) for copy in copies}
        steps = self.accepted_step - self._first_step
        rounds = self._rounds + (relaxation.rounds if relaxation else 0)
        pace = steps / max(self._clock.now_s - self._began_s, 1e-3)
        return LoopStatus(
            self.stage.units,
            trips_s,
            round(pace * max(trips_s.values(), default=0.0), 2),
            relaxation.end_step - relaxation.front if relaxation else 0,
            round(sum(errand.steps for errand in errands) / len(errands) / max(steps, 1), 2),
            round(sum(errand.cpu_s for errand in errands), 3),
            sum(errand.size_bytes for errand in errands),
            "; ".join(f"{supplier}: {why}" for supplier, why in self.refusals().items()) or None,
            steps_per_round=round(steps / max(rounds, 1), 2),
        )
