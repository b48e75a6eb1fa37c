"""A variant, `--set` and a sweep's case each give the plan of the file written out in full, or a refusal.

`Car` knows nothing of how layers are merged. It holds each value that a run should get, and writes a plain
file from those. A refusal is right only where `Car` expects one.
"""

import copy
import json
from random import Random

import pytest
from msgspec import msgpack
from msgspec.structs import replace
from support.scenario import interface

from convoy.errors import Refused
from convoy.scenario.model.interface import Variable
from convoy.scenario.read.file import load_all
from convoy.scenario.resolve.cases import Cases
from convoy.scenario.resolve.resolver import resolve_all

MODELS = [
    interface(
        "ash/m",
        model_exchange=True,
        scouts=True,
        inputs=tuple(Variable(name, start=0.0) for name in ("u", "v", "w", "x", "speed")),
        outputs=(Variable("y"), Variable("T", shape=(2, 2), cells=4, sized_by=("", "n"))),
        locals=(Variable("inner"),),
        parameters=(
            Variable("gain", start=1.0),
            Variable("body.mass", start=1.0),
            Variable("map", shape=(3,), cells=3, start=(0.0, 0.0, 0.0)),
            Variable("n", "UInt64", start=2),
        ),
    )
]
CYCLES = {
    "short.csv": (11, "km/h"),
    "same.csv": (11, "km/h"),
    "long.csv": (21, "km/h"),
    "si.csv": (11, "m/s"),
}
A = "units.a.parameters"


def toml(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{json.dumps(key)} = {toml(each)}" for key, each in value.items()) + "}"
    return "[" + ", ".join(map(toml, value)) + "]" if isinstance(value, list) else json.dumps(value)


