"""One attempt at initialising a run: what each group is asked, round by round, and what it has answered.

All of it is kept, so that a copy which replaces a lost one catches up alone, while the others wait.
"""

from dataclasses import dataclass, field

from convoy.master.copies.mishaps import Mishap
from convoy.master.exact.run import ExactRun
from convoy.master.placement.host import Host
from convoy.master.runlog import ExchangeRecord
from convoy.scenario.initialisation import Care, Gaps, Moment, Rounds, Treatments
from convoy.scenario.plan import Group, GroupSpec, UnitSpec
from convoy.wire.stepping import Beginning, Reading, fingerprint

Question = tuple[bytes | None, Gaps]  # as in Exchange
_LEAVE: Question = None, Gaps()


@dataclass(slots=True)
class Dialogue:
    """One group's part. Its first answer is to Start."""

    spec: GroupSpec
    care: Care
    questions: list[Question] = field(default_factory=list)
    answers: list[bytes] = field(default_factory=list)  # their rows' fingerprints
    latest: Reading | None = None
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
        return self.questions[-1:] == [_LEAVE] and self.heard == len(self.questions)

    def take(self, reading: Reading) -> bool:
        """False if an earlier copy answered otherwise."""
        if not self.is_repeating:
            self.answers.append(fingerprint(reading.row))
            self.latest = reading
        self.heard += 1
        return self.answers[self.heard - 1] == fingerprint(reading.row)

    def fail(self, mishap: Mishap, in_setup: bool) -> None:
        leaving = self.is_leaving and mishap.kind != "crashed"
        self.failure = mishap, "setup" if in_setup else "leaving" if leaving else "reading"

    def next_question(self) -> Question | None:
        if self.failure or not self.asked < min(self.heard, len(self.questions)):
            return None
        self.asked += 1
        return self.questions[self.asked - 1]


class Attempt:
    """The exchange of initial values under one set of treatments."""

    def __init__(self, exact: ExactRun, treatments: Treatments) -> None:
        plan = exact.plan
        self.dialogues = {at: Dialogue(g.spec, treatments.care(plan, at)) for at, g in enumerate(plan.groups)}
        self._exact = exact
        self._treatments = treatments
        self._rounds = Rounds(plan, treatments)
        treatments.unsound = []

    def go_on(self) -> bool:
        """Once all have given a reading, adds the next round's questions. False if they have given row 0."""
        exact, readings = self._exact, [each.latest for each in self.dialogues.values() if each.latest]
        for marks, reading in zip(exact.groups, readings, strict=True):
            exact.take_first_row(marks, reading.row)
            self._treatments.unsound += [u for at, u in enumerate(marks.units) if at in reading.unsound]
        if self.dialogues[0].questions[-1:] == [_LEAVE]:
            return False
        more = self._rounds.go_on(any(reading.changed for reading in readings))
        unread = [set(reading.unread) for reading in readings]
        for at, dialogue in self.dialogues.items():
            question = (exact.sheet.inputs(at, 0, 1), self._rounds.gaps(at, unread)) if more else _LEAVE
            dialogue.questions.append(question)
        return True

    def record(self) -> ExchangeRecord:
        beginnings = []
        for dialogue, rows in zip(self.dialogues.values(), self._exact.sheet.rows, strict=True):
            inputs = [inputs for inputs, _ in dialogue.questions if inputs is not None]
            gaps = [gaps for _, gaps in dialogue.questions[:-1]] if self._treatments.late else []
            beginnings.append(Beginning(inputs, rows.get(0, 1), dialogue.care, gaps))
        return ExchangeRecord(beginnings, self._rounds.settled)


def control(group: Group, host: Host, last_step: int) -> Dialogue | None:
    """Starts those of the group's models that this host's probe has started, with nothing of the scenario's.

    So if it fails, the trouble is the host's. None if there is no such model.
    """
    units, told_stop, cells = list[UnitSpec](), list[int](), 0
    for unit in group.spec.units:
        if (offered := host.offered(unit)) and offered.start:
            told_stop += [len(units)] * (offered.start == "told_stop")
            outputs = offered.interface.outputs
            names = tuple(variable.name for variable in outputs)
            units.append(
                UnitSpec(unit.name, unit.model, unit.sha256, unit.platform, {}, (), names, unit.namesakes)
            )
            cells += sum(variable.cells for variable in outputs)
    spec = GroupSpec(group.spec.step_s, tuple(units), 0, cells)
    return Dialogue(spec, Care(last_step, tuple(told_stop)), [_LEAVE]) if units else None
