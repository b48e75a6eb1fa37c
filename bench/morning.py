"""Times the tutorial's evening and morning on a fleet of its own: submit, report, judge again, compare.

    python -m bench morning [--runs N] [--steps N] [--streamed] [--no-rerun]

Each vehicle of the example `demo` gets three checks and four figures. `--streamed` leaves out the
connections that close its loops, so that a full night's rows are saved in minutes. They then lie in larger
records than a real night's, which flatters the reports that read rows: with changed checks, and no notes.
Beside each command's seconds stands the longest that a broker took to answer a small request meanwhile.
Some runs' verdicts are compared with their rows.
"""

import json
import shutil
import subprocess
import time

import numpy as np

from bench.support import THIS_CONVOY, arguments, every, machine, running
from convoy import Client
from convoy.examples.write import make

RULES = """
[checks]
cool = {{ signal = "pack.temperature", max = {hottest} }}
supply = {{ signal = "{supply}", min = {lowest}, from = 0.5, longer_than = 0.2 }}
even = {{ signal = "motor.temperature", minus = "inverter.temperature", min = -80, max = 80 }}

[figures]
hottest = {{ signal = "pack.temperature", take = "max", unit = "degC" }}
energy = {{ signal = "motor.power", take = "integral", unit = "kWh" }}
final_soc = {{ signal = "pack.soc", take = "final" }}
warm_after = {{ signal = "motor.temperature", take = "crossing", above = "35 degC" }}
"""
HOTTEST_K = 305.0
CHECKED_RUNS = 3


def open_loops(scenario):
    place = {name: index for index, name in enumerate(scenario.units)}
    scenario.connections = [
        each
        for each in scenario.connections
        if place[each.source.partition(".")[0]] < place[each.target.partition(".")[0]]
    ]


def check(client, runs):
    for run in runs[:: max(len(runs) // CHECKED_RUNS, 1)]:
        heat = client.result(run["id"], signals="pack.temperature").table().column(1).to_numpy()
        expected = heat.max(), min(np.flatnonzero(heat > HOTTEST_K), default=None)
        if (run["checks"][0]["worst"], run["checks"][0]["first_step"]) != expected:
            raise SystemExit(f"the verdict on {run['name']} differs from its rows")
    print("the verdicts that were checked equal the rows")


def main():
    parser = arguments(__doc__)
    parser.add_argument("--runs", type=int, default=12)
    parser.add_argument("--steps", type=int, default=3000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--streamed", action="store_true")
    parser.add_argument("--no-rerun", action="store_true", help="and so no comparison: half the disk")
    options = parser.parse_args()
    example = make("demo", options.runs, options.steps, options.seed)
    for scenario in example.scenarios if options.streamed else ():
        open_loops(scenario)
    print(machine())
    with running(example) as fleet, Client(fleet.profile) as client:

        def timed(label, *words):
            waits_s = [0.0]

            def ping():
                asked_s = time.monotonic()
                client.hosts()
                waits_s.append(time.monotonic() - asked_s)

            client.hosts()
            began_s = time.monotonic()
            with every(0.02, ping):
                command = [*THIS_CONVOY, *map(str, words), "--profile", str(fleet.profile)]
                done = subprocess.run(command, capture_output=True, text=True, cwd=fleet.folder)
                seconds = time.monotonic() - began_s
            if done.returncode > 1 or not done.stdout:  # 1 is a broken limit
                raise SystemExit(f"{label}: {done.stderr}")
            print(f"{label:34} {seconds:7.2f} s {max(waits_s) * 1e3:5.0f} ms")
            return done.stdout

        for file in fleet.scenarios:
            with file.open("a") as text:
                text.write(RULES.format(hottest=HOTTEST_K, supply="pack.voltage", lowest=300))
        changed = RULES.format(hottest=HOTTEST_K + 1, supply="inverter.temperature", lowest=295)
        (fleet.folder / "changed.toml").write_text(changed)

        timed("check", "check", "scenarios")
        batch = json.loads(timed("submit", "submit", "scenarios", "--json"))["batch"]
        ended = client.wait(batch)  # unlike --wait, this asks for no verdicts
        print(f"  the runs took {max(run.ended_at for run in ended) - ended[0].submitted_at:.1f} s")
        print(f"  {timed('report, as the last run ends', 'report', batch).splitlines()[-1]}")
        runs = json.loads(timed("report --json", "report", batch, "--json"))["runs"]
        if unfinished := [run for run in runs if run["state"] != "finished"]:
            raise SystemExit(f"{unfinished[0]['name']}: {unfinished[0]['reason']}")
        for kind in ("xml", "csv", "parquet", "html"):
            timed(f"report -o night.{kind}", "report", batch, "-o", f"night.{kind}")
        timed("report --checks changed.toml", "report", batch, "--checks", "changed.toml")
        timed("rerun --failed, with none", "rerun", batch, "--failed")
        if not options.no_rerun:
            timed("rerun --wait", "rerun", batch, "--wait")
            timed("compare, the same bits", "compare", "--abs-tol", "5 mV", "--time-tol", 0.02)
        pair = [run["id"] for run in runs if run["parameters"].keys() == runs[0]["parameters"].keys()][:2]
        timed(
            "compare, two runs that differ", "compare", pair[0], pair[-1], "--rel-tol", 1e-3, "--time-tol", 1
        )
        for notes in fleet.directory.glob("**/notes"):
            shutil.rmtree(notes)
        timed("report, with no notes", "report", batch)
        check(client, runs)
        cells = len(client.result(runs[0]["id"]).columns)
        stored = sum(file.stat().st_size for file in fleet.directory.glob("**/logs.sqlite"))
        print(f"the first run has {cells} signals, and the brokers hold {stored / 1e9:.2f} GB")
