"""Finds out, in fresh processes, whether a model repeats itself and continues exactly from a saved state.

A state restored in the process that saved it, or in a fork, still finds its stale pointers and globals in
place. So every restore here happens in a process that was started anew.
"""

import math
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from convoy.fmi.package.model import Model
from convoy.fmi.probe import clocks
from convoy.fmi.probe.trial import Outcome, Pass, Task, has_range
from convoy.fmi.probe.trial_processes import Processes
from convoy.fmi.run import contained
from convoy.fmi.runner import purity
from convoy.fmi.sandbox import confinement
from convoy.fmi.sandbox.host_libraries import COMPARED_STEPS, Conduct
from convoy.scenario.model.interface import DAY_S, PROBED_STEPS, SCOUT_DIFFERS, ProbedStart

NOT_DECLARED = "it does not declare that it can serialise its state"
_FOLLOWED_STEPS = (100, 500)
_OTHER_DATE_S = 400 * DAY_S + 3661  # two dates so far apart have no field in common
_LEAP_S = DAY_S + 3661


class Probe(Struct, frozen=True):
    """A quick look. `restores` is a precondition for snapshots, and no proof that they are exact."""

    repeatable: bool  # False only if two runs were seen to differ
    step_cost_s: float
    memory_bytes: int  # of one instance
    restores: bool
    problem: str | None = None  # why it did not run with its default parameters; it may with others
    restore_problem: str | None = None
    scouts_problem: str | None = None  # why it can have none
    start: ProbedStart = ""
    loadable: bool = True
    conduct: Conduct | None = None  # only what any probe on a like host would find
    missed_server: str | None = None  # what it did with sockets that its owner has not declared
    meeting: str | None = None  # how its instances could notice each other
    images_problem: str | None = "its probe did not get that far"  # why it can have none
    purity_problem: str | None = "it is open"
    differing: tuple[str, ...] = ()  # the outputs that do not repeat themselves, if all the others do
    fails_at_once: bool = False  # with its default parameters, it completed no step
    needs_clock_choice: bool = False  # it repeats itself on either clock, but with other outputs
    follows_date: bool = False  # it is open, and repeats itself only within a minute or a day
    clocked: tuple[str, ...] = ()  # the outputs for which either of those two holds, if they are known


class Restore(Struct, frozen=True):
    """How a restore from one step went."""

    step: int
    state_bytes: int
    problem: str | None  # None if every later row had the same bits


class Evidence(Struct, frozen=True):
    """What `convoy qualify` shows a model's owner."""

    probe: Probe
    steps: int
    step_s: float
    inputs_varied: bool
    restores: tuple[Restore, ...]
    scouts_off: str | None
    growth: tuple[tuple[int, float], ...] = ()  # within so many steps, how far a last bit moved an output
    needs_stop_time: bool = False
    needs_inputs_first: bool = False


def probe(model: Model, timeout_s: float = 60, seats: int | None = None) -> Probe:
    """A model that fails, crashes or hangs is reported. One that cannot be confined is Refused.

    `timeout_s` is for one call of the model, as in a run. No more than `seats` instances live at once.
    """
    lives = 4 if model.can_serialize else 2
    with _trials(model, model.default_step_s, timeout_s, min(lives, seats or lives) - 1) as trials:
        saves = [Pass(None, save_at=(50,))] if model.can_serialize else []
        first, *saving = trials.baseline(Pass(PROBED_STEPS, budget_s=0.02), *saves)
        if not first.rows:
            return trials.with_calls(first, _verdict(first, first, first.problem))
        plain = Pass(max(first.rows), scouts=True)
        saved = saving[0].saved if saving else {}
        second, *restored = trials.run_again(plain, *(Pass(plain.steps, restore_from=step) for step in saved))
        restores = [
            Restore(*state, _difference(first, one))
            for state, one in zip(saved.items(), restored, strict=True)
        ]
        problem = _restore_problem(first, saving[0], restores) if saving else NOT_DECLARED
        # A model may end by itself within the probe's steps, and yet live for many of a run's shorter ones.
        # Only the first steps count, as a busy host takes no more.
        cut_short = first.problem if len(first.rows) <= COMPARED_STEPS else None
        if second.scouts_off not in (None, SCOUT_DIFFERS):  # a busy machine can make a model seem so once
            second.scouts_off = trials.run(plain)[0].scouts_off
        start: ProbedStart = "" if trials.late else "told_stop" if trials.stop_step else "plain"
        verdict = trials.with_calls(first, _verdict(first, second, problem or cut_short))
        verdict = trials.on_other_dates(first, trials.in_runner(first, verdict))
        # A passing trouble may have been what changed its inputs or its start.
        usual = start == "plain" and trials.varies == bool(model.inputs)
        if first.conduct and second.conduct and first.conduct.loads_like(second.conduct):
            outputs = trials.lasting(first.conduct.outputs, second.conduct.outputs) if usual else {}
            verdict = replace(verdict, conduct=replace(first.conduct, outputs=outputs))
        return replace(verdict, start=start, differing=trials.differing(first, verdict))


