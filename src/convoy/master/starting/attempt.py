"""One attempt at initialising a run: what each group is asked, round by round, and what it has answered.

All of it is kept, so that a copy which replaces a lost one catches up alone, while the others wait.
"""

from dataclasses import dataclass, field

from convoy.master.copies.mishaps import Mishap
from convoy.master.exact.run import ExactRun
from convoy.master.runlog import ExchangeRecord
from convoy.scenario.model.interface import CELL_BYTES
from convoy.scenario.model.plan import GroupSpec
from convoy.scenario.semantics.init_search import Symptom
from convoy.scenario.semantics.initialisation import Care, Gaps, Moment, Rounds, Treatments
from convoy.scenario.semantics.stop_watch import ends_at_once
from convoy.wire.messages.stepping import Beginning, Outputs, Reading, fingerprint, readings_sum

Question = tuple[bytes | None, Gaps, bool]  # as in Exchange
LEAVE: Question = None, Gaps(), False


@dataclass(slots=True)
class Dialogue:
    """One group's part. Its first answer is to Start."""

    spec: GroupSpec
    care: Care
    questions: list[Question] = field(default_factory=list)
    answers: list[bytes] = field(default_factory=list)  # their rows' fingerprints
    latest: Reading | None = None
    first_step: Outputs | None = None  # as its present copy gave it
    warned: tuple[int, ...] = ()  # the units that did so while initialising
    asked: int = 0  # these two count for its present copy
    heard: int = 0
    failure: tuple[Mishap, Moment] | None = None

    @property
    def is_repeating(self) -> bool:
        """Whether an earlier copy has given the answer that this one owes."""
        return self.heard < len(self.answers)

    @property
    def has_answered(self) -> bool:
        return self.failure is not None or self.heard > len(self.questions)

    @property
    def is_leaving(self) -> bool:
        """Whether the answer that its copy owes is row 0."""
        return self.questions[-1:] == [LEAVE] and self.heard == len(self.questions)

    @property
    def is_stepping(self) -> bool:
        """Whether its copy has been asked to take step 1."""
        return self.asked > 0 and self.questions[self.asked - 1][2]

    @property
    def symptom(self) -> Symptom | None:
        if not self.failure:
            return None
        mishap, moment = self.failure
        if 0 <= mishap.unit < len(self.spec.units):
            return Symptom(self.spec.units[mishap.unit].name, mishap.kind, moment)
        return Symptom("", "lost", "setup")

    def take(self, reading: Reading) -> bool:
        """False if an earlier copy answered otherwise."""
        if len(reading.row) != self.spec.output_cells * CELL_BYTES:
            raise ValueError(f"{reading.copy} sent a reading of {len(reading.row)} bytes")
        if not self.is_repeating:
            self.answers.append(fingerprint(reading.row))
            self.latest, self.warned = reading, tuple(sorted({*reading.warned, *self.warned}))
        self.heard += 1
        return self.answers[self.heard - 1] == fingerprint(reading.row)

    def fail(self, mishap: Mishap, in_setup: bool) -> None:
        leaving = self.is_leaving and mishap.kind != "crashed"
        moment: Moment = "setup" if in_setup else "leaving" if leaving else "reading"
        self.failure = mishap, "stepping" if self.is_stepping else moment

    def next_question(self) -> Question | None:
        if self.failure or not self.asked < min(self.heard, len(self.questions)):
            return None
        self.asked += 1
        return self.questions[self.asked - 1]


class Attempt:
    """The exchange of initial values under one set of treatments."""

    def __init__(self, exact: ExactRun, treatments: Treatments) -> None:
        self._stepping = 0  # so many groups, from the first, have been asked to take step 1
        plan = exact.plan
        self.dialogues = {at: Dialogue(g.spec, treatments.care(plan, at)) for at, g in enumerate(plan.groups)}
        self._exact = exact
        self._treatments = treatments
        self._rounds = Rounds(plan, treatments)
        treatments.unsound = []

    @property
    def has_stepped(self) -> bool:
        return self._stepping > 0

    def go_on(self, takes_step: bool) -> bool:
        """Once all have given a reading, adds the next round's questions. False if none are left."""
        if self.has_stepped:
            return self._add_step()
        exact, readings = self._exact, [each.latest for each in self.dialogues.values() if each.latest]
        unsound = []
        for marks, reading in zip(exact.groups, readings, strict=True):
            exact.take_first_row(marks, reading.row)
            unsound += [unit for at, unit in enumerate(marks.units) if at in reading.unsound]
        self._treatments.note_unsound(exact.plan, unsound)
        if self.dialogues[0].questions[-1:] == [LEAVE]:
            return takes_step and not ends_at_once(exact.plan, exact.sheet.whole(0, 1)) and self._add_step()
        more = self._rounds.go_on(any(reading.changed for reading in readings))
        unread = [set(reading.unread) for reading in readings]
        for at, dialogue in self.dialogues.items():
            question = (exact.sheet.inputs(at, 0, 1), self._rounds.gaps(at, unread), False) if more else LEAVE
            dialogue.questions.append(question)
        return True

    def _add_step(self) -> bool:
        """Asks the next groups, up to one that reads row 1 of a group which has not given it yet."""
        sheet, groups, done = self._exact.sheet, self._exact.plan.groups, self._stepping
        for at in range(done):
            reading = self.dialogues[at].latest
            assert reading
            sheet.rows[at].put(1, 1, reading.row)
        for at in range(done, len(groups)):
            if any(
                done <= s.producer < len(groups) and s.schedule.rows(1) == [1] for s in groups[at].sources
            ):
                break
            self.dialogues[at].questions.append((sheet.inputs(at, 1, 1), Gaps(), True))
            self._stepping += 1
        for rows in sheet.rows[:done]:  # those rows count only once the run takes them, with their digests
            rows.keep(0, 1)
        return self._stepping > done

    def record(self) -> ExchangeRecord:
        beginnings = []
        for dialogue, rows in zip(self.dialogues.values(), self._exact.sheet.rows, strict=True):
            rounds = dialogue.questions[: dialogue.questions.index(LEAVE)]
            inputs = [inputs for inputs, _, _ in rounds if inputs is not None]
            gaps = [gaps for _, gaps, _ in rounds] if self._treatments.late else []
            beginning = Beginning(inputs, rows.get(0, 1), dialogue.care, gaps, dialogue.warned, True)
            beginning.readings = readings_sum(dialogue.answers[: len(inputs) + 1])
            beginnings.append(beginning)
        return ExchangeRecord(beginnings, self._rounds.settled)
