"""Packs an archive of Convoy 0.6.0, with its broker's data, for test_archives.py. It needs that release:

    PYTHONPATH=tests python tests/releases/record_archive.py tests/releases/archives/VERSION.tar.xz

Its batches are named by their fate. facts.json has what a client got for each run that is left.
"""

import json
import os
import shutil
import sys
import tempfile
from pathlib import Path

from releases.record import make_credentials_last, pack, write_model
from support.fleets import Night
from support.waiting import until

from convoy.client.api import Client
from convoy.fleet.fleet import Fleet
from convoy.wire.messages import admin

FLEET = """\
brokers = { count = 1, archive = "archive" }
suppliers.ash = { hosts = 1, round_trip_ms = 1, models = "models/ash" }
"""
SCENARIO = """\
step = 0.01
stop = 1
tables.cycle = {{ file = "cycle.csv", extend = true }}
units.only = {{ model = "ash/lag", parameters = {{ y0 = {y0} }} }}
checks.low = {{ signal = "only.y", max = 3 }}
connections = [{{ from = "cycle.load", to = "only.u" }}]
"""
FATES = {"expired": 2, "whole": 2, "rewritten": 3, "deleted": 1}  # with their runs


def make_batches(night, operator):
    folder, client, batches = night.folder, night.client, {}

    def indexes(fate):
        return set((folder / "archive" / batches[fate]).glob("index-*"))

    for fate, count in FATES.items():
        paths = [folder / f"{fate}-{number}.toml" for number in range(1, count + 1)]
        for number, path in enumerate(paths):
            path.write_text(SCENARIO.format(y0=len(batches) + 2.5 * number))
        batches[fate] = client.wait(client.submit(paths))[0].batch
        until(lambda: all(each.is_archived for each in client.batches()), 90)
        if fate == "expired":
            operator.request(admin.SetRetention(100 * 365, 1e-6))
            until(lambda: not any(folder.glob("archive/*/rows-*")), 90)
            operator.request(admin.SetRetention(None))
    first = indexes("rewritten")
    client.delete(f"{batches['rewritten']}-2")
    client.delete(batches["deleted"])
    until(lambda: not (first & indexes("rewritten") or indexes("deleted")), 90)
    return batches


def record(folder):
    write_model(folder / "models/ash/lag.fmu")
    (folder / "fleet.toml").write_text(FLEET)
    (folder / "cycle.csv").write_text("time [s],load\n0,0\n1,4\n")
    with Fleet.up(folder / "fleet.toml", folder / "fleet") as fleet, Client(fleet.profile) as client:
        night = Night(folder, [], fleet, client)
        with Client(fleet.operator_profile) as operator:
            batches = make_batches(night, operator)
        left = [batch for fate, batch in batches.items() if fate != "deleted"]
        runs = night.json("status", *left)["runs"]
        for run in (each for each in runs if each["batch"] != batches["expired"]):
            client.export(run["id"], folder / f"{run['name']}.csv")
        verdicts = {run.name: run.verdict for batch in left for run in client.report(batch).runs}
    for unneeded in "fleet/vaults", "fleet/nodes/ash-1/data", "fleet/nodes/broker-1/data/notes":
        shutil.rmtree(folder / unneeded)
    (folder / "archive/owner/reserve").write_bytes(b"")  # 2 MiB of noise
    (folder / "fleet/switchboard").unlink()
    (folder / "facts.json").write_text(json.dumps({"batches": batches, "runs": runs, "verdicts": verdicts}))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, tempfile.TemporaryDirectory() as site:
        os.environ.clear()
        os.environ["PATH"] = os.defpath
        make_credentials_last(Path(site))
        record(Path(scratch))
        pack(Path(scratch), Path(sys.argv[1]))