def evidence(
    model: Model, steps: int = 5000, step_s: float | None = None, budget_s: float = 5, timeout_s: float = 300
) -> Evidence:
    """Up to `steps` steps, or as many as fit in `budget_s`, with restores from five of them."""
    step_s = step_s or model.default_step_s
    with _trials(model, step_s, timeout_s, 9 if model.can_serialize else 3) as trials:
        trials.sweeps = any(map(has_range, model.inputs))
        (first,) = trials.baseline(Pass(steps, budget_s=budget_s))
        steps = max(first.rows, default=0)
        (second,) = trials.run_again(Pass(steps, scouts=True))
        restores: list[Restore] = []
        restore_problem: str | None = first.problem if model.can_serialize else NOT_DECLARED
        if model.can_serialize and steps:
            (saving,) = trials.run(Pass(steps, save_at=(0, 1, 20, 50, 85)))
            restores = trials.restores(first, saving)
            restore_problem = _restore_problem(first, saving, restores)
        verdict = trials.with_calls(first, _verdict(first, second, restore_problem))
        scouts_off = second.problem or second.scouts_off
        growth = trials.growth(steps) if verdict.repeatable and not scouts_off else ()
        needs = bool(trials.stop_step), trials.late
        verdict = trials.on_other_dates(first, trials.in_runner(first, verdict))
        verdict = replace(verdict, differing=trials.differing(first, verdict))
        scouts_off = scouts_off if verdict.images_problem else verdict.scouts_problem
        return Evidence(verdict, steps, step_s, trials.varies, tuple(restores), scouts_off, growth, *needs)


def _agree(one: Outcome, other: Outcome) -> bool:
    """In the steps that both have taken."""
    return all(one.rows.get(step, row) == row for step, row in other.rows.items())


def _unlike_outputs(one: Outcome, other: Outcome) -> tuple[str, ...]:
    """Of two lives `by_output`. None if either has failed."""
    return tuple(name for name, found in one.outputs.items() if other.outputs.get(name, found) != found)


def _verdict(first: Outcome, second: Outcome, restore_problem: str | None) -> Probe:
    repeatable = _agree(first, second)
    costs_s = [outcome.step_cost_s for outcome in (first, second) if outcome.step_cost_s]
    return Probe(
        repeatable=repeatable,
        loadable=first.loadable,
        step_cost_s=min(costs_s, default=0.0),
        memory_bytes=first.memory_bytes,
        restores=repeatable and restore_problem is None,
        problem=first.problem or second.problem,
        fails_at_once=bool(first.problem) and max(first.rows, default=0) < 1,
        restore_problem=restore_problem if repeatable else "it does not repeat itself",
        scouts_problem=second.scouts_off,
    )


def _difference(expected: Outcome, found: Outcome) -> str | None:
    for step, row in found.rows.items():
        if expected.rows.get(step) != row:
            return f"its outputs differ at step {step}"
    return found.problem


def _restore_problem(first: Outcome, saving: Outcome, restores: list[Restore]) -> str | None:
    if problem := _difference(first, saving):
        return f"while its state was being saved, {problem}"
    failed = (f"after a restore from step {one.step}, {one.problem}" for one in restores if one.problem)
    return next(failed, None)


