"""Random systems of a real FMU, with every way of coupling. The checker's loop is their oracle."""

import shutil

import tomli_w
from support.tiny import var

STEP_S = 0.01
SUPPLIERS = "stu"
_TYPES = {"d": "Float64", "f": "Float32", "i": "Int32", "s": "Int16", "b": "Boolean"}
_FITS = {
    "u_d": "dddfis",
    "v_d": "ddfi",
    "u_f": "ffs",
    "u_i": "is",
    "u_b": "b",
}  # the outputs that each input takes

# Every input, the exact time, the step's length and the clock's ticks all reach the outputs.
# The state would lose an input's last bits, so the floating-point inputs are also shown as they are.
_STEP = """
    V[11] += h * (sin(7 * t) - 3 * V[11] + 1e-3 * (V[1] - V[2] + V[3] + V[4])
                  + V[5] / 7 + cos(V[30]) + V[20]);
    V[12] = (float)(V[11] + sin(V[3])); V[13] = rint(300 * V[11]);
    V[14] = rint(-90 * sin(t)); V[15] = V[11] > 0.1;
    V[16] = V[1], V[17] = V[2], V[18] = V[3];
"""


def build(lab):
    """The models `plain`, `clocked` and `loner`, which needs a process for each unit."""
    variables = [
        *(
            var(name, 1 + n, "input", _TYPES[name[-1]], start=0.1 if n < 3 else 1)
            for n, name in enumerate(_FITS)
        ),
        *(var(f"y_{letter}", 11 + n, "output", kind) for n, (letter, kind) in enumerate(_TYPES.items())),
        *(var(f"saw_{n}", 16 + n, "output") for n in range(3)),
        var("bias", 20, "parameter"),
    ]
    clock = var(
        "tick",
        30,
        "input",
        "Clock",
        start=None,
        intervalVariability="constant",
        intervalDecimal=0.6,
        shiftDecimal=0.3,
    )
    hooks = {
        "new": "V[1] = V[2] = 0.1, V[3] = 0.1f, V[4] = V[5] = 1",
        "start": "V[11] = V[20] + V[1] / 9",
        "step": _STEP,
    }
    flags = 'canGetAndSetFMUState="true" canSerializeFMUState="true" hasEventMode="true"'
    lab.model("plain", variables, flags=flags, **hooks)
    lab.model("clocked", [*variables, clock], flags=flags, **hooks)
    lab.model("loner", variables, flags=flags, setup='if (start < 0) fopen("none", "r")', **hooks)
    for supplier in SUPPLIERS[1:]:
        shutil.copytree(lab.folder / "models/s", lab.folder / "models" / supplier)


def write(random, path, steps, models=("plain", "clocked"), sums=False):
    """`steps` is a multiple of 30."""
    names = [f"n{n}" for n in range(random.randint(2, 6))]
    suppliers = SUPPLIERS[: random.randint(1, 3)]
    strides = {name: random.choice([1, 1, 2, 3, 10]) for name in names}
    units = {
        name: {
            "model": f"{random.choice(suppliers)}/{random.choice(models)}",
            "step": strides[name] * STEP_S,
            "start": random.choice([0, 0, 0.7]),
            "parameters": {"bias": random.uniform(-1, 1)},
        }
        for name in random.sample(names, len(names))
    }
    rows = "".join(f"{k * STEP_S:.2f},{random.random()}\n" for k in range(steps + 1))
    path.with_suffix(".csv").write_text(f"time [s],load\n{rows}")
    wires = [
        _wire(random, f"{random.choice(names)}.y_{random.choice(kinds)}", f"{name}.{target}", strides[name])
        for name in names
        for target, kinds in _FITS.items()
        if random.random() < 0.7 and f"{name}.{target}" != "n0.v_d"
    ] + [_wire(random, "cycle.load", "n0.v_d", strides["n0"])]
    for wire in wires if sums else ():
        _add_terms(random, wire, names)
    events = [_event(random, random.choice(names), steps) for _ in range(random.randrange(8))]
    tables = {"cycle": {"file": path.with_suffix(".csv").name}}
    parts = {"units": units, "connections": wires, "events": events, "tables": tables}
    path.write_text(tomli_w.dumps({"step": STEP_S, "stop": steps * STEP_S} | parts))
    return path


def _wire(random, source, target, stride):
    wire = {
        "from": source,
        "to": target,
        "delay": STEP_S * random.choice([1, 1, 2, 7] + [0] * 5 * (source[:2] < target[:2])),
    }
    is_float = target[-1] in "df"
    if is_float and stride > 1 and random.random() < 0.6:
        wire["average"] = True
    elif random.random() < 0.3:
        wire["period"] = STEP_S * random.choice([2, 4, 7])
    if is_float and random.random() < 0.3:
        wire |= {"factor": random.uniform(-2, 2), "offset": 0.3}
    if is_float and random.random() < 0.3:
        wire["resolution"] = random.choice([0.001, 0.3])
    return wire


def _add_terms(random, wire, names):
    """Makes a sum of most connections to a floating-point input."""
    consumer, target = wire["to"].split(".")
    producers = [name for name in names if wire["delay"] or name < consumer]
    if target[-1] in "df" and producers and random.random() < 0.8:
        more = [f"{random.choice(producers)}.y_{random.choice(_FITS[target])}" for _ in range(3)]
        wire["from"] = [wire["from"], *more[: random.randint(1, 3)]]
        random.shuffle(wire["from"])
        if random.random() < 0.3:
            wire["factor"] = [random.choice([1, -1, 0.37]) for _ in wire["from"]]


def _event(random, unit, steps):
    target, at = random.choice(list(_FITS)), random.randrange(steps - 10)
    event = {"input": f"{unit}.{target}", "at": at * STEP_S}
    if random.random() < 0.7:
        event["until"] = (at + random.randint(10, 40)) * STEP_S
    if target[-1] in "df":
        return event | {random.choice(["set", "add", "add"]): random.uniform(-1, 1)}
    return event | {"set": -7 if target == "u_i" else False}
