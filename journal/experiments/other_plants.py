# Runs at commit ad88ac53 and later.
# ruff: noqa: E501
"""Writes presses, power grids, heating networks, geared drives and reactors, for loop_world.py. None was used in tuning.

python journal/experiments/other_plants.py DIR COUNT SEED

The kinds take turns. Each unit belongs to a supplier of its own. A file's name lists its traits.
"""

import sys
from pathlib import Path
from random import Random

import tomli_w
from odd_loops import source

from convoy.examples import build, description
from convoy.examples.catalogue import RECIPES

# Inputs, outputs, parameters, and a step. An input is wired to the output of its name.
PARTS = {
    "pilot": ("x", "u", "kp period", "m->u = tanh(m->kp * (0.5 + 0.4 * sin(t * 6.283 / m->period) + 0.08 * sin(t * 1.1) - m->x));"),
    "spool": ("u p ps", "q", "overlap", """
        m->s += (m->u - m->s) * h / 0.05;
        double open = copysign(fmax(fabs(m->s) - m->overlap, 0), m->s);
        m->q = 0.4 * open * sqrt(fmax(open > 0 ? m->ps - m->p : m->p, 0));"""),
    "chamber": ("q v x", "p", "bulk", "m->p = fmax(m->p + m->bulk * (m->q - m->v - 0.02 * m->p) / (1 + 0.5 * m->x) * h, 0);"),
    "ram": ("p", "x v", "stick end", """
        double push = m->p - 0.3 - 0.2 * m->x - 0.8 * m->v - 8 * fmax(m->x - m->end, 0), v = m->v;
        if (!m->stick) m->v += (push - 0.02 * tanh(v / 0.02)) * h / 0.1;
        else if (v || fabs(push) > m->stick) m->v += (push - copysign(0.7 * m->stick, v ? v : push)) * h / 0.1;
        if (m->stick && v * m->v < 0) m->v = 0;
        m->x += m->v * h;"""),
    "pump": ("q", "ps", "unloads", """
        m->r = !m->unloads ? fmin(fmax(4 * (2.2 - m->ps), 0), 1) : m->ps < 1.9 ? 1 : m->ps > 2.2 ? 0 : m->r;
        m->ps += (0.4 * m->r - fmax(m->q, 0) - 0.01) * (0.5 + m->ps * m->ps / 4) * h;"""),
    "machine": ("pe pm", "angle w", "inertia damping", "m->w += (m->pm - m->pe - m->damping * m->w) * h / m->inertia, m->angle += m->w * h;"),
    "governor": ("w share", "pm", "droop band", """
        m->s += (fmin(fmax(m->share - m->droop * copysign(fmax(fabs(m->w) - m->band, 0), m->w), -0.1), 0.8) - m->s) * h / 0.3;
        m->r += (m->s - m->r) * h / 5, m->pm = 0.3 * m->s + 0.7 * m->r;"""),
    "lines": ("angle0 angle1 angle2 demand", "pe0 pe1 pe2", "stiff", """
        double a = m->stiff * sin(m->angle0 - m->angle1), b = 0.7 * m->stiff * sin(m->angle1 - m->angle2);
        m->pe0 = 0.2 * m->demand + a, m->pe1 = 0.5 * m->demand - a + b, m->pe2 = 0.3 * m->demand - b;"""),
    "town": ("w1", "demand", "sheds period", """
        if (m->sheds) m->r = m->w1 < -m->sheds ? 0.1 : m->w1 > 0 ? 0 : m->r;
        m->demand = (1 - exp(-t / 9)) * (1 + 0.2 * sin(t * 6.283 / m->period) + 0.15 * (fmod(t, 47) > 30) - m->r) * (1 + 0.05 * m->w1);"""),
    "dispatch": ("w0", "share", "ki", "m->share -= m->ki * m->w0 * h;"),
    "boiler": ("back", "hot", "cycles", """
        m->r = !m->cycles ? fmin(fmax((50 - m->hot) / 5, 0), 1) : m->hot < 46 ? 1 : m->hot > 52 ? 0 : m->r;
        m->hot += (60 * m->r + m->back - m->hot) * h / 15;"""),
    "radiator": ("hot room", "heat", "band", """
        m->s += (fmin(fmax((17 + 3 * (fmod(t, 200) < 120) - m->room) / m->band, 0), 1) - m->s) * h / 3;
        m->heat = 0.3 * m->s * pow(fmax(m->hot - m->room, 0), 1.3);"""),
    "zone": ("heat beside", "room", "mass sun", "m->room += (m->heat + m->sun * fmax(sin(t / 40), 0) + 0.5 * (m->beside - m->room) - 0.6 * m->room - 2e-9 * (pow(m->room + 273, 4) - pow(273, 4)) / 4) * h / m->mass;"),
    "header": ("hot heat0 heat1 heat2", "back", "", "m->back += (m->hot - 0.5 * (m->heat0 + m->heat1 + m->heat2) - m->back) * h / 4;"),
    "drive": ("speed", "volts", "kp period", """
        double error = fmin(fmax(1.5 * sin(t * 6.283 / m->period), -1), 1) - m->speed;
        m->s = fmin(fmax(m->s + m->kp * error * h, -2), 2), m->volts = fmin(fmax(m->kp * error + m->s, -2), 2);"""),
    "motor": ("volts torque", "phi w", "cogging", """
        m->s += (m->volts - m->w - m->s) * h / 0.04;
        m->w += (m->s - m->torque + m->cogging * sin(12 * m->phi)) * h / 0.5, m->phi += m->w * h;"""),
    "gear": ("phi w psi v", "torque", "lash stiff", """
        double twist = m->phi - m->psi, load = fmax(fabs(twist) - m->lash, 0);
        m->torque = copysign(m->stiff * load, twist) + 0.06 * m->stiff * fmin(load / 0.002, 1) * (m->w - m->v);"""),
    "table": ("torque", "psi v", "inertia", """
        m->v += (m->torque - 0.2 * m->v - (0.1 + 0.05 * exp(-m->v * m->v / 0.01)) * tanh(m->v / 0.02)) * h / m->inertia, m->psi += m->v * h;"""),
    "encoder": ("phi", "speed", "lines", """
        double seen = m->lines ? floor(m->phi * m->lines) / m->lines : m->phi;
        m->speed += ((seen - m->r) / h - m->speed) * h / 0.08, m->r = seen;"""),
    "tank": ("feed wall", "warm left", "heat", """
        double rate = 0.1 * m->left * exp(m->warm / (1 + m->warm / 20));
        m->left += (m->feed * (1 - m->left) - rate) * h, m->warm += (m->heat * rate - m->feed * m->warm - 0.6 * (m->warm - m->wall)) * h;"""),
    "jacket": ("warm flow", "wall", "", "m->wall += (0.6 * (m->warm - m->wall) - m->flow * (m->wall + 2)) * h / 1.5;"),
    "cooling": ("warm", "flow", "kp", """
        double error = m->warm - 0.9 - 0.3 * sin(t / 13);
        m->s = fmin(fmax(m->s + 0.1 * m->kp * error * h, 0), 1), m->flow = 0.02 * pow(50, fmin(fmax(m->kp * error + m->s, 0), 1));"""),
    "dosing": ("left", "feed", "", "m->s = fmin(fmax(m->s + 0.03 * (0.45 + 0.1 * (fmod(t, 90) > 45) - m->left) * h, -0.1), 0.3), m->feed = 0.2 + m->s;"),
}  # fmt: skip


