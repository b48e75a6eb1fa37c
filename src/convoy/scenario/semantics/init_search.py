"""Which treatments a run starts with: the first, in a fixed order, under which it can.

A start that passes proves that nothing more is needed. One that fails proves nothing, since a busy licence
server looks just like a need, and a needless treatment may change bits. So failures are believed only after
trials in a random order, in which each comes again every time and a sound start never fails. No trouble can
tell those trials apart. See journal/starting-and-ending.md.
"""

from copy import deepcopy
from random import Random
from typing import Literal

from msgspec import Struct, field

from convoy.scenario.model.plan import Plan
from convoy.scenario.semantics.initialisation import Moment, Treatments

_TRIALS = 8  # of each kind. Random refusals, at the worst rate, get through them once in 65,536 times.
_TRIALS_TO_FAIL = 4  # fewer, as a run that fails gives no wrong number
_FAILURES_IN_STEP_1 = 3  # one without the stop time, one that may be a passing trouble, and one more
_CONTROL = -1

Verdict = Literal["go", "again", "trouble", "fail"]
"""After "again" and "trouble" comes another attempt. "trouble": a start that should have passed did not."""


class Symptom(Struct, frozen=True):
    """How an attempt failed."""

    unit: str
    kind: str
    moment: Moment


class Search(Struct):
    """Is told how each attempt went, and has the `treatments` for the next."""

    treatments: Treatments = field(default_factory=Treatments)
    tried: list[tuple[Treatments, Symptom | None]] = []  # each once, in order. Only the last may have passed.
    trials: list[int] = []  # yet to be made, as places in `tried`
    takes_step: bool = True  # an attempt includes step 1, where a model may first miss its stop time
    has_passed: bool = False  # some attempt or control has, since the search last began

    @property
    def wants_control(self) -> bool:
        """Whether the next attempt is to start the failing models alone, as their host's probe once did."""
        return self.trials[:1] == [_CONTROL]

    def note_success(self, random: Random) -> Verdict:
        if not self.wants_control and not (self.treatments.late or self.treatments.told_stop):
            return "go"
        self.has_passed = True
        if self.trials:
            return self._judge(None)
        self.tried.append((self.treatments, None))
        return self._begin_trials([*range(len(self.tried))] * _TRIALS, random)

    def note_failure(self, plan: Plan, symptom: Symptom, random: Random) -> Verdict:
        if self.trials:
            return self._judge(symptom)
        self.tried.append((deepcopy(self.treatments), symptom))
        if self.treatments.note_failure(plan, symptom.unit, symptom.kind, symptom.moment):
            return "again"
        if symptom.moment == "stepping":
            return self._give_up_step(symptom, random)
        if symptom.kind == "hung":  # each trial would take a whole timeout
            self._begin_trials([*range(len(self.tried) - 1)], random)
        else:
            self._begin_trials([_CONTROL, *range(len(self.tried))] * _TRIALS_TO_FAIL, random)
        self.trials.insert(0, _CONTROL)  # the quickest way to tell a trouble
        return "again"

    def _give_up_step(self, symptom: Symptom, random: Random) -> Verdict:
        """Units that have needed a treatment to get through step 1 keep it, or they would get the blame."""
        failed = [each.unit if each and each.moment == "stepping" else None for _, each in self.tried]
        if failed.count(symptom.unit) < _FAILURES_IN_STEP_1:
            self.treatments = deepcopy(self.tried[-1][0])
            return "again"
        del self.tried[failed.index(symptom.unit) + 1 :]
        if any(failed[: len(self.tried) - 1]):
            return self._begin_trials([*range(len(self.tried))] * _TRIALS, random)
        self.skip_step()
        return "again"

    def skip_step(self) -> None:
        """No treatment helps step 1. The run starts as it would have, and meets that failure after row 0."""
        self.treatments, self.tried, self.trials, self.takes_step = Treatments(), [], [], False

    def is_worth_repeating(self, plan: Plan, symptom: Symptom) -> bool:
        """Notes a failure for a caller that has no control to make, and cannot wait for a trouble to pass."""
        return self.note_failure(plan, symptom, Random()) == "again" and not self.wants_control

    def _begin_trials(self, trials: list[int], random: Random) -> Verdict:
        """The last one's instances go on to step, or its failure is the one that is reported."""
        random.shuffle(trials)
        self.trials = [*trials, len(self.tried) - 1]
        return self._prepare()

    def _judge(self, symptom: Symptom | None) -> Verdict:
        trial = self.trials.pop(0)
        expected = None if trial == _CONTROL else self.tried[trial][1]
        # Where no start has passed, the manner of each failure cannot change a bit.
        last = self.tried[-1][1]
        fails_anyhow = symptom and expected and last and last.moment != "stepping"
        if symptom != expected and not fails_anyhow:
            self.treatments, self.tried, self.trials = Treatments(), [], []
            return "trouble" if symptom else "again"
        if not self.trials and last and last.moment == "stepping":  # the run meets that failure after row 0
            self.tried, self.trials, self.takes_step = [(self.tried[-1][0], None)], [0], False
        if self.trials:
            return self._prepare()
        return "fail" if symptom else "go"

    def _prepare(self) -> Verdict:
        if not self.wants_control:
            self.treatments = deepcopy(self.tried[self.trials[0]][0])
        return "again"
