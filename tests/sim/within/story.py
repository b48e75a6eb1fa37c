"""One seed of `sim.system` in which runs have bands, and scouts are also lost, slow or withheld.

Every unit's inputs and every saved row must be those that one undisturbed computation gives.
"""

from collections import Counter

from msgspec.structs import replace
from support import banded

from convoy.fmi.run.scouts import Answer
from sim.system.cluster import Host
from sim.system.models import WatchedGroup
from sim.system.story import ERRING_FROM, IMAGES_FROM, MIXED_FROM, PURE_FROM, Story

SCOUTS_MISHAPS = {"scout lost": 0.15, "scout slow": 0.3, "scout withheld": 0.01, "scout's fluke": 0.1}
SCOUTS_MISHAPS |= {"scout hangs": 0.3, "scouts gone": 0.002}
MOST_SETBACKS = 8  # of a run's drafts, once the faults have ended


class Scouted(WatchedGroup):
    has_lost_scouts = False  # for good, so only another copy can have any

    def begin_scouting(self, window):
        self.has_lost_scouts |= self._chance("scouts gone")
        is_withheld = self.has_lost_scouts or self._chance("scout withheld")
        self.scouts_off = "they are withheld" if is_withheld else None
        if self.scouts_off:
            self._answer = Answer()
            return
        super().begin_scouting(window)
        failed = "lost" if self._chance("scout lost") else False if self._chance("scout slow") else None
        if failed is None and self._chance("scout's fluke") and self.spec.units[0].name not in self._flukes:
            failed = True  # as from a flipped bit, which no other scout repeats
            self._flukes.add(self.spec.units[0].name)
        elif failed and self._chance("scout hangs") and (name := self.spec.units[0].name) not in self._flukes:
            failed = "hung"
            self._flukes.add(name)
        if failed is not None and (whole := self._answer).count > window.exact_count:
            count = self._random.randrange(window.exact_count * (failed is True), whole.count)
            signals = whole.signals[: max(count - window.exact_count, 0) * 2 * len(window.signals)]
            self._answer = whole._replace(count=count, signals=signals, failed=failed)

    @property
    def _flukes(self):
        return self._cluster.flukes


class Scouting(Host):
    group_type = Scouted


class Coupled(Story):
    host_type, scouted_share = Scouting, 1.0
    few_scout_cores = 3e-3  # these runs wait for their scouts, so the allowance must suffice in the end

    def __init__(self, seed, trace=False):
        super().__init__(seed + [0, MIXED_FROM, IMAGES_FROM, PURE_FROM, ERRING_FROM][seed % 5], trace)
        # A scout that computes wrongly may change which value in the band is taken: see journal/within.md.
        self.cluster.chances |= dict.fromkeys(["lie", "overlook", "scout fails"], 0)
        self.cluster.chances |= self.some_of(SCOUTS_MISHAPS, 0.6)
        self.cluster.flukes = set()
        self.redrafted_steps, self.setbacks = {}, Counter()
        self.note(f"mishaps {self.cluster.chances}")

    def interface(self, supplier, random):
        return banded.with_floats(replace(super().interface(supplier, random), scouts=True))

    def scenario(self, name):
        """Most have a loop across suppliers."""
        while True:
            scenario = banded.smoothed(self.random, super().scenario(name))
            if banded.plan_of(scenario).coupled or self.random.random() < 0.05:
                return scenario

    def progress(self):
        """Drafts count: a group that is alone saves nothing before its end, and a round may gain one step."""
        for name, run in self.checker.runs.items():
            self.setbacks[name] += run.redrafted_step < self.redrafted_steps.get(name, -1)
            self.redrafted_steps[name] = run.redrafted_step
            assert self.setbacks[name] <= MOST_SETBACKS, f"{name} drafts its steps again and again"
        runs = self.checker.runs.values()
        return super().progress(), [(run.drafted_step, run.redrafted_step) for run in runs]