def draw(kind, dice, traits):
    """Its units' parameters, with `step` among them."""

    def trait(name, *values):
        return (traits.add(name) or dice.choice(values or [1])) if dice.random() < 0.35 else 0

    some, three = dice.uniform, range(3)
    if kind == "press":
        return {
            "pilot": {"kp": some(1.5, 4), "period": some(15, 60), "step": trait("slow", 0.02, 0.05, 0.1)}, "spool": {"overlap": trait("overlap", 0.02, 0.08)},
            "chamber": {"bulk": some(3, 8)}, "ram": {"stick": trait("stick", 0.03, 0.08), "end": trait("end", 0.75) or 9}, "pump": {"unloads": trait("unloads")},
        }  # fmt: skip
    if kind == "grid":
        band = trait("band", 0.002, 0.01)
        return {
            "lines": {"stiff": some(2, 8)}, "town": {"sheds": trait("sheds", 0.015, 0.03), "period": some(40, 200)}, "dispatch": {"ki": some(0.05, 0.2), "step": trait("slow", 0.5, 2)},
            **{f"machine{n}": {"inertia": some(0.5, 2), "damping": some(0.5, 1)} for n in three}, **{f"governor{n}": {"droop": some(1, 3), "band": band} for n in three},
        }  # fmt: skip
    if kind == "heating":
        step = trait("slow", 0.1, 0.5)
        return {
            "boiler": {"cycles": trait("cycles")}, "header": {}, **{f"radiator{n}": {"band": some(2, 5)} for n in three},
            **{f"zone{n}": {"mass": some(10, 40), "sun": some(0, 8), "step": step} for n in three},
        }  # fmt: skip
    if kind == "gears":
        return {
            "drive": {"kp": some(0.7, 2), "period": some(12, 50), "step": trait("slow", 0.02, 0.05)}, "motor": {"cogging": trait("cogging", 0.02)},
            "gear": {"lash": trait("lash", 0.005, 0.03), "stiff": some(10, 40)}, "table": {"inertia": some(0.5, 2)}, "encoder": {"lines": trait("encoder", 652, 10430)},
        }  # fmt: skip
    return {"tank": {"heat": some(4, 8)}, "jacket": {}, "cooling": {"kp": some(0.4, 1), "step": trait("sampled", 0.1, 0.25)}, "dosing": {"step": trait("slow", 1, 5)}}  # fmt: skip


