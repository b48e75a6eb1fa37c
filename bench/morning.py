"""Times the tutorial's evening and morning on a fleet of its own: submit, report, judge again, compare.

    python -m bench morning [--runs N] [--steps N] [--streamed] [--dir DIR]

The example `demo` runs for two nights. The first has no checks. The second has three checks and four figures
a run, and every pack starts a little emptier. One of its runs in 50 is cancelled, for `rerun --failed`.
`--streamed` leaves out the connections that close the loops, so that a full night is saved in minutes.
Its rows then lie in larger records than a real night's, which flatters the commands that read rows.
Beside each command's seconds stands the longest that a broker took to answer a small request meanwhile.
Some runs' verdicts and distances are compared with their rows.
"""

import json
import shutil
import subprocess
import time
from contextlib import nullcontext
from functools import partial
from pathlib import Path

import numpy as np

from bench.support import THIS_CONVOY, Fleet, arguments, every, machine, scratch_folder
from convoy import Client
from convoy.examples.write import make, save

CHECKS = """
[checks]
cool = {{ signal = "pack.temperature", max = {hottest} }}
supply = {{ signal = "{supply}", min = {lowest}, from = 0.5, longer_than = 0.2 }}
"""
MINUS = 'even = { signal = "motor.temperature", minus = "inverter.temperature", min = -80, max = 80 }\n'
FIGURES = """
[figures]
hottest = { signal = "pack.temperature", take = "max", unit = "degC" }
energy = { signal = "motor.power", take = "integral", unit = "kWh" }
final_soc = { signal = "pack.soc", take = "final" }
warm_after = { signal = "motor.temperature", take = "crossing", above = "35 degC" }
"""
HOTTEST_K = 305.0
EMPTIER = 1e-5
TOLERANCES = ("--abs-tol", "5 mV", "--rel-tol", "0.1%", "--time-tol", 0.02)
CANCELLED_EVERY = 50
CHECKED_RUNS = 3


def open_loops(scenario):
    place = {name: index for index, name in enumerate(scenario.units)}
    scenario.connections = [
        each
        for each in scenario.connections
        if place[each.source.partition(".")[0]] < place[each.target.partition(".")[0]]
    ]


def write(example, folder):
    """The first night is in `scenarios`, and the second in `second`."""
    files = save(example, folder)
    checks = CHECKS.format(hottest=HOTTEST_K, supply="pack.voltage", lowest=300)
    (folder / "second").mkdir(exist_ok=True)
    for file, scenario in zip(files, example.scenarios, strict=True):
        scenario.units["pack"].parameters["soc0"] -= EMPTIER
        (folder / "second" / file.name).write_text(scenario.text(example.steps) + checks + MINUS + FIGURES)
    changed = CHECKS.format(hottest=HOTTEST_K + 1, supply="inverter.temperature", lowest=295)
    (folder / "changed.toml").write_text(changed + MINUS + FIGURES)
    (folder / "late.toml").write_text(checks + FIGURES)
    (folder / "minus.toml").write_text(checks + MINUS + FIGURES)
    return files


def time_command(fleet, client, label, *words):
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
    print(f"{label:42} {seconds:7.2f} s {max(waits_s) * 1e3:5.0f} ms", flush=True)
    return done.stdout


def wait(client, batch):
    ended = client.wait(batch)  # unlike --wait, this asks for no verdicts
    if failed := [run for run in ended if run.state == "failed"]:
        raise SystemExit(f"{failed[0].name}: {failed[0].error}")
    print(f"  the runs took {max(run.ended_at for run in ended) - ended[0].submitted_at:.1f} s", flush=True)


def nights(client, timed):
    first = json.loads(timed("submit, without checks", "submit", "scenarios", "--json"))["batch"]
    wait(client, first)
    timed("check", "check", "second")
    second = json.loads(timed("submit", "submit", "second", "--json"))
    for run in second["runs"][1::CANCELLED_EVERY]:
        client.cancel(run["id"])
    wait(client, second["batch"])
    print(f"  {timed('report, as the last run ends', 'report').splitlines()[-1]}")


