"""A supplier's day on a real fleet."""

import json
import shutil
import subprocess
import sys
import tomllib
import zipfile
from contextlib import contextmanager
from pathlib import Path

import tomli_w
from support.fleets import Night, convoy
from support.gate import Gate
from support.waiting import can_restore, find, restored_steps, until

from convoy.client.api import Client
from convoy.examples.layout import Scenario, Unit
from convoy.examples.write import make, save
from convoy.fleet.fleet import Fleet


@contextmanager
def running(folder, example, held_at=None, feeds=(), **eastwork):
    scenarios = save(example, folder)
    if gate := held_at and Gate(folder, held_at):
        gate.join(scenarios, *feeds)
    document = tomllib.loads((folder / "fleet.toml").read_text())
    document["suppliers"]["eastwork"] |= {"scouts": False, **eastwork}
    (folder / "fleet.toml").write_text(tomli_w.dumps(document))
    with Fleet.up(folder / "fleet.toml", folder / "fleet") as fleet, Client(fleet.profile) as client:
        yield Night(folder, scenarios, fleet, client, gate)


def test_a_run_outlives_its_fmu_and_every_disk_that_held_it(tmp_path):
    def in_vault(kind):
        files = find(tmp_path / "vault", f"eastwork/{kind}/*/*")
        return [file for file in files if file.suffix in (".whole", ".delta")]

    def is_restorable(run):
        return can_restore(tmp_path / "vault", tmp_path / "fleet/nodes/broker-1", run.id, 2, run.saved_step)

    # A step costs 1 ms. A cheap model would take no snapshot, as its replay is quicker than a download.
    example = make("exact", 1, 8000, 1)
    example.scenarios = [Scenario("A costly unit", {"pack": Unit("eastwork", "cells_finest")}, [])]
    settings = {"vault": "vault", "exact_state": True, "recovery_target_s": 1e-4}
    with running(tmp_path, example, 500, ["pack.current"], **settings) as night:
        batch = night.client.submit(night.scenarios).batch
        while not is_restorable(night.until(batch, night.gate.reached)):
            night.gate.hold_at(night.gate.step + 500)
            assert night.gate.step < example.steps
        until(lambda: in_vault("models"))
        night.fleet.kill("eastwork")
        stored_steps = {int(file.name.partition("-")[0]) for file in in_vault("snapshots")}
        fmu = tmp_path / "models" / "eastwork" / "cells_finest.fmu"
        original = fmu.read_bytes()
        with zipfile.ZipFile(fmu, "a") as archive:
            archive.writestr("documentation/changes.txt", "another build")
        for node in night.fleet.status("eastwork"):
            shutil.rmtree(node.data)
        night.fleet.start("eastwork")
        night.gate.release()

        (run,) = night.client.wait(batch)
        assert restored_steps(night.fleet.folder, run.id, "pack") & stored_steps
        last = run.recoveries[-1]  # either copy may be restored and lead, or one from step 0 may take over
        assert last.stood_in or last.from_step >= min(stored_steps)
        until(lambda: not in_vault("snapshots"))
        fmu.write_bytes(original)
        night.assert_matches_reference([run])


def test_a_host_that_cannot_write_its_audit_log_runs_nothing_until_it_can(tmp_path):
    with running(tmp_path, make("exact", 1, 200, 1), hosts=1) as night:
        (host,) = night.fleet.status("eastwork-1")
        (obstacle := Path(host.config).with_name("credentials") / "audit").write_text(
            "a file is in the folder's way"
        )
        batch = night.client.submit(night.scenarios).batch
        until(lambda: "audit log" in convoy("host", "status", "--config", host.config).stdout)
        until(lambda: [each.name for each in night.client.hosts() if each.draining] == ["eastwork-1"])
        assert night.client.status(batch)[0].saved_step == -1
        obstacle.unlink()
        (run,) = night.client.wait(batch)
        night.assert_matches_reference([run])
        found = json.loads(convoy("host", "audit", run.id, "--json", "--config", host.config).stdout)
        assert found["entries"][0]["event"] == "started"


def test_a_host_joins_with_one_command_and_takes_over_from_one_that_is_drained(tmp_path):
    example = make("exact", 1, 200, 1)
    example.scenarios[0].connections[0].target = "gate.u"  # it was east.u
    with running(tmp_path, example, 100, ["east.u"], hosts=1) as night:
        batch = night.client.submit(night.scenarios).batch
        run = night.until(batch, lambda run: (run.saved_step or 0) > 0)
        invitation = convoy("invite", "host", "eastwork", profile=night.fleet.operator_profile).stdout
        config = tmp_path / "new" / "host.toml"
        command = [sys.executable, "-m", "convoy", "host", "--config", config, "--name", "eastwork-new"]
        command += ["--models", tmp_path / "models/eastwork", "--customers", "korvath", "--no-scouts"]
        command += ["--broker-network", "127.0.0.0/8"]
        with subprocess.Popen([*command, "--invitation", invitation]) as new:
            try:
                until(lambda: new.poll() is not None or (config.parent / "data" / "ready").exists())
                (old,) = night.fleet.status("eastwork-1")
                convoy("host", "drain", "--timeout", 120, "--config", old.config)
                assert night.client.status(batch)[0].units["east"].host == "eastwork-new"
                night.fleet.kill("eastwork-1")
                night.gate.release()
                convoy("host", "check", "--config", config)
                night.assert_matches_reference(night.client.wait(batch))
                entries = json.loads(convoy("host", "audit", run.id, "--json", "--config", config).stdout)
                assert (entries["entries"][0]["customer"], entries["entries"][0]["event"]) == (
                    "korvath",
                    "started",
                )
            finally:
                new.terminate()
