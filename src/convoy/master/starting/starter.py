"""Initialises a run that has its places. A lost copy is replaced alone, and a new master carries on."""

from collections.abc import Iterator

from msgspec.structs import replace

from convoy.master.copies import failure, losses, mishaps
from convoy.master.copies.blame import Deadlocked
from convoy.master.copies.copy import Copy, History, Slot
from convoy.master.copies.mishaps import Mishap
from convoy.master.copies.roster import Roster
from convoy.master.copies.table import BEFORE_ROW_0, Action, Event, Role
from convoy.master.exact.run import ExactRun, Failure
from convoy.master.placement.host import DEAD_S, Host
from convoy.master.runlog import ExchangeRecord
from convoy.master.starting.attempt import Attempt, Dialogue
from convoy.master.starting.control import Control, as_probed
from convoy.master.surroundings import Surroundings
from convoy.scenario.model import own_models
from convoy.scenario.semantics.init_search import Search, Verdict
from convoy.scenario.semantics.initialisation import Care
from convoy.wire.formats.records import Job
from convoy.wire.messages.stepping import (
    Declined,
    Exchange,
    Failed,
    FromCopy,
    Lost,
    Outputs,
    Reading,
    Resumed,
    Start,
)

_SLOW_START_S = 8.0
_PATIENCE_S = 600.0
_SCENARIOS_FAULT = ("range", "path", "nan", "too_long")
_LOADING = ("load", "library")
_SHORTEST_PAUSE_S, _LONGEST_PAUSE_S = 0.25, 8.0


