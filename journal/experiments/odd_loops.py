# Runs at commit ad88ac53 and later.
# ruff: noqa: E501
"""Writes control systems with saturations, residues, hysteresis, counters and stops, for loop_world.py.

python journal/experiments/odd_loops.py DIR COUNT SEED

A system has one to three cycles of a controller, an actuator, a plant and a sensor. Each plant warms a cooler, which
loads the next plant. Each part belongs to a supplier of its own. A file's name lists its traits.
"""

import sys
from pathlib import Path
from random import Random

import tomli_w

from convoy.examples import build, description
from convoy.examples.catalogue import RECIPES

# Inputs, outputs, parameters, and a step. A name that starts with n is an integer's.
PARTS = {
    "controller": ("y ncounts", "u", "kp ki task levels rate band relay stops period counted size", """
        if (m->k++ % (int)m->task) return;
        double phase = fmod(t, m->period) / m->period, y = (m->counted ? m->ncounts / m->counted : m->y) / m->size;
        double wanted = m->stops == 1 ? fmax(0.7 * sin(phase * 6.283), 0) : m->stops == 2 ? 0.4 + 0.2 * (phase < 0.3) : 0.45 + 0.2 * sin(phase * 6.283) + 0.05 * sin(t / 1.9);
        double error = wanted - y, dt = h * m->task;
        error = copysign(fmax(fabs(error) - m->band, 0), error);
        m->s = fmin(fmax(m->s + m->ki * error * dt, -0.2), 1);
        double u = fmin(fmax(m->kp * error + m->s, m->stops == 1 ? -0.3 : 0), 1);
        if (m->relay) u = error > m->relay ? 1 : error < -m->relay ? 0 : m->u;
        if (m->rate) u = fmin(fmax(u, m->r - m->rate * dt), m->r + m->rate * dt);
        m->r = u, m->u = m->levels ? rint(u * m->levels) / m->levels : u;"""),
    "actuator": ("u", "f rest", "lag most play split", """
        m->s += (m->u - m->s) * h / m->lag;
        m->r = fmin(fmax(m->r, m->s - m->play), m->s + m->play);
        m->f = fmin(m->r * 4e4 / 690 / 3, m->most * 4e4 / 690 / 3);
        m->rest = m->split ? fmax(m->r * 4e4 - m->f * 690 * 3, 0) : 0;"""),
    "plant": ("f rest load", "x", "slow drain ring size", """
        double push = (m->f * 690 * 3 + m->rest) / 4e4 - m->load, x = m->x / m->size;
        if (m->ring) m->r += (m->ring * m->ring * (push - m->s) - 0.4 * m->ring * m->r) * h, m->s += m->r * h, push = m->s;
        m->x = m->size * fmax(x + (push - (m->drain ? 0.5 * sqrt(x) : 0.6 * x)) * h / m->slow, 0);"""),
    "sensor": ("x", "y ncounts", "lag grain counted", """
        m->s += (m->x - m->s) * h / m->lag;
        m->y = m->grain ? rint(m->s / m->grain) * m->grain : m->s, m->ncounts = rint(m->s * m->counted);"""),
    "cooler": ("x nalive", "load nbeat", "bare fan size", """
        double x = m->x / m->size;
        if (m->fan) m->r = m->s > m->fan ? 1 : m->s < 0.8 * m->fan ? 0 : m->r;
        m->s += (x - (0.5 + m->r + 0.3 * sqrt(m->bare ? x : fmax(x, 0))) * m->s) * h / 20;
        m->load = 0.02 + 0.04 * m->s + 0.01 * m->r, m->nbeat = m->k++ / 10 % 15;"""),
}  # fmt: skip


