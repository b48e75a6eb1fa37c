# Runs at the commit that last changed it.
# ruff: noqa: E501
"""Writes the cars, hybrids, trucks and buses of other_vehicles.py as OpenModelica's exports, for within_rounds.py.

python journal/experiments/other_exports.py DIR COUNT SEED

The equations, parameters and wiring are that file's, which is older than coupling within a band. They were put into
Modelica once, before any of them was coupled. Plants use CVODE, and whatever switches has a task of 10 ms.
"""

import sys
from pathlib import Path
from random import Random

import tomli_w
from other_vehicles import KINDS, PARTS, draw, wires

from convoy.examples import openmodelica

COMMON = openmodelica.SOURCES / "Common.mo"
# States, which start at 0, then other variables, and the equations. Those between braces are a task's.
EQUATIONS = {
    "timetable": ("", "lap into rise", """
        lap = noEvent(floor(time/leg)); into = time - lap*leg; rise = max(min(into - dwell, leg - into), 0);
        target = min(top*(0.75 + 0.2*sin(2.4*lap + leg) + 0.05*sin(time/4)), if dwell > 0 then 0.9*rise else min(0.9*time, 0.4*top + 0.6*rise));
        doors = if noEvent(into > 2 and into < dwell - 1) then 1 else 0;"""),
    "terrain": ("", "", "grade = steep*(sin(x/length) + 0.4*sin(x*2.7/length));"),
    "chauffeur": ("s r", "", """
        der(s) = if noEvent(target > 0) then ki*(target - seen) - 50*(s - clamp(s, -0.3, 0.7)) else -50*s;
        lag*der(r) = (if noEvent(target > 0) then kp*(target - seen) + s else -0.4) - r;
        pedal = clamp(r, 0, 1); brake = clamp(-r, 0, 1);"""),
    "speedometer": ("s", "", "0.04*der(s) = v - s; seen = if grain > 0 then grain*noEvent(floor(s/max(grain, 1e-9) + 0.5)) else s;"),
    "hull": ("v x", "a", """
        mass*a = force - drag - hitch - 0.6*area*v*v - 9.81*mass*(0.009 + sin(atan(grade)));
        der(v) = max(a, 0) + min(a, 0)*tanh(v/0.02); der(x) = v;"""),
    "trailer": ("r s", "", "der(r) = v - s; hitch = mass*(12*r + 3*(v - s)); der(s) = hitch/mass - 9.81*(grade + 0.007*tanh(s/0.2));"),
    "discs": ("s r", "", "0.15*der(s) = squeeze - s; der(r) = drag*v/most - 0.01*r; drag = most*s/(1 + 0.002*r);"),
    "manager": ("r fuel assist squeeze", "regain charge", """{
        regain = if electric > 0 then min(brake, 0.25)*min(seen/3, 1)*allowed else 0;
        r = if below <= 0 or seen > below or pedal > 0.7 then 1 elseif seen < 0.7*below and pedal < 0.4 then 0 else pre(r);
        charge = if electric < 1 then clamp(3*used, -0.2, 0.2)*min(seen/5, 1) else 0;
        fuel = r*clamp(pedal + charge, 0, 1); squeeze = brake - regain*electric;
        assist = allowed*(if r > 0 then electric*pedal - charge else pedal) - 2*regain;}"""),
    "selector": ("s ngear", "w", """{
        w = seen*first/spread^pre(ngear)/(1 + 0.35*pedal);
        ngear = pre(ngear) + (if time <= pre(s) then 0 elseif w > 1 and pre(ngear) < gears - 1 then 1 elseif w < 0.8/spread and pre(ngear) > 0 then -1 else 0);
        s = if ngear <> pre(ngear) then time + 1.5 else pre(s);}"""),
    "cogs": ("s", "", """
        0.25*der(s) = ngear - s; w = ratio/spread^s*v;
        push = ratio/spread^s*(burn + spin - 0.05*abs(burn + spin))*(1 - 0.7*min(abs(ngear - s), 1));"""),
    "axle": ("s r", "", "der(r) = ring*ring*(push/grip - s) - 0.5*ring*r; der(s) = r; force = grip*tanh(s);"),
    "pistons": ("s", "u", """
        u = max(w/rated, 0.25); 0.12*der(s) = fuel*max(1 - 1.2*(u - 0.65)^2, 0)*(0.75 + 0.25*boost) - s;
        waste = 1.1*(s + 0.04)*torque*u*rated; burn = torque*(s - (0.04 + 0.05*u)*(1 + 0.5*exp(-water/25))*tanh(8*w/rated));"""),
    "turbo": ("s", "", "1.2*der(s) = waste/power - s*s; boost = min(1.8*s*s, 1);"),
    "traction": ("spin", "", """
        0.04*der(spin) = assist*torque*min(1, rated/max(w, 1)) - spin;
        loss = 0.06*rated/torque*spin*spin*(1 + 0.004*water) + 0.006*torque*w; amps = (spin*w + loss)/max(volts, 200);"""),
    "cells": ("s used", "i o", """
        i = amps + load - made; o = ohms*exp(-warmth/45); 12*der(s) = 0.5*o*i - s; der(used) = i/charge;
        volts = open*(1 - 0.15*used - 0.02*exp(8*(used - 0.5))) - o*i - s; heat = i*(o*i + s);"""),
    "casing": ("warmth", "", "der(warmth) = heat/mass + 0.004*(0.2*water - warmth);"),
    "guard": ("s", "", """
        2*der(s) = clamp(min((volts/low - 1)*12, (25 - warmth)/10), 0.2, 1) - s;
        allowed = if levels > 0 then noEvent(floor(s*levels + 0.5))/max(levels, 1) else s;"""),
    "coolant": ("water", "", "mass*der(water) = 0.6*waste + loss + spare - shed;"),
    "grille": ("s", "", "4*der(s) = clamp((water - opens)/6, 0.02, 1) - s; shed = size*s*water*max(0.1 + v/25 + fan, 0.01)^0.7;"),
    "blower": ("r fan", "", """{
        r = if relay <= 0 then clamp((water - starts)/8, 0, 1) elseif water > starts + 3 then 1 elseif water < starts then 0 else pre(r);
        fan = pre(fan) + (r - pre(fan))/101;}"""),
    "converter": ("load", "", "0.1*der(load) = base*(1 + fan^3 + 4*chill + 2*pumping)/max(volts, 200) - load;"),
    "saloon": ("inside", "", "der(inside) = sun - 0.3*chill - (0.01 + 0.0004*v + 0.04*doors)*inside;"),
    "climate": ("s chill", "", """{
        s = clamp(pre(s) + 0.0002*(inside + 3), 0, 1);
        chill = if relay <= 0 then clamp(0.3*(inside + 3) + s, 0, 1) elseif inside > -2.5 then 1 elseif inside < -3.5 then 0 else pre(chill);}"""),
    "air": ("s pumping", "", """{
        s = pre(s) + 0.01*(0.01 + 0.15*squeeze + 0.05*doors - 0.2*pre(pumping)); pumping = if s > 1 then 1 elseif s < 0 then 0 else pre(pumping);}"""),
    "generator": ("r s made spare", "", """{
        r = if relay <= 0 then clamp(12*used + 0.4*amps*volts/power, 0, 1) elseif used > 0.02 then 0.8 elseif used < 0 then 0 else pre(r);
        s = pre(s) + 0.01*clamp(r - pre(s), -0.3, 0.2); made = power*s/max(volts, 200); spare = 0.7*power*s;}"""),
}  # fmt: skip