class Starter:
    """Makes the attempts that the search calls for. Raises Deadlocked if the run must queue again."""

    def __init__(self, job: Job, exact: ExactRun, roster: Roster, around: Surroundings) -> None:
        self.outcome: ExchangeRecord | Failure | None = None
        self.first_steps: list[tuple[Copy, Outputs]] = []  # for the run to take, once it has its row 0
        self._job = job
        self._exact = exact
        self._roster = roster
        self._slots = roster.slots
        self._hosts, self._clock = around.hosts, around.clock
        self._started_lineups = around.started_lineups
        self._started_s = 0.0
        self._search = Search()
        self._attempt = Attempt(exact, self._search.treatments)
        self._dialogues: dict[int, Dialogue] = {}  # by group: the attempt's, or one control
        self._control: Control | None = None
        self._suspects: dict[Slot, Host] = {}  # groups that have failed, and where they are tried again
        self._failed: tuple[Slot, Mishap] | None = None  # in the latest attempt that did, apart from controls
        self._stuck_at: dict[Slot, int] = {}  # a group's trouble is over once it has given this answer
        self._pause_s = 0.0  # between two trials, for a licence that comes free some time after its instance
        self._patient_until_s = float("inf")
        self._granted: set[Copy] = set()  # sent a Start in the place that they queued for, and yet to answer
        self._resuming: set[Copy] = set()  # until they have confirmed their new turn

    def begin(self, adopted: bool) -> None:
        """With the copies that the slots have: just granted, or `adopted` from an earlier master."""
        self._started_s, self._search, self._suspects = self._clock.now_s, Search(), {}
        self._attempt = Attempt(self._exact, self._search.treatments)
        self._dialogues, self._resuming = self._attempt.dialogues, set()
        self._granted = set() if adopted else {slot.working for slot in self._slots if slot.working}
        for slot in self._slots:
            slot.history.refused_since_s = None
            if slot.working and not adopted:
                self._start(slot.working)

    def waits(self) -> Iterator[str]:
        if self._clock.now_s - self._started_s >= _SLOW_START_S:
            for marks in (
                self._slots[at].marks for at, each in self._dialogues.items() if not each.has_answered
            ):
                yield f"It waits for {', '.join(marks.units)} ({marks.group.supplier}) to initialise."

    def tick(self) -> None:
        for slot in [self._slots[at] for at, each in self._dialogues.items() if not each.failure]:
            copy = slot.working
            if copy is None:
                self._replace(slot)
            elif copy.host.quiet_s >= DEAD_S:
                if any(host.steady for host in self._candidates(slot)):
                    self._drop(copy)
            elif copy.host.connected and not copy.is_connected:
                self._resume(copy)

    def _candidates(self, slot: Slot) -> list[Host]:
        return losses.candidates(slot, self._hosts, self._clock.now_s)

    def _start(self, copy: Copy) -> None:
        dialogue = self._dialogues[copy.slot.marks.index]
        dialogue.asked, dialogue.heard, dialogue.first_step = 0, 0, None
        snapshots = copy.slot.marks.group.exact_state and not self._search.wants_control
        self._roster.send(copy, Start(copy.name, copy.stream.turn, snapshots, care=self._care(dialogue)))

    def _resume(self, copy: Copy) -> None:
        """Its host answers from memory for as long as the questions are those that it has had."""
        dialogue = self._dialogues[copy.slot.marks.index]
        dialogue.asked, dialogue.heard, dialogue.first_step = 0, 0, None
        self._resuming.add(copy)
        self._roster.resume(copy, dialogue.spec, self._care(dialogue))

    def _care(self, dialogue: Dialogue) -> Care:
        """A control's units get the run's date too."""
        return replace(dialogue.care, date=self._exact.plan.date)

    def _replace(self, slot: Slot) -> None:
        dialogue, history, now_s = self._dialogues.get(slot.marks.index), slot.history, self._clock.now_s
        if not dialogue or dialogue.failure or now_s < history.retry_s:
            return
        if candidates := self._candidates(slot):
            # Trials on several hosts would compare the hosts, and not the treatments.
            host = self._suspects.get(slot)
            if host is None or host not in candidates:
                host = self._hosts.choose(
                    slot.marks.group, candidates, slot.history.lost_on, now_s, orphan=True
                )
            self._start(self._roster.reserve(slot, host, Role.WORKING, urgent=True, spec=dialogue.spec))

    def _drop(self, copy: Copy) -> None:
        slot = copy.slot
        losses.note(copy, self._clock.now_s)
        self._suspects.pop(slot, None)
        self._release(copy)
        if dialogue := self._dialogues.get(slot.marks.index):
            dialogue.heard = 0
            self._replace(slot)

    def _release(self, copy: Copy) -> None:
        self._roster.release(copy)
        self._granted.discard(copy)
        self._resuming.discard(copy)

    def receive(self, copy: Copy, message: FromCopy) -> None:
        dialogue = self._dialogues.get(copy.slot.marks.index)
        match message:
            case Resumed() if message.turn == copy.stream.turn:
                self._resuming.discard(copy)
            case Lost() | Declined():
                self._note_mishap(copy, message, dialogue)
            case _ if not dialogue or copy in self._resuming or dialogue.heard > dialogue.asked:
                pass  # no answer is due
            case _ if not copy.is_connected:
                pass  # it answers an earlier turn, and has yet to be resumed
            case Failed() if message.step == dialogue.is_stepping:
                self._note_mishap(copy, message, dialogue)
            case Outputs() if dialogue.is_stepping:
                dialogue.first_step = message
            case Reading():
                self._take(copy, message, dialogue)
        self._advance()

    def _take(self, copy: Copy, reading: Reading, dialogue: Dialogue) -> None:
        slot, history = copy.slot, copy.slot.history
        self._granted.discard(copy)
        further = dialogue.is_leaving or dialogue.heard >= self._stuck_at.get(slot, 0)
        if further and not self._search.wants_control:
            history.trouble = history.refused_since_s = None
        if not dialogue.is_repeating:
            history.losses = history.futile = 0
        if not dialogue.take(reading) and not self._search.wants_control:
            losses.note(copy, self._clock.now_s)
            self._try_again()  # with what this copy gives

    def _note_mishap(self, copy: Copy, message: Failed | Lost | Declined, dialogue: Dialogue | None) -> None:
        slot, now_s = copy.slot, self._clock.now_s
        mishap = mishaps.before_row_0(message, repeating=not dialogue or dialogue.is_repeating)
        slot.history.last_reference, slot.history.last_kind = mishap.reference, mishap.kind
        if mishap.kind == "unbound":  # no treatment helps, and no licence is awaited
            self.outcome = failure.describe(slot.marks, mishap)
            return
        if dialogue and dialogue.is_stepping and _dies_in_step_1(slot, message, mishap):
            if mishap.unit < 0 or mishap.kind in (
                "hung",
                "saving",
            ):  # trials cannot show it, or take too long
                self._search.skip_step()  # the supervisor will judge it
                self._try_again()
                return
            mishap = mishap._replace(event=Event.FAILED)
        match BEFORE_ROW_0[mishap.event]:
            case Action.QUEUE if copy in self._granted or losses.is_deadlocked(slot, now_s):
                losses.note(copy, now_s)
                raise Deadlocked
            case Action.QUEUE:
                losses.shun(slot, copy.host, now_s)
            case Action.RETRY:
                self._note_trouble(slot, copy.host, mishap, dialogue.heard if dialogue else 0)
            case Action.STRIKE if not losses.strike(slot, mishap, 0):
                pass
            case Action.STRIKE | Action.TREAT if dialogue:
                dialogue.fail(mishap, isinstance(message, Failed) and message.in_setup)
                self._suspects[slot] = copy.host
                self._release(copy)
                return
        self._drop(copy)

    def _note_trouble(self, slot: Slot, host: Host, mishap: Mishap, stuck_at: int) -> None:
        """The run's other models may hold the very licences that another run waits for."""
        slot.history.trouble = failure.trouble(slot.marks, host.name, mishap)
        self._stuck_at[slot] = stuck_at
        losses.shun(slot, host, self._clock.now_s)
        if losses.is_deadlocked(slot, self._clock.now_s):
            slot.history.lost_on[host] += 1
            raise Deadlocked

    def _advance(self) -> None:
        """All answer a round, and the first unit's failure counts, so that no verdict depends on timing."""
        dialogues = self._dialogues
        if all(each.has_answered for each in dialogues.values()):
            failed = {at: symptom.unit for at, each in dialogues.items() if (symptom := each.symptom)}
            if self._search.wants_control:
                self._follow_control()
            elif failed:
                turns = self._exact.plan.turns()
                first = min(failed, key=lambda at: turns[failed[at] or self._slots[at].marks.units[0]])
                self._note_failure(self._slots[first], dialogues[first])
            elif not self._attempt.go_on(self._search.takes_step):
                self._follow(self._search.note_success(self._hosts.random))
        for at, dialogue in self._dialogues.items():
            if (copy := self._slots[at].working) and (question := dialogue.next_question()):
                self._roster.send(copy, Exchange(copy.name, *question))

    def _follow_control(self) -> None:
        control = self._control
        assert control and control.together and self._failed
        slot, passed = self._failed[0], control.has_passed()
        if passed is None:
            self._run_control(slot)
        elif passed:
            self._follow(self._search.note_success(self._hosts.random))
        else:
            self._note_failure(slot, control.together)

    def _note_failure(self, slot: Slot, dialogue: Dialogue) -> None:
        symptom = dialogue.symptom
        assert dialogue.failure and symptom
        mishap, search = dialogue.failure[0], self._search
        host = self._suspects.get(slot) or self._hosts[slot.last_host or ""]
        if not search.wants_control:
            self._failed = slot, mishap
            self._stuck_at[slot] = max(self._stuck_at.get(slot, 0), dialogue.heard)
        elif symptom.unit in slot.marks.units:  # a control may leave units out
            mishap = mishap._replace(unit=slot.marks.units.index(symptom.unit))
        if mishap.kind in _LOADING and self._may_load_later(slot, host, mishap):
            self._search, verdict = Search(), "trouble"  # loading takes nothing from the scenario
        else:
            verdict = search.note_failure(self._exact.plan, symptom, self._hosts.random)
        if search.wants_control and self._deserves_patience(slot, host, mishap):
            verdict = "trouble"
        if verdict == "trouble":
            if search.has_passed:
                self._pause_s = min(max(2 * self._pause_s, _SHORTEST_PAUSE_S), _LONGEST_PAUSE_S)
            self._search = Search()
            self._note_trouble(slot, host, mishap, self._stuck_at.get(slot, 0))
        self._follow("fail" if verdict == "fail" else "again")

    def _may_load_later(self, slot: Slot, host: Host, mishap: Mishap) -> bool:
        """For a model that this host has never started: another has, or a licence may come free."""
        spec, hosts = slot.marks.group.spec, self._hosts.by_supplier[slot.marks.group.supplier]
        unit = spec.units[failure.culprit(slot.marks, mishap)]
        able = [each for each in hosts if as_probed(spec, [unit], each)]
        return host not in able and (bool(able) or self._deserves_patience(slot, host, mishap))

    def _deserves_patience(self, slot: Slot, host: Host, mishap: Mishap) -> bool:
        """For a model that has no control, and could ask for a licence. Only time can tell its troubles."""
        if own_models.is_own(host.name):  # it can call no licence server, and its owner is watching
            return False
        offered = host.offered(slot.marks.group.spec.units[failure.culprit(slot.marks, mishap)])
        if mishap.kind in _SCENARIOS_FAULT or (
            offered and (offered.start or not offered.interface.own_process)
        ):
            return False
        self._patient_until_s = min(self._patient_until_s, self._clock.now_s + _PATIENCE_S)
        return self._clock.now_s < self._patient_until_s or self._has_passed_before(mishap)

    def _has_passed_before(self, mishap: Mishap) -> bool:
        """Whether another run is known to have got through the very call that failed."""
        original = self._job.original
        if original and original.last_step >= 0 and not self._job.first_platforms:
            return True
        return mishap.kind in _LOADING and bool(self._started_lineups.get(self._lineup()))

    def _lineup(self) -> int:
        """A hash of all that loading and instantiating take from a scenario: its units' names and builds."""
        units = (
            (at, group.supplier, unit.name, unit.model, unit.sha256, unit.platform)
            for at, group in enumerate(self._job.plan.groups)
            for unit in group.spec.units
        )
        return hash(tuple(units))

    def _follow(self, verdict: Verdict) -> None:
        if verdict == "go":
            self._finish()
        elif verdict == "fail":
            assert self._failed
            self.outcome = failure.describe(self._failed[0].marks, self._failed[1])
        else:
            self._try_again()

    def _try_again(self) -> None:
        """Groups that have had no part in a failure keep their copies, if they are asked the same again."""
        search = self._search
        troubled = {symptom.unit for _, symptom in search.tried if symptom}
        overtaken = self._attempt.has_stepped and not search.takes_step  # perhaps on another row 0
        for slot in self._slots:
            if slot in self._suspects or troubled.intersection(slot.marks.units) or overtaken:
                slot.history.retry_s = self._clock.now_s + self._pause_s
                if slot.working:
                    self._release(slot.working)
        if not search.wants_control:
            self._attempt = Attempt(self._exact, search.treatments)
            self._open(self._attempt.dialogues)
            return
        assert self._failed
        slot, random = self._failed[0], self._hosts.random
        host = self._suspects.get(slot) or next(iter(self._candidates(slot)), None)
        symptoms = [symptom for _, symptom in search.tried if symptom]
        spec, steps = slot.marks.group.spec, self._exact.plan.steps
        self._control = Control(spec, host, steps, symptoms, random) if host else None
        if self._control and self._control.dialogue:
            self._run_control(slot)
        else:
            self._follow(search.note_success(random))  # nothing speaks for a trouble

    def _run_control(self, slot: Slot) -> None:
        assert self._control and self._control.dialogue
        if slot.working:
            self._release(slot.working)
        self._open({slot.marks.index: self._control.dialogue})

    def _open(self, dialogues: dict[int, Dialogue]) -> None:
        self._dialogues = dialogues
        for slot in (self._slots[at] for at in self._dialogues):
            if slot.working:
                self._resume(slot.working)
            else:
                self._replace(slot)

    def _finish(self) -> None:
        for slot in self._slots:
            copy, slot.history = slot.working, History()
            assert copy
            copy.restored_step, copy.trail = 0, ((copy.host.name, 0),)
            if not copy.stream.resumed and (outputs := self._dialogues[slot.marks.index].first_step):
                copy.stream.attached, copy.stream.sent = True, 1
                self.first_steps.append((copy, outputs))
            else:
                self._roster.attach(copy)  # its worker then sends what rows it has
        self._started_lineups.put(self._lineup(), True, 0)
        self.outcome = self._attempt.record()


def _dies_in_step_1(slot: Slot, message: Failed | Lost | Declined, mishap: Mishap) -> bool:
    """It counts only if it keeps happening."""
    if not isinstance(message, Lost):
        return False
    died = message.cause in ("killed", "crashed", "hung") and message.step > 0
    return message.cause == "saving" or (died and losses.strike(slot, mishap, 1))