class Car:
    def __init__(self, random):
        self.random = random
        self.gain, self.mass, self.air, self.n, self.stop = "air", 2, 20, 2, 5
        self.map, self.resolution = [0, 5, 0], {"u": 10, "v": 10, "w": 4}
        self.cycle, self.factor, self.factor_for, self.last_line = "short.csv", 0.25, "km/h", 12
        self.dip_at, self.terms, self.within, self.locals = 1, [1, 2], 0.01, []
        self.expression, self.solver, self.branch_at = "a.y * 2", "own", 1

    def document(self):
        gain = self.air if self.gain == "air" else self.gain
        parameters = {"gain": gain, "body.mass": self.mass, "n": self.n, "map": self.map}
        return {
            "step": 1,
            "stop": self.stop,
            "solver": self.solver,
            "coupling": {"within": self.within},
            "start_from": {"run": "earlier", "at": self.branch_at},
            "units": {
                "a": {"model": "ash/m", "parameters": parameters, "locals": self.locals},
                "b": {"model": "oak/m"},
            },
            "constants": {"air": self.air},
            "tables": {"cycle": {"file": self.cycle, "range": f"A1:B{CYCLES[self.cycle][0] + 1}"}},
            "connections": [
                {"from": "a.T[2,1]", "to": "b.u", "resolution": self.resolution["u"]},
                {"from": "a.y", "to": "b.v", "resolution": self.resolution["v"]},
                {"from": "b.y", "to": "a.w", "resolution": self.resolution["w"]},
                {"from": ["a.y", "a.T[1,1]"], "to": "b.x", "factor": self.terms, "resolution": 1},
                {"from": "cycle.v", "to": "a.speed", "factor": self.factor},
            ],
            "events": [{"name": "dip", "input": "a.u", "at": self.dip_at, "set": 3}] * bool(self.dip_at),
            "checks": {"low": {"expression": self.expression, "max": 9}},
        }

    def base(self):
        """The same, with what a later layer must see through."""
        found = self.document()
        found["units"]["a"]["parameters"] = {
            "gain": "constants.air",
            "body": {"mass": 2},
            "n": 2,
            "map[2]": 5,
        }
        for wire in found["connections"][:2]:
            del wire["resolution"]
        found["connections"][2]["resolution"] = 3
        return found | {"resolutions": {"b.u": 2, "b.v": 3, "b.*": 10}, "tuning": {"a.w": {"resolution": 4}}}

    def changed(self, what):
        """Makes one change. Gives the keys with their values, and the key and value for a sweep, if any."""
        value, pick = self.random.randint(6, 9), self.random.choice
        match what:
            case "gain":
                self.gain = value
                return {f"{A}.gain": value}, ("a.gain", value)
            case "mass":
                self.mass = value
                spelled = pick(
                    [{f"{A}.body.mass": value}, {f'{A}."body.mass"': value}, {f"{A}.body": {"mass": value}}]
                )
                return spelled, ("a.body.mass", value)
            case "air":
                self.air += value
                return {"constants.air": self.air}, ("constants.air", self.air)
            case "n" | "stop":
                setattr(self, what, value)
                return {f"{A}.n" if what == "n" else what: value}, ("a.n" if what == "n" else what, value)
            case "map" if value % 2:
                self.map = [value, value + 1, value + 2]
                return {f"{A}.map": self.map}, ("a.map", self.map)
            case "map":
                self.map = [value if place == value // 2 - 2 else old for place, old in enumerate(self.map)]
                name = f"map[{value // 2 - 1}]"
                return {f'{A}."{name}"': value}, (f'a."{name}"', value)
            case "tuned":
                self.resolution["w"] = value
                return {'connections."a.w".resolution': value}, None
            case "pattern":
                self.resolution["u"] = value
                return {'resolutions."b.u"': value}, ('resolutions."b.u"', value)
            case "cycle":
                self.cycle = pick(list(CYCLES))
                keys, (rows, unit) = {"tables.cycle.file": self.cycle}, CYCLES[self.cycle]
                if value % 2:
                    return keys, ("cycle.file", self.cycle)
                self.last_line, self.factor, self.factor_for = rows + 1, value, unit
                return keys | {
                    "tables.cycle.range": f"A1:B{rows + 1}",
                    'connections."a.speed".factor': value,
                }, None
            case "dip" if self.dip_at and value > 6:
                self.dip_at = value - 5
                return {"events.dip.at": self.dip_at}, ("events.dip.at", self.dip_at)
            case "dip":
                self.dip_at = None
                return {"events": []}, None
            case "expression":
                self.expression = f"b.y + {value}"
                return {"checks.low.expression": self.expression, "checks.low.max": 9}, None
            case "terms":
                self.terms = pick([value, [value, 1]])
                return {'connections."b.x".factor': self.terms}, None
        attribute, key, new = {
            "within": ("within", "coupling.within", value / 1000),
            "locals": ("locals", "units.a.locals", ["inner"] * (value % 2)),
            "solver": ("solver", "solver", pick(["own", "convoy"])),
            "branch": ("branch_at", "start_from.at", value - 5),
        }[what]
        setattr(self, attribute, new)
        return {key: new}, None

    def is_doubtful(self):
        rows, unit = CYCLES[self.cycle]
        return rows + 1 > self.last_line or unit != self.factor_for


CHANGES = (
    "gain mass air n stop map map tuned pattern cycle cycle dip terms within locals expression solver branch"
)


def lines(keys):
    return "".join(f"{key} = {toml(value)}\n" for key, value in keys.items())


def offered():
    return [*MODELS, replace(MODELS[0], supplier="oak")]


def meaning(scenario, plan):
    """All that decides a run's rows and its verdicts."""
    groups = [
        replace(
            g,
            spec=replace(
                g.spec, units=[replace(u, parameters=sorted(u.parameters.items())) for u in g.spec.units]
            ),
        )
        for g in plan.groups
    ]
    return replace(plan, name="", stated=None, groups=groups), scenario.start_from


@pytest.mark.parametrize("seed", range(8))
def test_layers_give_the_plan_of_the_whole_file(tmp_path, seed):  # bugs 5200 and 5203 to 5208
    def written(name, text):
        (tmp_path / name).write_text(text)
        return tmp_path / name

    def alone(scenario):
        return resolve_all([scenario], offered())[0], offered()

    for name, (rows, unit) in CYCLES.items():
        written(name, f"time,v [{unit}]\n" + "".join(f"{t},{t * t + len(name)}\n" for t in range(rows)))
    random, batch, refusals = Random(seed), Cases(alone), 0
    for _ in range(40):
        car, texts, ways = Car(random), [], ["variant"] * random.randint(0, 3)
        ways += random.choice([["variant"], ["set"], ["sweep"], ["set", "sweep"]])
        path, unused = written("0.toml", lines(car.base())), CHANGES.split()
        for number, way in enumerate(ways, 1):
            keys, before = {}, car
            for what in dict.fromkeys(random.sample(unused, 3)):
                trial = copy.copy(car)
                trial.resolution = dict(car.resolution)
                own, swept = trial.changed(what)
                if way == "variant" and what == "pattern":  # a variant gives all of [resolutions]
                    own = {"resolutions": {"b.*": 10, "b.u": trial.resolution["u"]}}
                if way == "sweep" and not swept:
                    continue
                car, keys = trial, keys | ({f"sweep.grid.{swept[0]}": [swept[1]]} if way == "sweep" else own)
                if way == "set":  # a sweep lies over it
                    unused = [each for each in unused if each != what]
            was_doubtful = before.is_doubtful()
            if way == "set":
                texts = [
                    f"{k}={toml(str(tmp_path / v) if k.endswith('file') else v)}" for k, v in keys.items()
                ]
                air_was_set = before.air != car.air
            else:
                path = written(f"{number}.toml", f'base = "{path.name}"\n{lines(keys)}')
        is_swept = way == "sweep" and keys
        changes_air = (texts and air_was_set) or (before.air != car.air if is_swept or not texts else False)
        is_refused = car.is_doubtful() or (changes_air and car.gain != "air")
        try:
            (scenario,) = load_all([path], texts)
            got = meaning(scenario, alone(scenario)[0])
        except Refused as error:
            assert is_refused or (is_swept and was_doubtful), error
            refusals += 1
            continue
        assert not is_refused, (path.read_text(), texts)
        (whole,) = load_all([written("whole.toml", lines(car.document()))])
        assert got == meaning(whole, alone(whole)[0]), (path.read_text(), texts)
        for each in scenario, whole:
            assert msgpack.encode(batch.plan(each, (), lambda: each)[0]) == msgpack.encode(alone(each)[0])  # noqa: B023
    assert 0 < refusals < 20
