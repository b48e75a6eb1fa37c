"""Packs a cluster that was overridden twice, for test_overridden.py. Only 0.6.0 can run it:

    PYTHONPATH=tests:tests/releases python tests/releases/record_overridden.py ARCHIVE.tar.xz

All five brokers went back to their backups, and the loss was accepted. Later two of the directory's three
members were written off. The supplier ash has reopened its models since, and birch has not.
"""

import json
import os
import shutil
import sys
import tempfile
from pathlib import Path
from unittest.mock import ANY

import record
from support.brokers import until
from support.fleets import Night, convoy

from convoy.client.api import Client
from convoy.fleet.fleet import Fleet
from convoy.fmi.package.platform import platform_id
from convoy.wire.messages import admin

FLEET = """\
[brokers]
count = 5

[suppliers.ash]
hosts = 1
round_trip_ms = 2
models = "models/ash"

[suppliers.birch]
hosts = 1
round_trip_ms = 2
models = "models/birch"
"""
SCENARIO = 'step = 0.01\nstop = {stop_s}\nunits.first = {{ model = "{supplier}/lag", parameters.y0 = 1.5 }}\n'
BROKERS = [f"broker-{number}" for number in range(1, 6)]


def write_inputs(folder: Path) -> None:
    (folder / "fleet.toml").write_text(FLEET)
    for supplier in "ash", "birch":
        record.write_model(folder / f"models/{supplier}/lag.fmu", spins=100_000)
    for name in "before", "undone", "between", "after", "birch", "unfinished":
        supplier, stop_s = "birch" if name == "birch" else "ash", 100 if name == "unfinished" else 1
        (folder / f"{name}.toml").write_text(SCENARIO.format(stop_s=stop_s, supplier=supplier))


def secrets(night: Night, company: str) -> dict[str, str]:
    """One of each kind that an override makes void."""
    with Client(night.fleet.operator_profile) as operator:
        invitation = record.invite(night.fleet, operator, company, None)
    metrics_token = convoy("broker", "metrics-token", profile=night.fleet.operator_profile).stdout.strip()
    token = night.convoy("token", "new", company, "--scope", "read").stdout.strip()
    return {"invitation": invitation, "metrics_token": metrics_token, "token": token}


def override(night: Night, *lost: str) -> None:
    with Client(night.fleet.operator_profile) as operator:
        assert until(lambda: operator.request(admin.Override(list(lost), False)), 60)
    convoy("broker", "override", *lost, "--accept-loss", profile=night.fleet.operator_profile)
    status = "host", "status", "--config", night.fleet.folder / "nodes/ash-1/host.toml"
    assert until(lambda: "lost data" in convoy(*status, expect=ANY).stdout, 60)
    convoy("host", "reopen", "--all", *status[2:])


def make_history(night: Night) -> dict[str, object]:
    fleet, client, folder = night.fleet, night.client, night.folder

    def finish(name: str) -> str:
        (run,) = client.wait(client.submit(folder / f"{name}.toml"))
        assert run.state == "finished"
        return run.id

    finish("before")
    convoy("broker", "retention", "36500", profile=fleet.operator_profile)
    void = secrets(night, "old")
    fleet.kill(*BROKERS)
    for name in BROKERS:
        shutil.copytree(fleet.folder / f"nodes/{name}/data", folder / "backups" / name)
    fleet.start(*BROKERS)
    fleet.wait_ready(*BROKERS)
    undone = finish("undone")
    fleet.kill(*BROKERS)
    for name in BROKERS:
        shutil.rmtree(fleet.folder / f"nodes/{name}/data")
        shutil.move(folder / "backups" / name, fleet.folder / f"nodes/{name}/data")
    fleet.start(*BROKERS)
    listing = "broker", "list", "--profile", fleet.operator_profile
    assert until(lambda: convoy(*listing, expect=ANY).stdout.count("data lost") == 5, 60)
    override(night)
    fleet.wait_ready(*BROKERS)
    finish("between")
    fleet.kill(*BROKERS[:2])
    override(night, *BROKERS[:2])
    assert until(lambda: "broker-1" not in convoy(*listing, expect=ANY).stdout.split("removed")[0], 60)
    finish("after")
    valid = secrets(night, "new")
    night.until(client.submit(folder / "unfinished.toml"), lambda run: run.saved_step > 100)
    fleet.pause("ash")
    runs = night.json("status", *(each.id for each in client.batches()))["runs"]
    return {"void": void, "valid": valid, "undone": undone, "runs": runs}


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, tempfile.TemporaryDirectory() as site:
        os.environ.clear()
        os.environ["PATH"] = os.defpath
        record.make_credentials_last(Path(site))
        write_inputs(root := Path(scratch))
        with Fleet.up(root / "fleet.toml", root / "fleet") as fleet, Client(fleet.profile) as client:
            facts = make_history(Night(root, [], fleet, client))
        (root / "facts.json").write_text(json.dumps(facts | {"platform": platform_id()}, indent=1))
        record.FOLDERS_LEFT_OUT = "/unpacked-|/work/|/transit/|/vaults/"
        record.pack(root, Path(sys.argv[1]))
