"""Packs a cluster of Convoy 0.7.0 that has had a hard life, for test_recovered_cluster.py. With that release:

    PYTHONPATH=tests python tests/releases/record_recovered.py tests/releases/recovered/VERSION.tar.xz

It was recovered from an archive and a store, and has given up two of its five brokers since. Under way are
successors of their runs, a run with one seat and so with drafts, and a run with Convoy's solver.
"""

import json
import os
import shutil
import sys
import tempfile
from pathlib import Path
from unittest.mock import ANY

from releases import record
from support import exchange, fmus
from support.fleets import Night, convoy
from support.waiting import until

from convoy.client.api import Client
from convoy.fleet import recovering
from convoy.fleet.fleet import Fleet
from convoy.fmi.package.platform import platform_id

FLEET = """\
brokers = { count = 5, replicas = 3, archive = "archive" }
suppliers.ash = { hosts = 1, round_trip_ms = 1, models = "models/ash", policy.seated.seats = 1 }
suppliers.birch = { hosts = 1, round_trip_ms = 1, models = "models/birch" }
"""
SCENARIO = """\
step = 0.01
stop = {stop_s}
units.first = {{ model = "ash/{model}" }}
units.second = {{ model = "birch/lag", parameters = {{ y0 = {y0}, gain = -0.25 }} }}
connections = [{{ from = "first.y", to = "second.u" }}, {{ from = "second.y", to = "first.u" }}]
"""
GOING = [f"going-{number}" for number in range(1, 7)]
RUNS = dict.fromkeys(GOING, ("lag", 20)) | {
    "before": ("lag", 0.5),
    "solved": ("states", 0.5),
    "drafted": ("seated", 20),
    "solving": ("states", 20),
}
LOST = "broker-4", "broker-5"


def write_inputs(folder: Path) -> None:
    for model in "ash/lag", "birch/lag":
        record.write_model(folder / f"models/{model}.fmu")
    record.write_model(folder / "models/ash/seated.fmu", ballast_bytes=1)
    values = {"y": "x[0]", "y2": "0", "fmi": 2, "indicators": 0} | exchange.LAG
    parts = enumerate(exchange._SOURCE.split("@"))
    code = "".join(str(values.get(part, "")) if i % 2 else part for i, part in parts)
    listed = '<SourceFiles><File name="m.c"/></SourceFiles></ModelExchange>'
    text = exchange._description(2, 1, 0, False).replace("</ModelExchange>", listed)
    fmus.pack(folder / "models/ash/states.fmu", {"modelDescription.xml": text, "sources/m.c": code})
    (folder / "fleet.toml").write_text(FLEET)
    for y0, (name, (model, stop_s)) in enumerate(RUNS.items(), 1):
        (folder / f"{name}.toml").write_text(SCENARIO.format(stop_s=stop_s, model=model, y0=y0))


def first_life(folder: Path) -> None:
    with Fleet.up(folder / "fleet.toml", folder / "first") as fleet, Client(fleet.profile) as client:
        client.wait(client.submit(folder / "before.toml"))
        until(lambda: client.batches()[0].is_archived)
    sources = [folder / "first/nodes/broker-1"], [str(folder / "archive")]
    assert not recovering.recover(
        recovering.Order(folder / "fleet.toml", folder / "fleet", True, *sources)
    ).lost
    shutil.rmtree(folder / "first")


def second_life(night: Night) -> list[dict[str, object]]:
    folder, fleet, client = night.folder, night.fleet, night.client

    def runs():
        return client.status(*(each.id for each in client.batches()))

    def all_have_computed(step):
        return all(run.ended_at or (run.computed_step or 0) > step for run in runs())

    client.wait(client.submit(folder / "solved.toml"))
    fleet.link("birch", 200)  # so that no run ends meanwhile
    client.submit(folder / f"{name}.toml" for name in GOING)
    until(lambda: all_have_computed(30))
    fleet.kill(*LOST)
    give_up = "broker", "give-up", *LOST, "--accept-loss"
    until(lambda: not convoy(*give_up, profile=fleet.operator_profile, expect=ANY).returncode)
    until(lambda: len(client.batches()) > 3)
    client.submit(folder / f"{name}.toml" for name in ("drafted", "solving"))
    until(lambda: all_have_computed(150))
    fleet.pause("birch")
    until(lambda: all(run.ended_at or run.state == "stalled" for run in runs()))
    return night.json("status", *(each.id for each in client.batches()))["runs"]


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, tempfile.TemporaryDirectory() as site:
        os.environ.clear()
        os.environ["PATH"] = os.defpath
        record.make_credentials_last(Path(site))
        write_inputs(root := Path(scratch))
        first_life(root)
        with Fleet.up(root / "fleet.toml", root / "fleet") as fleet, Client(fleet.profile) as client:
            runs = second_life(Night(root, [], fleet, client))
            for run in runs:
                client.export(run["id"], root / f"{run['id']}.csv", partial=True)
        for name in RUNS:
            convoy("reference", root / f"{name}.toml", "--models", root / "models", "-o", root / "right.csv")
            (root / "right.csv").unlink()
            (root / "right.csv.manifest.json").rename(root / f"{name}.csv.manifest.json")
        (root / "facts.json").write_text(json.dumps({"runs": runs, "platform": platform_id()}, indent=1))
        record.pack(root, Path(sys.argv[1]))
