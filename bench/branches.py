"""Times a what-if that starts from an earlier run, and counts the CPU that a batch saves by sharing.

    python -m bench branches one [--example NAME] [--steps N] [--turns N] [--kill]
    python -m bench branches families [--example NAME] [--steps N] [--families N] [--turns N]

Every what-if adds to one input after five sixths of its steps, or in `families` after four fifths.
`one` runs a parent with `save_at`, and then what-ifs from its kept states, and by replay. Those start a step
before the kept one, so no state fits. Each is timed from its submission. With `--kill`, its master and the
host of that input die a second after it. Its rows must equal those of the same what-if from step 0.
`families` submits 8 what-ifs of each vehicle, by turns as one batch and as 8 batches that can share nothing.
With `--apart N`, only N of those 8 run, and their CPU is scaled up.
The CPU is that of all the fleet's processes. Both must give the same rows, and one run the reference's.
"""

import time
from contextlib import suppress

import psutil
from msgspec.structs import replace

from bench.support import arguments, machine, running
from convoy import Client
from convoy.client.api import load_scenarios
from convoy.examples.write import make
from convoy.scenario.model.definition import Event, StartFrom

WHAT_IFS = 8


def what_if(scenario, step, size):
    target = next(
        wire.target for wire in scenario.connections if "current" in wire.target or ".u" in wire.target
    )
    return replace(scenario, events=(Event(target, round(step * scenario.step_s, 6), add=size),))


def cpu_s(fleet):
    total_s = 0.0
    for pid in {pid for node in fleet.nodes() for pid in node["pids"]}:
        with suppress(psutil.Error):
            total_s += sum(psutil.Process(pid).cpu_times()[:4])
    return total_s


def digests(client, runs):
    if failed := [run for run in runs if run.state != "finished"]:
        raise SystemExit(f"{failed[0].name} is {failed[0].state}: {failed[0].error}")
    return [client.result(run).manifest().digest for run in runs]


def follow(fleet, client, scenario, step, kills):
    """Gives its last status, and the seconds until it had taken and had saved a step after that one."""
    began_s, run = time.monotonic(), client.submit(scenario).runs[0].id
    taken_s, victims = None, []
    while ((status := client.status(run)[0]).saved_step or 0) <= step and not status.ended_at:
        if not taken_s and (status.computed_step or 0) > step:
            taken_s = time.monotonic() - began_s
        if kills and not victims and status.master and time.monotonic() - began_s > 1:
            host = status.units[scenario.events[0].input.partition(".")[0]].host
            fleet.convoy(
                "fleet", "kill", *(victims := [status.master, *[host] * bool(host)]), "--dir", fleet.directory
            )
        time.sleep(0.1)
    saved_s = time.monotonic() - began_s
    if victims:
        fleet.convoy("fleet", "start", *victims, "--dir", fleet.directory)
    return client.wait(run)[0], taken_s or saved_s, saved_s


def one(fleet, client, steps, options):
    (scenario,), step = load_scenarios(fleet.scenarios), steps * 5 // 6
    plain = replace(what_if(scenario, step, 1.0), save_at=(round(step * scenario.step_s, 6),))
    (parent,) = client.wait(client.submit(replace(plain, events=())))
    costs_s = sorted({unit.step_cost_s for unit in parent.units.values()})
    print(f"the parent took {parent.took_s():.1f} s. {' '.join(parent.notes)}")
    print(
        f"to that step, the slowest group takes {costs_s[-1] * step:.2f} s, all {sum(costs_s) * step:.2f} s"
    )
    found = set()
    for _ in range(options.turns):
        for way, shared in ("from kept states", step), ("by replay", step - 1):
            branch = replace(
                plain, save_at=(), start_from=StartFrom(parent.id, round(shared * plain.step_s, 6))
            )
            status, taken_s, saved_s = follow(fleet, client, branch, step, options.kill)
            print(
                f"{way}: a new step is taken after {taken_s:.1f} s, and saved after {saved_s:.1f} s",
                status.notes[1:],
            )
            found.update(digests(client, [status]))
    if found != set(digests(client, client.wait(client.submit(replace(plain, save_at=()))))):
        raise SystemExit("a what-if differs from the same scenario from step 0")
    print("every what-if equals the same scenario from step 0")


def families(fleet, client, steps, options):
    vehicles = load_scenarios(fleet.scenarios)
    cases = [[what_if(each, steps * 4 // 5, 1.0 + n) for each in vehicles] for n in range(WHAT_IFS)]
    found = []
    for _ in range(options.turns):
        used_s = {}
        for way, batches in (
            ("together", [[each for case in cases for each in case]]),
            ("apart", cases[-options.apart :]),
        ):
            before_s, began_s = cpu_s(fleet), time.monotonic()
            ids = [client.submit(batch, cold=True).batch for batch in batches]
            runs = [run for batch in ids for run in client.wait(batch)]
            took_s, used_s[way] = time.monotonic() - began_s, cpu_s(fleet) - before_s
            used_s[way] *= WHAT_IFS * len(vehicles) / len(runs)
            shared, replayed = (
                sum(bool(r.start_from) for r in runs),
                sum("replayed" in str(r.notes) for r in runs),
            )
            print(
                f"{way}: {took_s:.1f} s, {used_s[way]:.1f} s of CPU; {shared} branches, {replayed} replayed"
            )
            found.append(digests(client, runs))
        print(f"together, they take {used_s['together'] / used_s['apart']:.2f} of the CPU")
    if any(each != found[0][-len(each) :] for each in found):
        raise SystemExit("a run that shares steps differs from one that does not")
    event, file = cases[-1][-1].events[0], fleet.scenarios[-1]
    file.write_text(
        f'{file.read_text()}\n[[events]]\ninput = "{event.input}"\nat = {event.at}\nadd = {event.add}\n'
    )
    fleet.check([{"id": runs[-1].id, "name": file.stem, "state": runs[-1].state}])
    print("all runs are alike both ways, and the last equals the reference")


def main():
    parser = arguments(__doc__)
    parser.add_argument("what", choices=["one", "families"])
    parser.add_argument("--example", default="hard")
    parser.add_argument("--steps", type=int, default=180_000)
    parser.add_argument("--families", type=int, default=50)
    parser.add_argument("--apart", type=int, choices=range(1, WHAT_IFS + 1), default=WHAT_IFS)
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--kill", action="store_true")
    options = parser.parse_args()
    example = make(
        options.example, 1 if options.what == "one" else options.families, options.steps, options.seed
    )
    print(machine())
    with running(example) as fleet, Client(fleet.profile) as client:
        (one if options.what == "one" else families)(fleet, client, options.steps, options)
