# Runs at commit e58d9716, as src/convoy/client/tuning/untuned.py.
"""Starts the pilots that tuned ones are held against, and those that show what a run does to itself."""

from collections.abc import Callable, Sequence

from msgspec.structs import replace

from convoy.client.api import Client
from convoy.client.base.wording import duration
from convoy.client.tuning import moves
from convoy.client.tuning.moves import Moves
from convoy.client.tuning.pilots import Pilot, Pilots
from convoy.client.tuning.yardstick import Yardstick
from convoy.errors import ConvoyError, Refused
from convoy.scenario.model import patterns
from convoy.scenario.model.definition import Scenario, at
from convoy.scenario.model.tuning import Tuning, applied
from convoy.text import listed

_OPENING, _QUICK = 0.03, 0.4  # of the time: the first look, and what a run may take to need no stand-in
_SCOUTS_GAIN = 3


class Untuned:
    """A yardstick for each of the chosen scenarios."""

    def __init__(self, pilots: Pilots, time_s: float) -> None:
        self._pilots, self._time_s, self._scouts = pilots, time_s, True
        self.runs: list[Yardstick] = []

    def wait(self, share: float, is_enough: Callable[[], bool]) -> None:
        """Until that share of the time is spent, or less."""
        exact = [run.exact for run in self.runs]
        self._pilots.wait(share * self._time_s, lambda: is_enough() or any(map(_has_failed, exact)))
        for run in self.runs:
            if _has_failed(run.exact):
                why = run.exact.status.error or "it was cancelled"
                raise ConvoyError(
                    f"{run.scenario.name} cannot be tuned, as it does not finish as it is: {why}"
                )

    def begin(
        self, client: Client, chosen: list[Scenario], excepted: Sequence[str], say: Callable[[str], object]
    ) -> None:
        """Returns once they have their first rows."""
        recorded = list(map(recording, chosen))
        plans = [job.plan for job in client.check([*chosen, *recorded]).jobs]
        types: list[dict[str, str]] = []
        free: list[set[str]] = []
        for plan in plans[: len(chosen)]:
            types.append({each.name: each.variable.type for each in plan.columns if each.unit in plan.units})
            named = {name for each in plans for name in (*each.rules.figures, *each.rules.checks)}
            rules = named.intersection(excepted)
            with at(plan.name):
                free.append(rules | patterns.select([e for e in excepted if e not in rules], types[-1]))
        if earlier := self._pilots.earlier(recorded, plans[len(chosen) :]):
            say(f"Finished runs give the untuned rows of {listed(earlier)}.")
        scouted, plain = (self._pilots.start("untuned", recorded, scouts) for scouts in (True, False))
        self.runs = list(map(Yardstick, recorded, plans[len(chosen) :], types, free, scouted, scouted))
        self.wait(_OPENING, lambda: all(each.is_done for each in scouted))
        self.wait(_QUICK, lambda: scouted[0].step > 0 or scouted[0].is_done)
        if not scouted[0].step:
            raise ConvoyError(
                f"no pilot has taken a step in {duration(self._pilots.now_s)}; see convoy hosts"
            )
        # Scouts that gain little would take the CPU that the other pilots need.
        self._scouts = scouted[0].is_done or scouted[0].step > _SCOUTS_GAIN * plain[0].step
        self._pilots.end(plain if self._scouts else scouted)
        for place, exact in enumerate(scouted if self._scouts else plain):
            run = self.runs[place]
            self.runs[place] = run._replace(exact=earlier.get(run.scenario.name, exact))
            if run.scenario.name in earlier and not exact.is_done and exact.step:
                self._pilots.end([exact])

    def accompany(self, place: int, tuning: Tuning, possible: Moves) -> None:
        """Gives a slow run a stand-in for this tuning, and any run a twin."""
        run, finer = self.runs[place], moves.finer(tuning)
        untuned = run.as_submitted if run.exact.is_done else run.exact
        stands_in = finer and untuned.steps_per_s * self._time_s * _QUICK < run.plan.steps
        if run.twin and not (stands_in or run.stand_in):
            return
        if stands_in and run.stand_in and run.stand_in.scenario == applied(run.scenario, finer):
            return
        self._pilots.end(filter(None, (run.stand_in, run.twin)))
        nudged = applied(run.scenario, possible.nudged(finer if stands_in else {}))
        self.runs[place] = run._replace(
            stand_in=self._pilots.start("stand-in", [applied(run.scenario, finer)])[0] if stands_in else None,
            twin=self._pilots.start("twin", [nudged], bool(stands_in) or self._scouts)[0],
        )

    def halved(self) -> Pilot | None:
        """Delays and periods keep their times. A unit with a step of its own keeps that."""
        scenario = self.runs[0].scenario
        wires = tuple(
            replace(
                wire,
                delay_steps=1 if wire.delay_steps > 1 else wire.delay_steps,
                delay_s=wire.delay_steps * scenario.step_s if wire.delay_steps > 1 else wire.delay_s,
                sample_steps=1,
                period_s=wire.sample_steps * scenario.step_s if wire.sample_steps > 1 else wire.period_s,
            )
            for wire in scenario.connections
        )
        halved = replace(scenario, step_s=scenario.step_s / 2, connections=wires)
        try:
            return self._pilots.start("half-step", [halved], self._scouts)[0]
        except Refused:
            return None


def recording(scenario: Scenario) -> Scenario:
    """With every output kept, as the connected ones give resolutions their scale."""
    if scenario.keep is None:
        return scenario
    return replace(scenario, keep=(*scenario.keep, "*"))


def _has_failed(pilot: Pilot) -> bool:
    return pilot.status.state in ("failed", "cancelled")
