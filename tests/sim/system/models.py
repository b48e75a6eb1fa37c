"""Random scenarios, and toy groups that show the checker their inputs and misbehave by chance."""

from array import array
from collections import Counter

from support import toys

from convoy.errors import Refused
from convoy.fmi.run.group import ModelError
from convoy.fmi.runner.guard import Uncontained
from convoy.scenario.model.definition import Scenario, Series, Unit, Wire
from convoy.scenario.model.plan import UNCONNECTED

MOST_UNITS = 6
FAILURES = ("error_at", "crash_at", "hang_at")


def random_scenario(random, name, suppliers, mixes=False):
    """Rings and single units, wired to each other and to a table. Unit names are unique to the scenario."""
    steps = random.choice([1, 20, 120, 120, 250, 400])
    names = [f"{name}u{number}" for number in range(random.randint(1, MOST_UNITS))]
    units = {
        unit: Unit(
            f"{random.choice(suppliers)}/toy",
            {"x0": random.randrange(10**6), "memory": random.choice([3, 40, 2000, 2000])},
        )
        for unit in names
    }
    while random.random() < 0.25:
        step = random.choice([0, 1, steps, *(random.randint(1, steps) for _ in range(9))])
        units[random.choice(names)].parameters[random.choice(FAILURES)] = step
    sources, rest = {}, names
    while rest:
        size = random.randint(1, 3)
        ring, rest = rest[:size], rest[size:]
        for unit, before in zip(ring, [ring[-1], *ring], strict=False):
            if unit != before:
                sources[f"{unit}.a"] = f"{before}.x"
    for number, unit in enumerate(names):
        for target in toys.INPUTS:
            producers = names[:number] if random.random() < 0.85 else names
            if producers and random.random() < 0.4:
                source = f"{random.choice(producers)}.{random.choice(toys.OUTPUTS)}"
                sources.setdefault(f"{unit}.{target}", source)
            elif random.random() < 0.1:
                sources.setdefault(f"{unit}.{target}", "cycle.load")
    delays = random.choice([[1], [1, 1, 2, 17], [3, 8, 17]])
    wires = [
        Wire(source, target, random.choice(delays), random.choice([1, 1, 1, 3, 10]))
        for target, source in sources.items()
    ]
    tables = {}
    if "cycle.load" in sources.values():
        times_s = array("d", range(0, steps + 1, random.choice([1, 7, 50])))
        values = array("d", [random.randrange(10**5) for _ in times_s])
        tables["cycle"] = Series(("load",), (None,), times_s.tobytes(), values.tobytes(), "hold", True)
    scenario = Scenario(name, f"{name}.toml", 1.0, float(steps), units, tuple(wires), tables)
    return toys.mixed(random, scenario) if mixes else scenario


def loop_of(scenario, unit):
    """The units that both feed it and are fed by it, however indirectly."""
    edges = {(wire.source.split(".")[0], wire.target.split(".")[0]) for wire in scenario.connections}
    before, after = {unit}, {unit}
    for _ in scenario.units:
        before |= {source for source, target in edges if target in before}
        after |= {target for source, target in edges if source in after}
    return frozenset(before & after)


def fits(scenario, seats):
    """Whether its groups can be packed on hosts with these suppliers and seats."""

    def pack(groups, free):
        return not groups or any(
            pack(groups[1:], [*free[:at], (supplier, count - groups[0][1]), *free[at + 1 :]])
            for at, (supplier, count) in enumerate(free)
            if supplier == groups[0][0] and count >= groups[0][1]
        )

    sizes = Counter(
        (unit.model.split("/")[0], loop_of(scenario, name)) for name, unit in scenario.units.items()
    )
    return pack([(supplier, size) for (supplier, _), size in sizes.items()], seats)


