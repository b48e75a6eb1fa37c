# Runs at commit 43ab2086 and later.
# ruff: noqa: E501
"""Writes electric cars, hybrids, trucks, and diesel and series-hybrid buses, for loop_world.py. None was used in tuning.

python journal/experiments/other_vehicles.py DIR COUNT SEED

The kinds take turns. Each unit belongs to a supplier of its own. A file's name lists its traits.
"""

import sys
from pathlib import Path
from random import Random

import tomli_w
from odd_loops import source

from convoy.examples import build, description
from convoy.examples.catalogue import RECIPES

# Inputs, outputs, parameters, and a step. An input is wired to the output of its name, and is 0 if there is none.
# Units are SI, and temperatures count from that of the air.
PARTS = {
    "timetable": ("", "target doors", "top leg dwell", """
        double lap = floor(t / m->leg), into = t - lap * m->leg, ramp = fmax(fmin(into - m->dwell, m->leg - into), 0);
        double cruise = m->top * (0.75 + 0.2 * sin(2.4 * lap + m->leg) + 0.05 * sin(t / 4));
        m->target = fmin(cruise, m->dwell ? 0.9 * ramp : fmin(0.9 * t, 0.4 * m->top + 0.6 * ramp)), m->doors = into > 2 && into < m->dwell - 1;"""),
    "terrain": ("x", "grade", "steep length", "m->grade = m->steep * (sin(m->x / m->length) + 0.4 * sin(m->x * 2.7 / m->length));"),
    "chauffeur": ("target seen", "pedal brake", "kp ki lag", """
        double error = m->target - m->seen;
        m->s = m->target > 0 ? fmin(fmax(m->s + m->ki * error * h, -0.3), 0.7) : 0;
        m->r += ((m->target > 0 ? m->kp * error + m->s : -0.4) - m->r) * h / m->lag;
        m->pedal = fmin(fmax(m->r, 0), 1), m->brake = fmin(fmax(-m->r, 0), 1);"""),
    "speedometer": ("v", "seen", "grain", "m->s += (m->v - m->s) * h / (h + 0.04), m->seen = m->grain ? m->grain * round(m->s / m->grain) : m->s;"),
    "hull": ("force drag grade hitch", "v x", "mass area", """
        double against = m->drag + m->hitch + 0.6 * m->area * m->v * m->v + 9.81 * m->mass * (0.009 + sin(atan(m->grade)));
        m->v = fmax(m->v + (m->force - against) * h / m->mass, 0), m->x += m->v * h;"""),
    "trailer": ("v grade", "hitch", "mass", """
        m->r += (m->v - m->s) * h, m->hitch = m->mass * (12 * m->r + 3 * (m->v - m->s));
        m->s += (m->hitch / m->mass - 9.81 * (m->grade + 0.007 * tanh(m->s / 0.2))) * h;"""),
    "discs": ("squeeze v", "drag", "most", "m->s += (m->squeeze - m->s) * h / 0.15, m->r += (m->drag * m->v / m->most - 0.01 * m->r) * h, m->drag = m->most * m->s / (1 + 0.002 * m->r);"),
    "manager": ("pedal brake seen used allowed", "fuel assist squeeze", "electric below", """
        double regain = m->electric ? fmin(m->brake, 0.25) * fmin(m->seen / 3, 1) * m->allowed : 0;
        m->r = !m->below || m->seen > m->below || m->pedal > 0.7 ? 1 : m->seen < 0.7 * m->below && m->pedal < 0.4 ? 0 : m->r;
        double charge = fmin(fmax(3 * m->used, -0.2), 0.2) * fmin(m->seen / 5, 1) * (m->electric < 1);
        m->fuel = m->r * fmin(fmax(m->pedal + charge, 0), 1), m->squeeze = m->brake - regain * m->electric;
        m->assist = m->allowed * (m->r ? m->electric * m->pedal - charge : m->pedal) - 2 * regain;"""),
    "selector": ("seen pedal", "ngear", "gears first spread", """
        double w = m->seen * m->first / pow(m->spread, m->ngear), up = 1 + 0.35 * m->pedal;
        int shift = (w > up && m->ngear < m->gears - 1) - (w < 0.8 * up / m->spread && m->ngear > 0);
        if (shift && t > m->s) m->ngear += shift, m->s = t + 1.5;"""),
    "cogs": ("ngear v burn spin", "w push", "ratio spread", """
        m->s += (m->ngear - m->s) * h / 0.25;
        double ratio = m->ratio / pow(m->spread, m->s), torque = m->burn + m->spin;
        m->w = ratio * m->v, m->push = ratio * torque * (torque > 0 ? 0.95 : 1.05) * (1 - 0.7 * fmin(fabs(m->ngear - m->s), 1));"""),
    "axle": ("push", "force", "ring grip", "m->r += (m->ring * m->ring * (m->push - m->s) - 0.5 * m->ring * m->r) * h, m->s += m->r * h, m->force = m->grip * tanh(m->s / m->grip);"),
    "pistons": ("fuel w boost water", "burn waste", "torque rated", """
        double w = fmax(m->w / m->rated, 0.25), full = m->torque * fmax(1 - 1.2 * (w - 0.65) * (w - 0.65), 0) * (0.75 + 0.25 * m->boost);
        m->s += (m->fuel * full - m->s) * h / 0.12, m->waste = 1.1 * (m->s + 0.04 * m->torque) * w * m->rated;
        m->burn = m->s - m->torque * (0.04 + 0.05 * w) * (1 + 0.5 * exp(-m->water / 25)) * tanh(8 * m->w / m->rated);"""),
    "turbo": ("waste", "boost", "power", "m->s += (m->waste / m->power - m->s * m->s) * h / 1.2, m->boost = fmin(1.8 * m->s * m->s, 1);"),
    "traction": ("assist w volts water", "spin amps loss", "torque rated", """
        m->spin += (m->assist * m->torque * fmin(1, m->rated / fmax(m->w, 1)) - m->spin) * h / 0.04;
        m->loss = 0.06 * m->rated / m->torque * m->spin * m->spin * (1 + 0.004 * m->water) + 0.006 * m->torque * m->w;
        m->amps = (m->spin * m->w + m->loss) / fmax(m->volts, 200);"""),
    "cells": ("amps load made warmth", "volts used heat", "open ohms charge", """
        double amps = m->amps + m->load - m->made, ohms = m->ohms * exp(-m->warmth / 45);
        m->s += (0.5 * ohms * amps - m->s) * h / 12, m->used += amps * h / m->charge;
        m->volts = m->open * (1 - 0.15 * m->used - 0.02 * exp(8 * (m->used - 0.5))) - ohms * amps - m->s, m->heat = amps * (ohms * amps + m->s);"""),
    "casing": ("heat water", "warmth", "mass", "m->warmth += (m->heat / m->mass + 0.004 * (0.2 * m->water - m->warmth)) * h;"),
    "guard": ("volts warmth", "allowed", "low levels", """
        m->s += (fmin(fmax(fmin((m->volts / m->low - 1) * 12, (25 - m->warmth) / 10), 0.2), 1) - m->s) * h / (h + 2);
        m->allowed = m->levels ? round(m->s * m->levels) / m->levels : m->s;"""),
    "coolant": ("waste loss spare shed", "water", "mass", "m->water += (0.6 * m->waste + m->loss + m->spare - m->shed) * h / m->mass;"),
    "grille": ("water v fan", "shed", "size opens", "m->s += (fmin(fmax((m->water - m->opens) / 6, 0.02), 1) - m->s) * h / 4, m->shed = m->size * m->s * m->water * pow(0.1 + m->v / 25 + m->fan, 0.7);"),
    "blower": ("water", "fan", "starts relay", "m->r = !m->relay ? fmin(fmax((m->water - m->starts) / 8, 0), 1) : m->water > m->starts + 3 ? 1 : m->water < m->starts ? 0 : m->r, m->fan += (m->r - m->fan) * h / (h + 1);"),
    "converter": ("volts fan chill pumping", "load", "base", "m->load += (m->base * (1 + m->fan * m->fan * m->fan + 4 * m->chill + 2 * m->pumping) / fmax(m->volts, 200) - m->load) * h / 0.1;"),
    "saloon": ("chill doors v", "inside", "sun", "m->inside += (m->sun - 0.3 * m->chill - (0.01 + 0.0004 * m->v + 0.04 * m->doors) * m->inside) * h;"),
    "climate": ("inside", "chill", "relay", """
        m->s = fmin(fmax(m->s + 0.02 * (m->inside + 3) * h, 0), 1);
        m->chill = !m->relay ? fmin(fmax(0.3 * (m->inside + 3) + m->s, 0), 1) : m->inside > -2.5 ? 1 : m->inside < -3.5 ? 0 : m->chill;"""),
    "air": ("squeeze doors", "pumping", "", "m->s += (0.01 + 0.15 * m->squeeze + 0.05 * m->doors - 0.2 * m->pumping) * h, m->pumping = m->s > 1 ? 1 : m->s < 0 ? 0 : m->pumping;"),
    "generator": ("used amps volts", "made spare", "power relay", """
        m->r = !m->relay ? fmin(fmax(12 * m->used + 0.4 * m->amps * m->volts / m->power, 0), 1) : m->used > 0.02 ? 0.8 : m->used < 0 ? 0 : m->r;
        m->s += fmin(fmax(m->r - m->s, -0.3), 0.2) * h, m->made = m->power * m->s / fmax(m->volts, 200), m->spare = 0.7 * m->power * m->s;"""),
}  # fmt: skip
# Kilograms, metres a second at the top, and watts a kilogram.
KINDS = {"electric": (1800, 30, 65), "hybrid": (1600, 30, 55), "truck": (26000, 23, 12), "bus": (14000, 14, 16), "series": (16000, 14, 14)}  # fmt: skip


