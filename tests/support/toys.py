"""Toy integer models in Python, random scenarios of them, and the plain loop as their oracle.

A toy forgets old inputs by integer division, so its loops reach a bitwise fixed point, as real ones do.
"""

import copy
import pickle
import struct
import uuid
from array import array
from bisect import bisect_right
from dataclasses import dataclass, field
from graphlib import TopologicalSorter

import msgspec
from msgspec.structs import replace

from convoy.fmi.package.model import Access
from convoy.fmi.run.group import ModelError
from convoy.fmi.run.scouts import Answer
from convoy.scenario.model.definition import Event, Scenario, Unit, Wire
from convoy.scenario.model.interface import Interface, Variable
from convoy.scenario.model.plan import UNCONNECTED

INPUTS, OUTPUTS = ("a", "b", "c"), ("x", "switch")
PARAMETERS = ("x0", "memory", "error_at", "crash_at", "hang_at")


def interface(supplier, scouts=True, exact_state=True):
    def variables(names):
        return tuple(Variable(name, "Int64", start=0) for name in names)

    return Interface(
        supplier, "toy", "0" * 64, "toy", "3.0", variables(INPUTS), variables(OUTPUTS), variables(PARAMETERS),
        scouts=scouts, exact_state=exact_state,
    )  # fmt: skip


def for_mixing(plain):
    """The interface that `mixed` needs: `switch` is narrow enough for one more input, which is a float."""
    x, switch = plain.outputs
    return replace(
        plain,
        inputs=(*plain.inputs, Variable("level", start=0.0)),
        outputs=(x, replace(switch, type="Int32")),
    )


def as_float(cell):
    return struct.unpack("<d", struct.pack("<q", cell))[0]


