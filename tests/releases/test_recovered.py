"""`convoy broker recover` takes what each release stored, and the runs that were under way get its bits."""

import json
import tarfile
from pathlib import Path
from random import Random

import msgspec
import pytest
import tomli_w
from releases.test_stored import use_platform
from support.fleets import Night
from support.supplier import BUCKET, NO_WEED, WEED, seaweedfs

from convoy.broker.archive.settings import Place
from convoy.client.api import Client
from convoy.fleet import recovering
from convoy.fleet.fleet import Fleet

HERE = Path(__file__).parent


def recover(tar, folder):
    with tarfile.open(tar) as packed:
        packed.extractall(folder)
    archives = [str(each) for each in folder.glob("archive")]
    order = recovering.Order(folder / "fleet.toml", folder / "new", True, [folder / "fleet"], archives)
    return recovering.recover(order), json.loads((folder / "facts.json").read_text())


@pytest.mark.parametrize("tar", sorted(HERE.glob("*.tar.xz")), ids=lambda path: path.name)
def test_no_run_is_lost(tar, tmp_path):
    report, facts = recover(tar, tmp_path)
    assert not report.lost and sum(report.runs.values()) == len(facts["runs"])
    for state in "finished", "failed", "cancelled":
        assert report.runs.get(state, 0) == [run["state"] for run in facts["runs"]].count(state)


@pytest.mark.parametrize("seed", range(12))
def test_a_damaged_store_gives_what_it_can_and_never_passes_for_whole(seed, tmp_path):
    whole, _ = recover(HERE / "0.5.0.tar.xz", tmp_path)
    data, random = bytearray((tmp_path / "new/nodes/broker-1/data/logs.sqlite").read_bytes()), Random(seed)
    page = random.randrange(0, len(data), 16384)
    data[page : page + 16384 if seed % 2 else None] = bytes(16384 * (seed % 2))
    (tmp_path / "logs.sqlite").write_bytes(data)
    order = recovering.Order(tmp_path / "fleet.toml", tmp_path / "newer", True, [tmp_path / "logs.sqlite"])
    report = recovering.recover(order)
    assert report.lost or report.cut_short or report.runs == whole.runs


@pytest.mark.parametrize("tar", ["0.6.0.tar.xz", "overridden/0.6.0.tar.xz"])
def test_results_are_the_same_and_unfinished_runs_go_on(tar, tmp_path, monkeypatch):
    _, facts = recover(HERE / tar, tmp_path)
    use_platform(monkeypatch, tmp_path, facts["platform"])
    with Fleet.up(tmp_path / "fleet.toml", tmp_path / "new") as fleet, Client(fleet.profile) as client:
        for before in (run for run in facts["runs"] if run["ended_at"]):
            now = client.run(before["id"])
            assert all(getattr(now, key) == before[key] for key in ("state", "saved_step", "submitted_by"))
        runs = client.wait(
            *[run["id"] for run in facts["runs"] if run["name"] in ("unfinished", "finished", "before")]
        )
        night = Night(tmp_path, [], fleet, client)
        night.assert_matches_reference(runs, [tmp_path / f"{run.name}.toml" for run in runs])


@pytest.mark.skipif(not WEED, reason=NO_WEED)
def test_an_archive_in_a_bucket_is_copied_within_it_and_then_stands_alone(tmp_path):
    whole, _ = recover(HERE / "0.6.0.tar.xz", tmp_path)
    (tmp_path / "s3").mkdir()
    with seaweedfs(tmp_path / "s3") as s3:
        place = Place(at=f"s3://{BUCKET}/results", **msgspec.structs.asdict(s3))
        store, named = place.open(), {"archive": msgspec.to_builtins(place)}
        old = {str(path.relative_to(tmp_path / "archive")): path for path in tmp_path.glob("archive/b*/*")}
        for key, path in old.items():
            store.put(key, path.read_bytes())
        (broker := tmp_path / "broker.toml").write_text(tomli_w.dumps(named))
        (fleet := tmp_path / "bucket.toml").write_text(tomli_w.dumps({"brokers": named}))
        order = recovering.Order(fleet, tmp_path / "first", True, [tmp_path / "fleet"], [str(broker)])
        assert recovering.recover(order).runs == whole.runs
        for key in old:
            store.put(key, b"spoilt")
        report = recovering.recover(order._replace(out=tmp_path / "second", stores=[tmp_path / "first"]))
    assert (report.runs, report.lost) == (whole.runs, {})