def draw(kind, dice, traits):
    """Its units' parameters, with `step` among them."""

    def trait(name, *values, share=0.35):
        return (traits.add(name) or dice.choice(values or [1])) if dice.random() < share else 0

    some, is_bus = dice.uniform, kind in ("bus", "series")
    mass, top, power = (each * some(0.8, 1.2) for each in KINDS[kind])
    power *= mass
    electric = {"electric": 1, "series": 1, "hybrid": 0.4}.get(kind, 0)
    task, slow, opens = trait("sampled", 0.02, 0.05, 0.1), trait("slow", 0.1, 0.5), 8 if kind == "electric" else 45  # fmt: skip
    towed = some(0.3, 0.55) * mass * (kind == "truck" and trait("trailer", share=0.6))
    units = {
        "timetable": {"top": top, "leg": some(45, 80) if is_bus else some(80, 160), "dwell": trait("stops", 6, 10, 15, share=1 if is_bus else 0.6)},
        "chauffeur": {"kp": some(0.15, 0.5), "ki": some(0.02, 0.08), "lag": some(0.15, 0.4)}, "speedometer": {"grain": trait("counts", 1 / 921.6, 1 / 36, share=0.25), "step": task},
        "hull": {"mass": mass - towed, "area": 0.7 if mass < 5000 else 5.5}, "discs": {"most": 6 * mass}, "axle": {"ring": some(12, 35), "grip": 7 * mass},
        "manager": {"electric": electric, "below": trait("startstop", 8, 12, share=0.6) if kind == "hybrid" else 0, "step": task}, "cogs": {"ratio": 900 / top, "spread": 1},
    }  # fmt: skip
    if trait("hills", share=0.6):
        units["terrain"] = {"steep": some(0.01, 0.03), "length": some(100, 400)}
    if electric < 1:
        rated, gears, span = (550, 6, 4.5) if kind == "hybrid" else (210, 4, 3.5) if is_bus else (200, dice.choice([8, 12]), 8)  # fmt: skip
        spread, ratio = span ** (1 / (gears - 1)), 0.65 * rated / top * span
        units |= {
            "pistons": {"torque": power / rated * 1.2, "rated": rated}, "cogs": {"ratio": ratio, "spread": spread},
            "selector": {"gears": gears, "first": ratio / (0.65 * rated), "spread": spread, "step": task},
        }  # fmt: skip
        if kind != "hybrid":
            units["turbo"] = {"power": power}
    if electric:
        volts, hours = (650 if is_bus else 360), (0.5 if kind == "electric" else 0.08)
        units |= {
            "traction": {"torque": power * electric / 300, "rated": 300}, "cells": {"open": volts, "ohms": some(0.04, 0.1) * volts**2 / power, "charge": 3600 * hours * power / volts},
            "guard": {"low": 0.87 * volts, "levels": trait("percent", 100, 200, share=0.25), "step": slow},
        }  # fmt: skip
    extras = [
        {"coolant": {"mass": some(0.15, 0.4) * power, "step": slow}, "grille": {"size": power / 130, "opens": opens, "step": slow}, "blower": {"starts": opens + 3, "relay": trait("relay"), "step": slow}},
    ]  # fmt: skip
    if kind == "series":
        units |= {"generator": {"power": 0.6 * power, "relay": trait("cycles")}, "air": {}}
    if electric:
        units["converter"] = {"base": 0.004 * power}
        extras += [{"casing": {"mass": 0.3 * power, "step": slow}}, {"saloon": {"sun": some(0.03, 0.12)}, "climate": {"relay": int("relay" in traits), "step": slow}}]  # fmt: skip
    for extra in extras:
        if dice.random() < 0.75 and len(units) + len(extra) <= 20:
            units |= extra
    return units


