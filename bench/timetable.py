"""Shows where a batch's time went, from the records of `deployed --trace` and of each machine's `meter`.

python -m bench timetable TRACE METER...

Shares of time are from the first run's start until 90% of the runs had ended, or else until the trace ends.
A party's cores are those to which its nodes are pinned. A node has finished once it has used 99% of its CPU.
"""

import json
from collections import Counter, defaultdict
from collections.abc import Callable
from pathlib import Path

import numpy as np

from bench.support import arguments

_KINDS = {
    "computing": ("user", "nice"),
    "kernel": ("system",),
    "interrupts": ("irq", "softirq"),
    "disk": ("iowait",),
    "stolen": ("steal",),
    "idle": ("idle",),
}


def lines(path: Path) -> list[dict]:
    return [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")]


def spread(times_s: list[float], count: int) -> str:
    """When half, 90% and all of `count` had got there."""
    ordered = sorted(times_s)
    places = (max(round(share * count), 1) for share in (0.5, 0.9, 1))
    return " | ".join(f"{ordered[place - 1]:.0f}" if place <= len(ordered) else "" for place in places)


def phases(looks: list[dict], runs: list[dict], began_at: float) -> None:
    def first_s(has: Callable[[int, int, int], bool]) -> list[float]:
        seen = {}
        for look in looks:
            for at, steps in enumerate(look["steps"]):
                if has(*steps, runs[at]["steps"]):
                    seen.setdefault(at, look["at"] - began_at)
        return list(seen.values())

    rows = {
        "Runs have their places": [run["started_at"] - began_at for run in runs if run["started_at"]],
        "Have saved row 0": first_s(lambda saved, computed, last: saved >= 0),
        "Have saved half": first_s(lambda saved, computed, last: saved >= last / 2),
        "Have computed every step": first_s(lambda saved, computed, last: computed >= last),
        "Have ended": [run["ended_at"] - began_at for run in runs if run["state"] == "finished"],
    }
    print("| Seconds from submitting | Half | 90% | The last |\n| --- | --- | --- | --- |")
    for name, times_s in rows.items():
        print(f"| {name} | {spread(times_s, len(runs))} |")


def finished_s(machines: list[list[dict]], began_at: float, ended_at: float) -> None:
    used = defaultdict(list)
    for reading in (each for readings in machines for each in readings if began_at < each["at"] < ended_at):
        for node in reading["nodes"]:
            used[node["role"], node["name"]].append((reading["at"], node["own_s"] + node["below_s"]))
    for role in ("host", "broker"):
        times_s = [
            next(at for at, cpu_s in each if each[-1][1] - cpu_s <= 0.01 * abs(each[-1][1] - each[0][1]))
            - began_at
            for (own, _), each in used.items()
            if own == role
        ]
        print(f"| {role.title()}s have finished | {spread(times_s, len(times_s))} |")


def parties(machines: list[list[dict]], looks: list[dict], start_at: float, end_at: float) -> None:
    inside = [look for look in looks if start_at <= look["at"] <= end_at]
    first, last = (sum(max(saved, 0) for saved, _ in look["steps"]) for look in (inside[0], inside[-1]))
    pace = (last - first) / (inside[-1]["at"] - inside[0]["at"])
    suppliers = {host["name"]: host["supplier"] for look in looks for host in look["hosts"]}
    totals, busiest, whole = defaultdict(Counter), defaultdict(float), Counter()
    for readings in machines:
        then, *_, now = (each for each in readings if start_at <= each["at"] <= end_at)
        span_s, earlier = now["at"] - then["at"], {node["name"]: node for node in then["nodes"]}
        counted = set()
        for node in (each for each in now["nodes"] if each["name"] in earlier):
            party = suppliers.get(node["name"], "brokers")
            rates = {
                key: (node[key] - earlier[node["name"]][key]) / span_s for key in node if key[-2:] == "_s"
            }
            totals[party].update(rates | {"nodes": 1})
            busiest[party] = max(busiest[party], rates["loop_s"])
            for core in set(node["cores"]) - counted:
                totals[party]["cores"] += 1
                for kind, keys in _KINDS.items():
                    spent_s = sum(now["cores"][core][key] - then["cores"][core][key] for key in keys)
                    totals[party][kind] += spent_s / span_s
            counted |= set(node["cores"])
        whole.update({name: (s - then["others"].get(name, s)) / span_s for name, s in now["others"].items()})
    waits_s = defaultdict(list)
    for host in (host for look in inside for host in look["hosts"]):
        waits_s[host["supplier"]].append((host["round_trip_s"], host["late_s"], host["lag_s"]))
    totals["all"] = sum(totals.values(), Counter())
    print(f"\n{pace:,.0f} steps a second from {inside[0]['at'] - looks[0]['at']:.0f} s on\n")
    heads = ["Party", "Cores; nodes", *map(str.title, _KINDS), "Main; workers, us a step"]
    heads += ["Event loops: mean; busiest; queued", "Round trip; late; lag, ms"]
    print("|", " | ".join(heads), "|\n|" + " --- |" * len(heads))
    for party, total in sorted(totals.items(), key=lambda item: -item[1]["cores"]):
        cells = [party, f"{total['cores']}; {total['nodes']}"]
        cells += [f"{total[kind] / max(total['cores'], 1):.0%}" for kind in _KINDS]
        cells += ["; ".join(f"{1e6 * total[key] / max(pace, 1):.0f}" for key in ("own_s", "below_s"))]
        loops = total["loop_s"] / total["nodes"], busiest[party], total["queued_s"] / total["nodes"]
        cells += ["; ".join(f"{share:.0%}" for share in loops)]
        cells += ["; ".join(f"{1e3 * s:.1f}" for s in np.mean(waits_s[party], 0)) if party in waits_s else ""]
        print("|", " | ".join(cells), "|")
    print(
        "\nOther programs' cores:", ", ".join(f"{name} {cores:.1f}" for name, cores in whole.most_common(4))
    )


def tail(runs: list[dict], looks: list[dict]) -> None:
    reached = dict(zip((run["id"] for run in runs), looks[-1]["steps"], strict=True))
    print("\nThe last runs:")
    for run in sorted(runs, key=lambda run: (reached[run["id"]][0], -(run["ended_at"] or 0)))[:8]:
        costliest = max(run["units"].values(), key=lambda unit: unit["step_cost_s"] or 0)
        words = [f"step {reached[run['id']][0]}", f"{len(run['moves'])} moves", run["master"] or "no master"]
        words += [f"{costliest['model']} takes {1e6 * (costliest['step_cost_s'] or 0):.0f} us"]
        words += [f"{loop['steps_per_round']:.1f} steps a round" for loop in run["loops"]]
        print(f"- {run['name']}:", ", ".join(words))


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("trace", type=Path)
    parser.add_argument("meters", type=Path, nargs="+")
    parser.add_argument("--window-s", type=float, nargs=2, help="for the shares of time, from submitting")
    options = parser.parse_args()
    head, *looks, end = lines(options.trace)
    began_at, runs, machines = head["at"], end["runs"], [lines(path) for path in options.meters]
    phases(looks, runs, began_at)
    finished_s(machines, began_at, looks[-1]["at"])
    ends_at = sorted(run["ended_at"] or looks[-1]["at"] for run in runs)
    window = min(run["started_at"] for run in runs if run["started_at"]), ends_at[int(0.9 * len(runs))]
    parties(machines, looks, *(began_at + s for s in options.window_s) if options.window_s else window)
    tail(runs, looks)
