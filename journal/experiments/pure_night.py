"""Runs in this place, at the commit that added it. It gives the figures of journal/pure.md.

PYTHONPATH=tests:. python journal/experiments/pure_night.py EXAMPLE RUNS once|twice

An example's vehicles, without the connections that close loops, at full length. A supplier has 2 hosts.
"""

import sys
import tempfile
import tomllib
from collections import Counter
from dataclasses import replace
from pathlib import Path

import psutil
import tomli_w

from convoy import Client
from convoy.examples.write import make, save
from convoy.fleet.fleet import Fleet


def cpu_s(fleet):
    """With the processes that have ended."""
    seconds = Counter()
    for node in fleet.status():
        for place, process in enumerate([top := psutil.Process(node.pids[0]), *top.children(recursive=True)]):
            role = node.role if node.role != "host" else "workers" if place else "agents"
            seconds[role] += sum(process.cpu_times()[:4])
    del seconds["relay"]
    return seconds


name, runs, how = sys.argv[1:]
example = make(name, int(runs), None, 1)
example.brokers = 3
example.suppliers = {key: replace(each, hosts=2, cores=4) for key, each in example.suppliers.items()}
for scenario in example.scenarios:
    order = [*scenario.tables, *scenario.units]
    scenario.connections = [
        each
        for each in scenario.connections
        if order.index(each.source.partition(".")[0]) < order.index(each.target.partition(".")[0])
    ]
with tempfile.TemporaryDirectory() as scratch:
    files, description = save(example, Path(scratch)), Path(scratch, "fleet.toml")
    document = tomllib.loads(description.read_text())
    for supplier in document["suppliers"].values():
        supplier["defaults"] = {"compute_once": how == "once"}
    description.write_text(tomli_w.dumps(document))
    with Fleet.up(description, Path(scratch, "fleet")) as fleet, Client(fleet.profile) as client:
        before = cpu_s(fleet)
        ended = client.wait(client.submit(files).batch)
        used = cpu_s(fleet) - before
        assert {run.state for run in ended} == {"finished"}, [run.error for run in ended]
        plain_s = sum(unit.step_cost_s * run.steps for run in ended for unit in run.units.values())
        digests = sorted(client.result(run).manifest().digest[-6:] for run in ended)
print(how, {role: round(each, 1) for role, each in used.items()}, f"steps {plain_s:.1f} s,", end=" ")
print(f"{used.total() / plain_s:.2f} times; results {digests}")
