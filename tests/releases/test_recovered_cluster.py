"""A cluster that 0.7.0 recovered, with successors, drafts and the solver, opens whole and carries on.

record_recovered.py made it with that release's own code. If a test fails, fix the code.
"""

import json
import shutil
import tarfile
from pathlib import Path

import pytest
from releases.test_stored import manifest, use_platform, with_keys
from support.fleets import Night
from support.waiting import has_ended

from convoy.client.api import Client
from convoy.fleet import description, provision
from convoy.fleet.fleet import Fleet

pytestmark = pytest.mark.xdist_group("recovered")


@pytest.fixture(scope="module")
def stored(tmp_path_factory):
    folder = tmp_path_factory.mktemp("recovered")
    with tarfile.open(Path(__file__).with_name("recovered") / "0.7.0.tar.xz") as tar:
        tar.extractall(folder)
    return folder


@pytest.fixture(scope="module")
def facts(stored):
    return json.loads((stored / "facts.json").read_text())


@pytest.fixture(scope="module")
def night(stored, facts):
    """At new addresses, once all its runs have ended."""
    folder, path = stored / "upgraded", stored / "fleet.toml"
    for kept in [*stored.glob("fleet/nodes/*/data"), stored / "fleet/vaults", *with_keys(stored)]:
        shutil.copytree(kept, folder / kept.relative_to(stored / "fleet"))
    provision.plan(description.read(path), path, None).save(folder)
    with pytest.MonkeyPatch.context() as patch:
        use_platform(patch, stored, facts["platform"])
        with Fleet.up(path, folder) as fleet, Client(fleet.profile) as client:
            night = Night(stored, [], fleet, client)
            for run in facts["runs"]:
                night.until(run["id"], has_ended, 240)
            yield night


def rows_of(file):
    head, *rows = file.read_text().splitlines()
    return [head, *([float(cell).hex() for cell in row.split(",")] for row in rows)]


def test_every_saved_row_is_still_there(night, facts, tmp_path):
    for run in facts["runs"]:
        night.client.export(run["id"], tmp_path / "now.csv", partial=True)
        before = rows_of(night.folder / f"{run['id']}.csv")
        assert rows_of(tmp_path / "now.csv")[: len(before)] == before
        assert len(before) == run["saved_step"] + 2


def test_ended_runs_are_as_they_were(night, facts):
    ended = [run for run in facts["runs"] if run["ended_at"]]
    assert [run["name"] for run in ended] == ["before", "solved", "going-6"]
    for before in ended:
        now = night.client.run(before["id"])
        assert all(getattr(now, key) == before[key] for key in ("state", "saved_step", "error", "ended_at"))


def test_successors_and_runs_with_drafts_finish_with_that_releases_bits(night, facts):
    runs = [run for run in facts["runs"] if not run["ended_at"] and run["name"] != "solving"]
    assert [run["name"] for run in runs[-2:]] == ["going-6", "drafted"]
    for run in runs:
        assert (
            night.client.result(run["id"]).manifest().digest == manifest(night.folder, run["name"])["digest"]
        )


def test_a_run_of_that_releases_solver_fails_with_the_reason(night):
    run = night.client.run("solving")
    assert run.state == "failed" and "solver" in run.error
