"""Runs at the commit that added it, as `python journal/experiments/engineers_features.py FOLDER [WORD...]`.

Times the engineers' commands on a run of 180,000 steps and on a paused batch of 100,000.
FOLDER is `convoy example campaign FOLDER --runs 100000`, with its fleet up in FOLDER/fleet.
Only the commands whose titles hold one of the words are run. Each is stopped after LIMIT_S.
"""

import contextlib
import os
import resource
import shlex
import subprocess
import sys
import time
from pathlib import Path

import psutil

LIMIT_S = 60

LONG = """
step = 0.01
stop = 1800
units.route.model = "pilotlab/route"
units.motor.model = "rotorwerk/motor"
units.inverter.model = "driveline/inverter"
units.pack = { model = "voltcell/cells", parameters = { substeps = 1 } }
connections = [
  { from = "route.speed", to = "motor.speed" },
  { from = "route.pedal", to = "motor.pedal" },
  { from = "motor.power", to = "inverter.power" },
  { from = ["inverter.current", "inverter.current"], to = "pack.current" },
]
checks.cool = { signal = "pack.temperature", max = "550 degC" }
"""
LATER = """
checks.power = { expression = "pack.voltage * inverter.current", max = "900 kW" }
figures.energy = { expression = "pack.voltage * inverter.current", take = "integral", unit = "kWh", max = 99 }
"""
STUDY = 'base = "long.toml"\nstop = 20\n{}\n[sweep.grid]\nroute.mass = {}\n{} = {}\n'
EVENT = 'events = [{ name = "kick", input = "pack.current", at = 10, add = 1 }]'
CONSTANT = 'constants.c = 0.5\nunits.pack.parameters.soc0 = "constants.c"'
OWN = """--set 'units.route.model="./models/pilotlab/route.fmu"'"""

COMMANDS = {
    "run: submit": "submit long.toml --wait --name whole",
    "run: submit with --set": "submit long.toml --wait --name other --set units.route.parameters.mass=2000",
    "run: submit with an own model": f"submit long.toml --wait {OWN}",
    "run: report by expressions": "report whole --checks later.toml",
    "run: results": "results whole -o out.parquet",
    "run: results --inputs": "results whole --inputs -o out.parquet",
    "run: results as MAT": "results whole -o out.mat",
    "run: results as CSV with units": "results whole --units -o out.csv",
    "run: compare": "compare whole other",
    "batch: check": "check plain.toml",
    "batch: check with --set": "check plain.toml --set units.pack.parameters.substeps=2",
    "batch: check with an own model": f"check plain.toml {OWN}",
    "batch: check of a swept constant": "check constant.toml",
    "batch: check of a swept event": "check event.toml",
    "batch: submit with a name": "submit plain.toml --name first",
    "batch: submit with --set": "submit plain.toml --name second --set units.pack.parameters.substeps=2",
    "batch: batches": "batches",
    "batch: status by name": "status first",
    "batch: report": "report first",
    "batch: report by expressions": "report first --checks later.toml",
    "batch: results --inputs as MAT": "results first --inputs --format mat -o out",
    "batch: compare": "compare first second",
}


def brokers_cpu_s() -> float:
    total_s = 0.0
    for process in psutil.process_iter(["cmdline"]):
        words = process.info["cmdline"] or []
        if "broker" in words and any(os.getcwd() in word for word in words):
            with contextlib.suppress(psutil.Error):
                total_s += sum(sum(each.cpu_times()[:4]) for each in (process, *process.children(True)))
    return total_s


def convoy(words: str) -> tuple[str, str]:
    try:
        done = subprocess.run(
            ["convoy", *shlex.split(words)], capture_output=True, text=True, timeout=LIMIT_S
        )
    except subprocess.TimeoutExpired:
        return "", "stopped"
    return done.stdout, f"exit {done.returncode}: {(done.stdout + done.stderr).strip()[-150:]!r}"


os.chdir(sys.argv[1])
os.environ["CONVOY_PROFILE"] = "fleet/profile.toml"
masses, shares = list(range(1500, 2500)), [(400 + 5 * n) / 1000 for n in range(100)]
Path("long.toml").write_text(LONG)
Path("later.toml").write_text(LATER)
for name, top, key in (
    ("plain", "", "pack.soc0"),
    ("constant", CONSTANT, "constants.c"),
    ("event", EVENT, "events.kick.add"),
):
    Path(f"{name}.toml").write_text(STUDY.format(top, masses, key, shares))
for title, command in COMMANDS.items():
    if not sys.argv[2:] or any(word in title for word in sys.argv[2:]):
        before = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]), brokers_cpu_s()
        output, ending = convoy(command)
        after = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]), brokers_cpu_s()
        wall_s, client_s, brokers_s = (b - a for a, b in zip(before, after, strict=True))
        print(f"{title}: {wall_s:.1f} s; CPU {client_s:.1f} and {brokers_s:.1f} s; {ending}", flush=True)
        if title.startswith("batch: submit"):
            convoy(f"pause {output.partition('Submitted batch ')[2].partition(':')[0]}")