class WatchedGroup(toys.ToyGroup):
    def __init__(self, spec, host):
        super().__init__(spec, host.files, self._flaw)
        self._cluster, self._slice_steps = host.world, host.slice_steps
        self._random = host.world.streams["model", spec.units[0].name]
        self._instance = object()
        self._real, self._wrong_step, self._is_restored = True, None, False
        self._erring_step = None
        oracle = self._cluster.checker.oracles.get(spec.units[0].name)  # a probe has none
        if oracle and self._chance("err"):
            steps = len(oracle.rows) - 1
            self._erring_step = self._random.choice([1, steps, *[self._random.randint(1, steps)] * 4])

    def _chance(self, mishap):
        chance = self._cluster.chances.get(mishap)
        return bool(chance) and self._cluster.streams[mishap, self.spec.units[0].name].random() < chance

    def _flaw(self, what, step):
        if what == "scout" and self._chance("lie"):
            self._cluster.checker.scout_lied(self.spec.units[0].name)
            return True
        if what == "step" and step == self._erring_step and not self._is_restored:
            return self._cluster.checker.may_err(self.spec.units[0].name)
        if step == self._wrong_step:
            return True
        return what == "restore" and bool(self.purity_problem) and self._chance("restore wrongly")

    def read(self):
        for index, unit in enumerate(self.spec.units):
            if unit.parameters.get("error_at") == 0:
                raise ModelError(unit.name, 0, "error", "a secret")
            if 0 in (unit.parameters.get("crash_at"), unit.parameters.get("hang_at")):
                raise toys.Crash(index, 0, unit.parameters.get("hang_at") == 0)
        return super().read()

    def _set(self, inputs, k):
        super()._set(inputs, k)
        if k and self._real:
            taker = self._instance, self.toys[0].ancestor
            for toy, unit in zip(self.toys, self.spec.units, strict=True):
                taken = (f.variable for f in unit.feeds if not f.inside and f.cell != UNCONNECTED)
                given = {name: toy.inputs[name] for name in taken if k % unit.stride == 0}
                if not self._cluster.checker.unit_steps(unit.name, k, given, taker) and self._chance("choke"):
                    toy.parameters = {**toy.parameters, self._random.choice(FAILURES): k}

    def advance(self, inputs, count, budget_s, what="step"):
        self._real = what == "step"
        if self._real:
            count = min(count, self._slice_steps)
            if self.has_images and self.step + count > self.spec.units[0].parameters["x0"] % 1000:
                raise Uncontained("it calls socket")
            if not self.purity_problem and self.step + count > self.spec.units[0].parameters["x0"] % 701:
                self.purity_problem = "it looks at a file of the host's"
                self._may_go_wrong()
        elif self._chance("scout fails"):
            count = self._random.randrange(count)
        elif self._chance("overlook"):
            for toy in self.toys:
                toy.parameters = {key: value for key, value in toy.parameters.items() if key not in FAILURES}
        return super().advance(inputs, count, budget_s, what)

    def save(self, path):
        if self.purity_problem and self._chance("crash in saving"):  # no model is asked for an image
            raise toys.Crash(0, self.step, self._random.random() < 0.3)
        if self._chance("full disk"):
            raise OSError("no space left on device")
        size_bytes = super().save(path)
        self.files[path] += b"image" * self.has_images
        return size_bytes

    def restore(self, path):
        if self._chance("damaged snapshot") or self.files[path].endswith(b"image") != self.has_images:
            raise Refused("the snapshot is damaged")
        if self._chance("error in restoring"):
            raise ModelError(self.spec.units[0].name, 0, "error", "a secret")
        if self._chance("crash in restoring"):
            raise toys.Crash(0, 0, self._random.random() < 0.3)
        super().restore(path)
        self._is_restored = True
        self._may_go_wrong()

    def _may_go_wrong(self):
        """In a step that no copy has taken, so no comparison with the log can tell."""
        if self._is_restored and self.purity_problem and self._chance("go wrong later"):
            furthest_step = self._cluster.checker.furthest_steps[self.spec.units[0].name]
            self._wrong_step = furthest_step + self._random.choice([1, 1, 2, 5, 20])