def delete_notes(fleet):
    for notes in fleet.directory.glob("nodes/*/data/notes"):
        shutil.rmtree(notes)


def wait_for_notes(fleet):
    """Until the brokers have gone a while without noting another run, as they have by the morning."""
    count = -1
    while count < (count := len(list(fleet.directory.glob("nodes/*/data/notes/*/*")))):
        time.sleep(3)


def morning(fleet, client, timed):
    first, second = (batch.id for batch in client.batches()[:2])
    runs = json.loads(timed("report --json", "report", second, "--json"))["runs"]
    for kind in ("xml", "csv", "parquet", "html"):
        timed(f"report -o night.{kind}", "report", second, "-o", f"night.{kind}")
    timed("report --checks, a new limit and signal", "report", second, "--checks", "changed.toml")
    late = timed("report --checks, submitted without", "report", first, "--checks", "late.toml", "--json")
    timed("the same, with a minus", "report", first, "--checks", "minus.toml")
    wait(client, same := client.rerun(first).batch)
    timed("compare, the same bits", "compare", first, same, *TOLERANCES)
    client.delete(same)
    pairs = json.loads(timed("compare, all differ", "compare", first, second, *TOLERANCES, "--json"))["runs"]
    delete_notes(fleet)
    timed("report, with no notes", "report", second)
    again = json.loads(timed("rerun --failed", "rerun", second, "--failed", "--json"))
    if [run["name"] for run in again["runs"]] != [run["name"] for run in runs if run["state"] != "finished"]:
        raise SystemExit("rerun --failed chose the wrong runs")
    if again["batch"]:
        wait(client, again["batch"])
    for run in sample(runs) + sample(json.loads(late)["runs"]):
        check_verdict(client, run)
    for pair in sample(pairs):
        check_distances(client, pair)
    print("the verdicts and distances that were checked equal the rows")


def sample(runs):
    return runs[:: max(len(runs) // CHECKED_RUNS, 2)]


def check_verdict(client, run):
    heat = client.result(run["id"], signals="pack.temperature").table().column(1).to_numpy()
    expected = heat.max(), min(np.flatnonzero(heat > HOTTEST_K), default=None)
    if (run["checks"][0]["worst"], run["checks"][0]["first_step"]) != expected:
        raise SystemExit(f"the verdict on {run['name']} differs from its rows")


def check_distances(client, pair):
    old, new = (client.result(pair[side]).table() for side in ("before", "after"))
    apart = {name: abs(old[name].to_numpy() * 1.0 - new[name].to_numpy()) for name in old.column_names}
    expected = {name: (np.count_nonzero(each), each.max()) for name, each in apart.items() if each.any()}
    if not expected or expected != {d["signal"]: (d["rows"], d["largest"]) for d in pair["differences"]}:
        raise SystemExit(f"the distances of {pair['name']} differ from its rows")


def main():
    parser = arguments(__doc__)
    parser.add_argument("--runs", type=int, default=12)
    parser.add_argument("--steps", type=int, default=3000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--streamed", action="store_true")
    parser.add_argument("--dir", type=Path, help="keep the nights here; if they are, time only the morning")
    options = parser.parse_args()
    example = make("demo", options.runs, options.steps, options.seed)
    for scenario in example.scenarios if options.streamed else ():
        open_loops(scenario)
    print(machine())
    with nullcontext(options.dir.absolute()) if options.dir else scratch_folder() as folder:
        fleet = Fleet(folder, write(example, folder))
        delete_notes(fleet)  # an earlier morning's would hold its answers
        with fleet.up(), Client(fleet.profile) as client:
            timed = partial(time_command, fleet, client)
            if not client.batches():
                nights(client, timed)
            wait_for_notes(fleet)
            morning(fleet, client, timed)
        stored = sum(file.stat().st_size for file in fleet.directory.glob("nodes/*/data/logs.sqlite"))
        print(f"the brokers hold {stored / 1e9:.2f} GB")