@dataclass
class Toy:
    """With a `gain` it also has a Float64 output `y`, and inputs `p` and `q`, all held as their cells."""

    parameters: dict
    inputs: dict = field(default_factory=lambda: dict.fromkeys(INPUTS, 0))
    x: int = 0
    y: float = 0.0

    def __post_init__(self):
        self.x = self.parameters.get("x0", 0)

    def read(self):
        whole = {"x": self.x + self.inputs["c"] // 64, "switch": self.x // 997 % 2}
        if "gain" not in self.parameters:
            return whole
        return whole | {"y": struct.unpack("<q", struct.pack("<d", self.y))[0]}

    @property
    def is_overwhelmed(self):
        """No `y` is so large, so only a guess can make it fail."""
        return "p" in self.inputs and abs(as_float(self.inputs["p"])) > 1.05

    def _step_smoothly(self, k):
        """Like an adaptive solver, it turns its inputs' last bits into noise."""
        p, q = self.inputs.get("p", 0), self.inputs.get("q", 0)
        wave = abs((k + self.parameters["x0"]) % 180 - 90) / 30 - 1.5 + self.inputs["a"] // 997 % 2 / 100
        pull = wave - as_float(p) * abs(as_float(p)) + as_float(q) / 2 - self.y
        self.y = min(max(self.y + pull * self.parameters["gain"] / 100 + (p ^ q) % 1009 * 1e-12, -1.0), 1.0)
        self.x += 997 * (self.y > 0.5)

    def step(self, k):
        if "gain" in self.parameters:
            self._step_smoothly(k)
        pull = self.inputs["a"] - self.inputs["b"] // 2 + 1000 * self.inputs["c"] % 7
        pull += int(5000 * self.inputs.get("level", 0))
        self.x = (self.x + pull) // self.parameters.get("memory", 4) + k * 7919 % 10_007
        self.x = (self.x + 2**50) % 2**51 - 2**50


def random_scenario(random, suppliers, steps, name="toy"):
    names = [f"u{n}" for n in range(random.randint(1, 7))]
    units = {
        unit: Unit(
            f"{random.choice(suppliers)}/toy",
            {"x0": random.randrange(10**6), "memory": random.choice([3, 40, 2000])},
        )
        for unit in names
    }
    wires = [
        Wire(
            f"{random.choice(names)}.{random.choice(OUTPUTS)}",
            f"{unit}.{target}",
            random.choice([1, 1, 1, 2, 17]),
            random.choice([1, 1, 1, 3, 10]),
        )
        for unit in names
        for target in INPUTS
        if random.random() < 0.6
    ]
    return Scenario(name, f"{name}.toml", 1.0, float(steps), units, tuple(wires))


def mixed(random, scenario):
    """The same with units' own steps, connections in the same step, means and events."""
    steps, order = round(scenario.stop_s), random.sample(list(scenario.units), len(scenario.units))
    units, at_once = {}, random.choice([0.3, 0.9])
    for name, unit in scenario.units.items():
        m = random.choice([each for each in (1, 1, 1, 2, 3, 5, 10) if steps % each == 0])
        failures = {key: k + -k % m for key, k in unit.parameters.items() if key.endswith("_at")}
        units[name] = replace(unit, step_s=float(m), parameters=unit.parameters | failures)
    wires = [*scenario.connections] + [
        Wire(
            f"{random.choice(order)}.switch", f"{name}.level", random.choice([1, 4]), average=unit.step_s > 1
        )
        for name, unit in units.items()
        if random.random() < 0.4
    ]
    ranks = {name: rank for rank, name in enumerate([*scenario.tables, *order])}
    for at, wire in enumerate(wires):
        if ranks[wire.source.split(".")[0]] < ranks[wire.target.split(".")[0]] and random.random() < at_once:
            wires[at] = replace(wire, delay_steps=0)
    events = []
    while random.random() < 0.6:
        name, target = random.choice(order), random.choice([*INPUTS, "level"])
        at = float(random.randint(0, steps - round(units[name].step_s)))
        change = {"add" if target == "level" else "set": random.randrange(100)}
        events.append(Event(f"{name}.{target}", at, random.choice([None, at + 10, at + 37]), **change))
    return replace(scenario, units=units, connections=tuple(wires), events=tuple(events))


def ring(suppliers, steps, delay_steps=1, memory=2000, **parameters):
    """One unit for each supplier. The parameters are the last unit's."""
    units = {
        f"u{n}": Unit(f"{supplier}/toy", {"x0": 1000 * n, "memory": memory})
        for n, supplier in enumerate(suppliers)
    }
    units[f"u{len(units) - 1}"].parameters.update(parameters)
    wires = [Wire(f"u{n}.x", f"u{(n + 1) % len(units)}.a", delay_steps) for n in range(len(units))]
    return Scenario("ring", "ring.toml", 1.0, float(steps), units, tuple(wires))


def stride(scenario, target):
    return round(scenario.units[target.split(".")[0]].step_s or 1)


def carried(scenario, wire, rows, k):
    """What a connected input gets for step k. A table has one column, and holds its values."""
    m, period = stride(scenario, wire.target), wire.sample_steps
    row = (max(k - m + 1 - wire.delay_steps, 0) if wire.delay_steps else k) // period * period
    if table := scenario.tables.get(wire.source.partition(".")[0]):
        value = int(array("d", table.values)[bisect_right(array("d", table.times_s), row) - 1])
    elif wire.average and k:
        value = sum(rows[max(row - back, 0)][wire.source] for back in range(m)) / m
    else:
        value = rows[row][wire.source]
    return after_events(scenario, wire.target, value, k)


def after_events(scenario, target, value, k):
    for event in scenario.events:
        if event.input == target and event.at <= k - stride(scenario, target) < (event.until or k):
            value = value + event.add if event.set is None else event.set
    return value


def most_rounds(scenario):
    """Of the exchange before row 0."""
    return max(len(scenario.units), min(len(scenario.connections) + 1, 100))


def lockstep(scenario, given=(), readings=None):
    """Rows 0 to N, each a dict by UNIT.VARIABLE.

    `given` has other values for some inputs and steps, and `readings` gets those that the exchange passes on.
    """
    toys = {name: Toy(unit.parameters) for name, unit in scenario.units.items()}

    def read():
        return {f"{name}.{key}": value for name, toy in toys.items() for key, value in toy.read().items()}

    def set_inputs(rows, k):
        for wire in scenario.connections:
            unit, variable = wire.target.split(".")
            toys[unit].inputs[variable] = carried(scenario, wire, rows, k)

    reading = read()
    for _ in range(most_rounds(scenario)):
        set_inputs([reading], 0)
        if readings is not None:
            readings.append(reading)
        before, reading = reading, read()
        if before == reading:
            break
    rows = [read()]
    order = TopologicalSorter(dict.fromkeys(toys, ()))
    for wire in scenario.connections:
        if wire.delay_steps == 0 and (producer := wire.source.split(".")[0]) in toys:
            order.add(wire.target.split(".")[0], producer)
    strides = {name: stride(scenario, name) for name in order.static_order()}
    fed = dict.fromkeys(each.input for each in scenario.events) | {w.target: w for w in scenario.connections}
    inputs = {name: [each for each in fed.items() if each[0].split(".")[0] == name] for name in toys}
    for k in range(1, round(scenario.stop_s) + 1):
        rows.append(dict(rows[-1]))
        for name in (name for name, m in strides.items() if k % m == 0):
            for target, wire in inputs[name]:
                value = carried(scenario, wire, rows, k) if wire else after_events(scenario, target, 0, k)
                toys[name].inputs[target.split(".")[1]] = given[target, k] if (target, k) in given else value
            toys[name].step(k)
            rows[k] |= {f"{name}.{key}": value for key, value in toys[name].read().items()}
    return rows


class Crash(BaseException):
    """The worker's process would end here, or hang."""

    def __init__(self, unit, step, hangs):
        self.unit, self.step, self.hangs = unit, step, hangs


class ToyModel(msgspec.Struct):
    is_contained: bool
    is_pure: bool = False
    may_read_clock: bool = False
    access: Access = Access()
    own_process: None = None
    guarded_text: tuple = ()
    inputs: tuple = ()
    parameters: tuple = ()


class ToyGroup:
    """Stands in for fmi.group.Group. `flaw(what, step)` says whether a scout, restore or step goes wrong."""

    scouts_off = None
    awaited_scout = None
    has_ended = has_images = False
    input_sum, trail = 0, ()
    purity_problem = "it is open"

    def __init__(self, spec, files, flaw=lambda what, step: False):
        self.spec, self.files, self.flaw = spec, files, flaw
        self.toys = [Toy(unit.parameters) for unit in spec.units]
        self.toys[0].ancestor = uuid.uuid4()  # a snapshot keeps it
        self.rows = {}  # the last few, by step
        self.reading = self.failure = None
        self.step, self.warned = 0, {}

    def _read(self):
        units = zip(self.toys, self.spec.units, strict=True)
        return [toy.read().get(name, 0) for toy, unit in units for name in unit.outputs]

    def _set(self, inputs, k):
        for toy, unit in zip(self.toys, self.spec.units, strict=True):
            for feed in unit.feeds if k % unit.stride == 0 else ():
                if feed.delay_steps or k == 0:
                    toy.inputs[feed.variable] = self._fed(feed, unit.stride, inputs, k)

    def _fed(self, feed, stride, inputs, k):
        if feed.inside:
            values = [self.rows[row][feed.cell] for row in feed.schedule(stride).rows(k)]
            value = sum(values) / len(values) if feed.average else values[0]
        elif feed.cell == UNCONNECTED:
            value = 0
        elif feed.variable == "level":
            (value,) = struct.unpack("<d", struct.pack("<q", inputs[feed.cell]))
        else:
            value = inputs[feed.cell]
        for each in feed.overrides:
            if each.first_row <= k - stride < each.end_row:
                value = each.value + value * each.adds
        return value

    def read(self):
        before, self.reading = self.reading, [toy.read() for toy in self.toys]
        return self.start(), before != self.reading

    def warning_texts(self):
        return []

    def doubts(self):
        return (), ()

    def set(self, inputs, gaps=None):
        self._set(struct.unpack(f"<{self.spec.input_cells}q", inputs), 0)

    def start(self):
        self.rows[0] = self._read()
        return struct.pack(f"<{self.spec.output_cells}q", *self.rows[0])

    def advance(self, inputs, count, budget_s, what="step"):
        width, cells = self.spec.input_cells, []
        count = min(count, round(budget_s * 10_000))
        values = struct.unpack_from(f"<{width * count}q", inputs)
        for done in range(count):
            k = self.step + 1
            self._set(values[done * width : (done + 1) * width], k)
            for index, (toy, unit) in enumerate(zip(self.toys, self.spec.units, strict=True)):
                if k % unit.stride:
                    continue
                for feed in unit.feeds:
                    if feed.delay_steps == 0:
                        self.rows[k] = self._read()
                        toy.inputs[feed.variable] = self._fed(feed, unit.stride, (), k)
                crashes = k in (toy.parameters.get("crash_at"), toy.parameters.get("hang_at"))
                if crashes and what == "step":
                    raise Crash(index, k, k == toy.parameters.get("hang_at"))
                if crashes or k == toy.parameters.get("error_at") or toy.is_overwhelmed:
                    self.failure = ModelError(unit.name, k, "error", "a secret")
                    return done, struct.pack(f"<{len(cells)}q", *cells)
                toy.step(k)
                toy.x += self.flaw(what, k)
            self.step, self.rows[k] = k, self._read()
            self.rows.pop(k - 40, None)
            cells += self.rows[k]
        return count, struct.pack(f"<{len(cells)}q", *cells)

    def let_scouts_give_way(self, gives_way):
        pass

    def end_scout(self):
        pass

    def begin_scouting(self, window):
        scout = copy.copy(self)
        scout.toys, scout.rows = [copy.copy(toy) for toy in self.toys], dict(self.rows)
        for toy in scout.toys:
            toy.inputs = dict(toy.inputs)
        count, rows = scout.advance(window.inputs, window.count, 1e3, "scout")
        cells, width = array("q", rows), self.spec.output_cells
        wanted = [
            step * width + cell
            for step in range(window.exact_count, count)
            for cell in array("i", window.signals)
        ]
        signals, steps = array("q", [cells[at] for at in wanted]).tobytes(), window.count - window.exact_count
        self._answer = Answer(count, signals, window.inputs, b"", 1e-6 * steps, steps, count < window.count)

    def scouted(self):
        return self._answer

    def save(self, path):
        self.files[path] = pickle.dumps(
            (self.toys, self.rows, self.step, self.input_sum, self.trail, self.purity_problem)
        )
        return len(self.files[path])

    def restore(self, path):
        saved = pickle.loads(self.files[path])
        self.toys, self.rows, self.step, self.input_sum, self.trail, problem = saved
        self.purity_problem = self.purity_problem or problem
        self.toys[0].x += 10**12 * self.flaw("restore", self.step)

    def close(self):
        pass
