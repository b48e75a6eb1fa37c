"""Random faults under coupled runs of OpenModelica's exports, which the chaos checker cannot compute.

python journal/experiments/within_faults.py DIR SEED

Each result is read from the archive, inputs too, and compared with `convoy reference`.
"""

import sys
import time
import tomllib
from collections import Counter
from contextlib import suppress
from pathlib import Path
from random import Random

import tomli_w

from convoy.client.api import Client, load_scenarios
from convoy.client.results.selection import Selection
from convoy.errors import ConvoyError
from convoy.examples.write import make, save
from convoy.fleet.fleet import Fleet
from convoy.reference.results import reference_results
from convoy.wire.messages.status import ENDED

COUPLING = ["coupling.within=1e-5", "coupling.within_change=0.1", "coupling.span_steps=1024"]
UNDO = {"kill": "start", "pause": "resume", "cut": "heal"}

folder, seed = Path(sys.argv[1]), int(sys.argv[2])
scenarios, dice = load_scenarios(save(make("exported", 3, 12000, seed), folder), set=COUPLING), Random(seed)
layout = tomllib.loads((folder / "fleet.toml").read_text())
layout["brokers"] = {"count": 3, "archive": "archive"}
for supplier in layout["suppliers"].values():
    supplier["hosts"] = 2
(folder / "fleet.toml").write_text(tomli_w.dumps(layout))
with Fleet.up(folder / "fleet.toml", folder / "fleet") as fleet, Client(fleet.profile, 120) as client:
    batch, faults = client.submit(scenarios).batch, Counter()
    while going := [run for run in client.status(batch) if run.state not in ENDED]:
        time.sleep(dice.uniform(0, 3))
        run, how = dice.choice(going), dice.choice(list(UNDO))
        hosts = [unit.host for unit in run.units.values() if unit.host]
        if run.state != "running" or not hosts or faults.total() >= 24:
            continue
        if dice.random() < 0.1:
            with suppress(ConvoyError):
                client.pause(batch)
                time.sleep(2)
                client.resume(batch)
            faults["pause the batch"] += 1
            continue
        node = dice.choice([run.master, dice.choice(hosts)])
        getattr(fleet, how)(node)
        time.sleep(dice.uniform(0, 7))
        getattr(fleet, UNDO[how])(node)
        faults[f"{how} a {'master' if node == run.master else 'host'}"] += 1
    while not client.batches()[0].is_archived:
        time.sleep(1)
    runs = client.status(batch)
    print(dict(faults), [(run.state, run.error, len(run.recoveries), run.notes) for run in runs])
    got = [client.result(run, inputs=True).manifest().digest for run in runs]
with reference_results(scenarios, folder / "models", Selection(inputs=True)) as references:
    print(
        "the same bits:", [each.manifest().digest == own for each, own in zip(references, got, strict=True)]
    )