def modelica(name):
    inputs, outputs, parameters = (each.split() for each in PARTS[name][:3])
    states, others, equations = EQUATIONS[name]
    if equations[0] == "{":
        equations = f"when sample(0.005, 0.01) then {equations[1:-1]} end when;"

    def declared(variable, prefix=""):
        start = "(start = 0, fixed = true)" * (variable in states.split())
        return f"{prefix} {'Integer' if variable == 'ngear' else 'Real'} {variable}{start};"

    lines = [f"parameter Real {each} = 1;" for each in parameters]
    lines += [declared(each, "input") for each in inputs] + [declared(each, "output") for each in outputs]
    lines += ["protected", *(declared(each) for each in f"{states} {others}".split() if each not in outputs)]
    return "\n".join([f"model {name.title()}", "import Common.clamp;", *lines, "equation", equations, f"end {name.title()};\n"])  # fmt: skip


def main():
    folder, count, seed = Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
    (sources := folder / "sources").mkdir(parents=True, exist_ok=True)
    (folder / "scenarios").mkdir(exist_ok=True)
    (sources / COMMON.name).write_text(COMMON.read_text())
    for name in PARTS:
        (sources / f"{name.title()}.mo").write_text(modelica(name))
    openmodelica.SOURCES = sources
    openmodelica.CONTROLLERS = [name.title() for name, each in EQUATIONS.items() if "der(" not in each[2]]
    for name, fmu in openmodelica.export(name.title() for name in PARTS).items():
        (maker := folder / "models" / name.lower()).mkdir(parents=True, exist_ok=True)
        (maker / f"{name.lower()}.fmu").write_bytes(fmu)
    for run in range(count):
        kind, traits = list(KINDS)[run % len(KINDS)], set()
        units = {
            unit: {"model": f"{unit}/{unit}", "step": values.pop("step", 0) or 0.01, "parameters": values}
            for unit, values in draw(kind, Random(f"{seed}/{run}"), traits).items()
        }
        text = tomli_w.dumps({"step": 0.01, "stop": 1800, "units": units, "connections": wires(units)})
        (folder / "scenarios" / f"{'-'.join([f'{run:03}', kind, *sorted(traits)])}.toml").write_text(text)


if __name__ == "__main__":
    main()