def wires(units):
    """A name that several units give or take has their numbers, and a zone is beside the next."""
    ends = lambda side: [(u, n) for u in units for n in PARTS[u.rstrip("012")][side].split()]  # noqa: E731
    given = {name + unit.lstrip(unit.rstrip("012")): f"{unit}.{name}" for unit, name in ends(1)}
    for unit, name in ends(0):
        number = unit.lstrip(unit.rstrip("012"))
        key = f"room{(int(number) + 1) % 3}" if name == "beside" else name + number
        yield {"from": given.get(key) or given[name], "to": f"{unit}.{name}"}


def main():
    folder, count, seed = Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
    (sources := folder / "sources").mkdir(parents=True, exist_ok=True)
    (folder / "scenarios").mkdir(exist_ok=True)
    description.SOURCES = build.SOURCES = sources
    for name, part in PARTS.items():
        (sources / f"{name}.c").write_text(source(*part))
        RECIPES[name] = description.Recipe(name, 2)
    fmus = build.build(PARTS)
    for run in range(count):
        kind, traits, units = ["press", "grid", "heating", "gears", "reactor"][run % 5], set(), {}
        for unit, values in draw(kind, Random(f"{seed}/{run}"), traits).items():
            part, step = unit.rstrip("012"), values.pop("step", 0) or 0.01
            (maker := folder / "models" / unit).mkdir(parents=True, exist_ok=True)
            (maker / f"{part}.fmu").write_bytes(fmus[part])
            units[unit] = {"model": f"{unit}/{part}", "step": step, "parameters": values}
        text = tomli_w.dumps({"step": 0.01, "stop": 1800, "units": units, "connections": list(wires(units))})
        (folder / "scenarios" / f"{'-'.join([f'{run:03}', kind, *sorted(traits)])}.toml").write_text(text)


if __name__ == "__main__":
    main()
