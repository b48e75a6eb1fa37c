# Runs at commit 233dd812 and later, and at 6365e0a0 for the figures before.
"""The error and the evaluations a step of Convoy's solver, on small problems at ten rates each.

    python journal/experiments/solver_zoo.py

An error is the largest of 200 steps of 0.1 s, against a tolerance of 1e-10, over the output's largest size.
"""

import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from msgspec.structs import replace

sys.path.insert(0, str(Path(__file__).parents[2] / "tests"))
from convoy.fmi.probe.describe import unpack
from convoy.fmi.run.group import Group
from convoy.scenario.model import solvers
from convoy.scenario.model.plan import GroupSpec
from support import exchange
from support.fmi import started, take, unit

STEPS = np.arange(200)
JUMPS, WAVE, NONE = np.random.default_rng(1).uniform(-1, 1, 200), np.sin(STEPS / 9), 0.0 * STEPS
EARLY, LATE = np.sign(STEPS - 19.5), np.sign(STEPS - 99.5)
RATES = [0.3, 2.0, 7.0, 15.0, 24.0, 40.0, 70.0, 150.0, 300.0, 1000.0]
LATCH, LOSS = "dx[0]=p*(u*x[0]-x[0]*x[0]*x[0]+1e-9);", "dx[1]=p*(u-x[1]),dx[0]=(u-x[1])*(u-x[1]);"
PROBLEMS = {
    "lag": (1, "", "dx[0]=p*(u-x[0]);", JUMPS),
    "swing": (2, "x[0]=1;", "dx[0]=p*x[1],dx[1]=p*(u-x[0]);", WAVE),
    "pendulum": (2, "x[0]=2;", "dx[0]=p*x[1],dx[1]=-p*sin(x[0]);", NONE),
    "cubic": (1, "x[0]=1;", "dx[0]=p*(u-x[0]*x[0]*x[0]);", JUMPS),
    "friction": (1, "", "dx[0]=0.9*u-tanh(p*x[0]);", JUMPS),
    "driven": (1, "", "dx[0]=p*(sin(3*t)+u-x[0]);", WAVE),
    "slowly driven": (1, "", "dx[0]=p*(sin(.3*t)-x[0]);", NONE),
    "follower": (3, "x[1]=1;", "dx[0]=p*(x[1]*x[1]*x[1]-x[0]),dx[1]=.3*x[2],dx[2]=-.3*x[1];", NONE),
    "driven pair": (2, "", "dx[1]=p*(sin(.3*t)-x[1]-x[0]),dx[0]=3*p*(.001*cos(.3*t)-x[0]);", NONE),
    "varying rate": (1, "", "dx[0]=p*(1.02+u)*(1+u-x[0]);", JUMPS),
    "switched rate": (1, "x[0]=1;", "dx[0]=u>0?0.001:p*(1-x[0]);", WAVE),
    "latch": (1, "", LATCH, EARLY),
    "used latch": (1, "x[0]=1;", LATCH, LATE),
    "buckling": (2, "", "dx[0]=p*x[1],dx[1]=p*(u*x[0]-x[0]*x[0]*x[0]-.5*x[1]+1e-9);", EARLY),
    "van der Pol": (2, "x[0]=2;", "dx[0]=x[1],dx[1]=p*((1-x[0]*x[0])*x[1]-x[0]);", NONE),
    "limited": (2, "", "dx[0]=x[1],dx[1]=p*(fmin(fmax(3*(u-x[0]),-1),1)-x[1]);", JUMPS),
    "loss": (2, "", LOSS, JUMPS),
    "small loss": (2, "x[0]=1;", LOSS, JUMPS * 0.05),
    "hum": (1, "x[0]=1;", "dx[0]=u*sin(2*M_PI*p*t)*sin(2*M_PI*p*t);", 1.0 * (STEPS >= 50)),
    "chain": (30, "", "EACH dx[i]=p*((i?x[i-1]:u)-2*x[i]+(i<N-1?x[i+1]:0))-x[i]*fabs(x[i]);", JUMPS),
}


def rows(model, folder, rate, inputs, tolerance):
    spec = replace(unit(model, outputs=("y", "y2"), p=rate)[1], solver=solvers.VERSION, tolerance=tolerance)
    values = take(started(Group(GroupSpec(0.1, (spec,), 1, 2), [model], folder)), list(inputs))
    return np.array(values[::2]), values[-1] / len(inputs)


def measure(name):
    states, start, slopes, inputs = PROBLEMS[name]
    cells = []
    with tempfile.TemporaryDirectory() as text:
        folder = Path(text)
        fmu = exchange.build(folder / "m.fmu", states=states, start=start, slopes=slopes)
        model = unpack(fmu, folder / "m")
        for rate in RATES[:-2] if name in ("swing", "pendulum") else RATES:
            (true, _), (found, calls) = (rows(model, folder, rate, inputs, each) for each in (1e-10, None))
            cells.append(f"{abs(found - true).max() / abs(true).max():.0e} {calls:<4.0f}")
    return f"{name:14} " + " ".join(cells)


if __name__ == "__main__":
    with ProcessPoolExecutor(4) as pool:
        print(RATES, *pool.map(measure, PROBLEMS), sep="\n")