class _Trials:
    """Runs one model's trials, each in a new process."""

    def __init__(self, model: Model, step_s: float, processes: Processes) -> None:
        self._model = replace(model, is_contained=False, is_pure=False)  # whatever an earlier probe found
        self._contained: Model | None = None  # once it has passed in a runner
        self._date = int(time.time())
        self._step_s = step_s
        self._processes = processes
        self.varies = bool(model.inputs)
        self.sweeps = self.late = False
        self.stop_step = 0

    def baseline(self, *passes: Pass) -> list[Outcome]:
        """With the first initialisation that the model passes, as a run would find it."""
        sweeps, varies, stop_step = self.sweeps, self.varies, passes[0].steps or 0
        plain = self._tolerated(passes)
        if plain[0].rows or self._processes.hung:
            return plain
        for self.stop_step, self.late in [(stop_step, False), *[(0, True), (stop_step, True)] * varies]:
            self.sweeps, self.varies = sweeps, varies
            if (outcomes := self._tolerated(passes))[0].rows:
                return outcomes
        self.stop_step, self.late = 0, False
        return plain

    def growth(self, steps: int) -> tuple[tuple[int, float], ...]:
        """What becomes of a change in its inputs' last bits, as a share of each output's largest size."""
        if not (self.varies and any(each.type == "Float64" for each in self._model.inputs)):
            return ()
        lead = min(steps // 6, 100)
        steps = min(steps, lead + _FOLLOWED_STEPS[-1])
        (plain,) = self.run(Pass(steps, nudged_from=steps + 1))
        (nudged,) = self.run(Pass(steps, nudged_from=lead + 1))  # one nudge alone is often lost in rounding
        sizes = [max(map(abs, column)) for column in zip(*plain.values, strict=True)]
        shares = [
            max(
                (abs(a - b) / size for a, b, size in zip(*rows, sizes, strict=True) if 0 < size < math.inf),
                default=0.0,
            )
            for rows in zip(plain.values, nudged.values, strict=False)
        ][lead:]
        spans = sorted({min(span, len(shares)) for span in _FOLLOWED_STEPS})
        return tuple((span, max(shares[:span])) for span in spans if span and any(sizes))

    def _tolerated(self, passes: Sequence[Pass]) -> list[Outcome]:
        """With inputs that move as far as the model can take."""
        outcomes = self.run(*passes)
        if outcomes[0].problem and self.sweeps:
            self.sweeps = False
            outcomes = self.run(*passes)
        if outcomes[0].problem and self.varies and not self._processes.hung:
            self.varies = False
            return self.run(*passes)
        return outcomes

    def with_calls(self, first: Outcome, verdict: Probe) -> Probe:
        """Adds what the watch of its calls has found. That takes one more life if `first` was not watched."""
        model = self._model
        if confinement.is_confined(model) and not (
            confinement.watches_programs(model) or self._processes.hung
        ):
            (first,) = self.run(Pass(max(first.rows, default=0)), must_watch=True)
        return replace(verdict, missed_server=first.missed_server, meeting=first.meeting)

    def differing(self, first: Outcome, verdict: Probe) -> tuple[str, ...]:
        """The outputs that differ between two more lives, unless all do."""
        if verdict.repeatable or len(self._model.outputs) < 2:
            return ()
        one = Pass(min(max(first.rows), PROBED_STEPS), by_output=True)
        ((earlier,), (later,)) = self.run(one), self.run_again(one)
        names = tuple(name for name, found in earlier.outputs.items() if later.outputs.get(name) != found)
        return names if len(names) < len(earlier.outputs) else ()

    def _two_lives(self, first: Outcome) -> tuple[Outcome, Outcome]:
        """Outside a runner, by output, and in two seconds."""
        (earlier,) = self.run(one := Pass(min(max(first.rows), PROBED_STEPS), by_output=True))
        clocks.await_next_second()
        return earlier, self.run(one)[0]

    def restores(self, first: Outcome, saving: Outcome) -> list[Restore]:
        return [
            Restore(
                step, size, _difference(first, *self.run(Pass(max(first.rows, default=0), restore_from=step)))
            )
            for step, size in saving.saved.items()
        ]

    def in_runner(self, first: Outcome, verdict: Probe) -> Probe:
        """Adds whether it gives the same rows in a runner, and then from an image."""
        if problem := contained.obstacle(self._model):
            return replace(verdict, images_problem=problem)
        if not (first.rows and (verdict.repeatable or self._model.may_read_clock)):
            return verdict
        expected = first if verdict.repeatable else None
        impurity = purity.obstacle(self._model)
        model = replace(self._model, is_contained=True, is_pure=not impurity)
        saving, problem = self._try_runner(model, max(first.rows), expected)
        if problem and not impurity:  # it may only have met a trap
            model, impurity = replace(model, is_pure=False), problem
            saving, problem = self._try_runner(model, max(first.rows), expected)
        if problem and not verdict.repeatable:
            return verdict
        if not verdict.repeatable:
            verdict = replace(verdict, repeatable=True, restore_problem="its outputs depend on its clock")
            if len(model.outputs) > 1 and (timed := self._timed_outputs(model, saving)):
                one, other = self._two_lives(first)  # a `CPUtime` differs, and needs the run's clock
                timed = tuple(name for name in timed if one.outputs.get(name, -1) == other.outputs.get(name))
                verdict = replace(verdict, needs_clock_choice=bool(timed), clocked=timed)
        elif not problem and _difference(first, saving):
            verdict = replace(verdict, needs_clock_choice=self._differs_by_its_clock(model, first))
        elif not problem and model.may_read_clock:
            timed = self._timed_outputs(model, saving)
            verdict = replace(verdict, needs_clock_choice=bool(timed), clocked=timed)
        self._contained = None if problem else model
        verdict = replace(verdict, purity_problem=impurity or problem or saving.purity_problem)
        scouts_problem = verdict.scouts_problem if problem else saving.scouts_off
        return replace(verdict, images_problem=problem, scouts_problem=scouts_problem)

    def _try_runner(self, model: Model, steps: int, expected: Outcome | None) -> tuple[Outcome, str | None]:
        """Outside a runner it had the host's clock. If that may be why it differs, two runners must agree."""
        (saving,) = self._run(model, Pass(steps, save_at=(50,), scouts=True))
        if expected and not ((problem := _difference(expected, saving)) and model.may_read_clock):
            return saving, problem
        return saving, saving.problem or _difference(saving, *self._run(model, Pass(steps)))

    def _differs_by_its_clock(self, model: Model, first: Outcome) -> bool:
        """Not if it only takes a seed from the time. So the runner's date lies between two lives outside."""
        clocks.await_next_second()
        self._date, one = int(time.time()), Pass(max(first.rows))
        (inside,), (outside,) = self._run(model, one), self.run(one)
        return bool(_difference(first, inside)) and not _difference(first, outside)

    def _timed_outputs(self, model: Model, usual: Outcome) -> tuple[str, ...]:
        """Those that the run's clock would change, with longer steps than the probe's.

        The leaps end before today, and a life without them begins on the same date. So no licence ends.
        """
        one = Pass(min(max(usual.rows), COMPARED_STEPS), by_output=True)
        age_s = (COMPARED_STEPS + 1) * _LEAP_S
        (leaping,) = self._run(model, one, age_s, _LEAP_S)
        return () if _agree(usual, leaping) else _unlike_outputs(leaping, *self._run(model, one, age_s))

    def on_other_dates(self, first: Outcome, verdict: Probe) -> Probe:
        """Adds whether an open model's rows follow the date.

        It takes three unlike lives to say so. A licence that is not yet valid, or a deadline that has passed
        for the kernel, is the same on both earlier dates. And one of them must repeat itself.
        """
        model = self._model
        is_open = verdict.images_problem and not (model.binary.is_for_windows or self._processes.hung)
        if not (is_open and model.may_read_clock and verdict.repeatable and first.rows):
            return verdict

        def life(date: int) -> Outcome:
            one = Pass(min(max(first.rows), PROBED_STEPS), by_output=True)
            return self._processes.run(replace(self._task(model), date=date), [one])[0]

        near, far = clocks.earlier_dates(model, self._date)
        if _agree(first, earlier := life(near)) or not (dated := _unlike_outputs(earlier, life(far))):
            return verdict
        return replace(verdict, follows_date=_agree(earlier, life(near)), clocked=dated)

    def lasting(self, first: dict[str, int], second: dict[str, int]) -> dict[str, int]:
        """Of two lives' outputs, those that every probe would find, on any day. They go into its platform."""
        if not ((model := self._contained) and model.may_read_clock):
            return first if first == second else {}
        (earlier,) = self._run(model, Pass(COMPARED_STEPS), age_s=_OTHER_DATE_S)
        then = earlier.conduct.outputs if earlier.conduct else first  # its licence may be younger
        return {name: found for name, found in first.items() if second.get(name) == then.get(name) == found}

    def run_again(self, *passes: Pass) -> list[Outcome]:
        """A model that may be open waits for another second, so that a seed from the host's clock shows."""
        model = self._model
        if model.may_read_clock and (model.own_process or contained.obstacle(model)):
            clocks.await_next_second()
        return self.run(*passes)

    def run(self, *passes: Pass, must_watch: bool = False) -> list[Outcome]:
        """The passes, one after another, each in a new process and outside a runner."""
        return self._processes.run(replace(self._task(self._model), must_watch=must_watch), passes)

    def _run(self, model: Model, one: Pass, age_s: int = 0, leap_s: float | None = None) -> list[Outcome]:
        return self._processes.run(replace(self._task(model), date=self._date - age_s, leap_s=leap_s), [one])

    def _task(self, model: Model) -> Task:
        return Task(model, self._step_s, self.varies, None, self.sweeps, self.stop_step, self.late)


@contextmanager
def _trials(model: Model, step_s: float, timeout_s: float, spares: int) -> Iterator[_Trials]:
    confinement.require(model)
    beside = Path(model.folder).parent  # reflinks to its files cannot cross to another file system
    with (
        tempfile.TemporaryDirectory(prefix="convoy-trial-", dir=beside, ignore_cleanup_errors=True) as folder,
        closing(Processes(Path(folder), timeout_s, spares)) as processes,
    ):
        yield _Trials(model, step_s, processes)