def wires(units):
    given = {name: f"{unit}.{name}" for unit in units for name in PARTS[unit][1].split()}
    taken = [(unit, name) for unit in units for name in PARTS[unit][0].split()]
    return [{"from": given[name], "to": f"{unit}.{name}"} for unit, name in taken if name in given]


def main():
    folder, count, seed = Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
    (sources := folder / "sources").mkdir(parents=True, exist_ok=True)
    (folder / "scenarios").mkdir(exist_ok=True)
    description.SOURCES = build.SOURCES = sources
    for name, part in PARTS.items():
        (sources / f"{name}.c").write_text(source(*part))
        RECIPES[name] = description.Recipe(name, 2)
    for name, fmu in build.build(PARTS).items():
        (maker := folder / "models" / name).mkdir(parents=True, exist_ok=True)
        (maker / f"{name}.fmu").write_bytes(fmu)
    for run in range(count):
        kind, traits = list(KINDS)[run % len(KINDS)], set()
        units = {
            unit: {"model": f"{unit}/{unit}", "step": values.pop("step", 0) or 0.01, "parameters": values}
            for unit, values in draw(kind, Random(f"{seed}/{run}"), traits).items()
        }
        text = tomli_w.dumps({"step": 0.01, "stop": 300, "units": units, "connections": wires(units)})
        (folder / "scenarios" / f"{'-'.join([f'{run:03}', kind, *sorted(traits)])}.toml").write_text(text)


if __name__ == "__main__":
    main()