def source(inputs, outputs, parameters, step):
    lines = [
        f'INTEGER_INPUT({n}, 0, "");' if n[0] == "n" else f'INPUT({n}, "", 0, "");' for n in inputs.split()
    ]
    lines += [f'PARAMETER({n}, "", 0, "");' for n in parameters.split()]
    lines += [
        f'INTEGER_OUTPUT({n}, "");' if n[0] == "n" else f'OUTPUT({n}, "", "");' for n in outputs.split()
    ]
    fields = "".join(f"    {line}\n" for line in lines)
    return f"""/* A part. */\n#include "model.h"\nstruct Model {{\n{fields}    double s, r;\n    long k;\n}};
        void model_start(Model *m) {{}}\nvoid model_outputs(Model *m, double t) {{}}
        void model_step(Model *m, double t, double h) {{ {step} }}\n"""


def cycle(dice, traits):
    def trait(name, share, *values):
        if dice.random() >= share:
            return 0.0
        traits.add(name)
        return float(dice.choice(values or [1]))

    size, slow = 10 ** dice.uniform(-1, 3), dice.uniform(1, 6)
    counted = trait("counts", 0.15, 200, 1000, 4096)
    return {
        "controller": {
            "kp": slow * dice.uniform(0.3, 0.7), "ki": dice.uniform(0.1, 0.4), "task": trait("task", 0.3, 2, 5, 10, 25) or 1.0,
            "levels": trait("levels", 0.25, 20, 100, 255, 1000), "rate": trait("rate", 0.15, 0.1, 0.5), "size": size,
            "band": trait("band", 0.1, 0.002, 0.01), "relay": trait("relay", 0.06, 0.03, 0.08), "counted": counted / size,
            "stops": trait("stops", 0.3) or trait("holds", 0.4, 2), "period": dice.uniform(25, 90),
        },
        "actuator": {
            "lag": dice.uniform(0.02, 0.2), "most": trait("sat", 0.3, 0.35, 0.45) or 2.0,
            "play": trait("play", 0.1, 0.002, 0.01), "split": trait("residue", 0.25),
        },
        "plant": {"slow": slow, "drain": trait("drain", 0.3), "ring": trait("ring", 0.25, 12, 25, 50), "size": size},
        "sensor": {"lag": dice.uniform(0.01, 0.1), "grain": size * trait("grain", 0.15, 1e-2, 1e-3, 1e-5), "counted": counted / size},
        "cooler": {"bare": trait("root", 0.3), "fan": trait("fan", 0.3, 0.3, 0.45), "size": size},
    }  # fmt: skip


def main():
    folder, count, seed = Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
    (sources := folder / "sources").mkdir(parents=True, exist_ok=True)
    (folder / "scenarios").mkdir(exist_ok=True)
    description.SOURCES = build.SOURCES = sources
    for name, part in PARTS.items():
        (sources / f"{name}.c").write_text(source(*part))
        RECIPES[name] = description.Recipe(name, 2)
    for name, fmu in build.build(PARTS).items():
        for n in range(3):
            (maker := folder / "models" / f"{name}{n}").mkdir(parents=True, exist_ok=True)
            (maker / f"{name}.fmu").write_bytes(fmu)
    for run in range(count):
        dice, traits, units, wires = Random(f"{seed}/{run}"), set(), {}, []
        for n in range(cycles := dice.choice([1, 1, 2, 2, 3])):
            parts = cycle(dice, traits)
            units |= {f"{p}{n}": {"model": f"{p}{n}/{p}", "parameters": v} for p, v in parts.items()}
            sensed = "ncounts" if parts["sensor"]["counted"] else "y"
            ways = f"controller.u.actuator actuator.f.plant actuator.rest.plant plant.x.sensor plant.x.cooler sensor.{sensed}.controller"
            wires += [(f"{a}{n}.{v}", f"{b}{n}.{v}") for a, v, b in (way.split(".") for way in ways.split())]
            wires.append((f"cooler{n}.load", f"plant{(n + 1) % cycles}.load"))
            wires += [(f"cooler{n}.nbeat", f"cooler{(n + 1) % cycles}.nalive")] * (cycles > 1)
        connections = [{"from": source, "to": target} for source, target in wires]
        text = tomli_w.dumps({"step": 0.01, "stop": 1800, "units": units, "connections": connections})
        (folder / "scenarios" / f"{run:03}-{cycles}-{'-'.join(sorted(traits))}.toml").write_text(text)


if __name__ == "__main__":
    main()
