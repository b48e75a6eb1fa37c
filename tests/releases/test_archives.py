"""An archive that a release wrote opens whole: through upgraded brokers, and with no broker at all.

record_archive.py made each with that release's own code. If a test fails, fix the code.
"""

import json
import shutil
import tarfile
from pathlib import Path

import pytest
from releases.test_stored import kept, with_keys, without_points
from support.fleets import Night
from support.waiting import until

from convoy.broker.archive import contents
from convoy.broker.archive.settings import Place
from convoy.broker.archive.shelf import Shelf
from convoy.broker.recover import sources
from convoy.client.api import Client
from convoy.errors import Refused
from convoy.fleet import description, provision
from convoy.fleet.fleet import Fleet
from convoy.wire.formats import blocks

RECORDED = sorted(Path(__file__).parent.glob("archives/*.tar.xz"))


@pytest.fixture(params=RECORDED, ids=lambda path: path.name)
def stored(request, tmp_path):
    with tarfile.open(request.param) as tar:
        tar.extractall(tmp_path)
    return tmp_path


@pytest.fixture
def facts(stored):
    return json.loads((stored / "facts.json").read_text())


def old_files(stored):
    return {path: path.read_bytes() for path in stored.glob("archive/b*/*")}


def assert_whole(night, facts, batches):
    for before in (run for run in facts["runs"] if run["batch"] in batches):
        name, [now] = before["name"], night.json("status", before["id"])["runs"]
        assert kept(now, before) | {"master": None} == before | {"master": None}
        if before["batch"] == facts["batches"]["expired"]:
            with pytest.raises(Refused, match="has removed the rows"):
                night.client.export(before["id"], night.folder / "now.csv")
            assert night.client.report(before["id"]).runs[0].checks[0].worst is not None
        else:
            night.client.export(before["id"], night.folder / "now.csv")
            assert without_points(night.folder / "now.csv") == without_points(night.folder / f"{name}.csv")
            assert night.client.report(before["id"]).runs[0].verdict == facts["verdicts"][name]


def test_upgraded_brokers_serve_every_result_and_prune_only_what_they_were_given(stored, facts):
    folder, path, batches = stored / "upgraded", stored / "fleet.toml", facts["batches"]
    for each in [*stored.glob("fleet/nodes/b*/data"), *with_keys(stored)]:
        shutil.copytree(each, folder / each.relative_to(stored / "fleet"))
    provision.plan(description.read(path), path, None).save(folder)
    before = old_files(stored)
    with Fleet.up(path, folder) as fleet, Client(fleet.profile) as client:
        night = Night(stored, [], fleet, client)

        def archive(command, **options):
            return night.convoy("archive", command, "--profile", fleet.operator_profile, **options)

        assert_whole(night, facts, batches.values())
        gone = {batches["deleted"], f"{batches['rewritten']}-2"}
        for each in gone:
            with pytest.raises(Refused, match="was deleted"):
                client.status(each)
        tombstones = gone | {f"{batches['expired']}.rows"}
        until(lambda: {path.name for path in stored.glob("archive/*/deleted/*")} == tombstones)

        client.delete(batches["whole"])
        assert "convoy archive adopt" in archive("prune").stderr and old_files(stored) == before
        assert "3 older batches" in archive("adopt").stdout and "3 older batches" in archive("adopt").stdout
        archive("prune")
        assert old_files(stored) == {p: data for p, data in before.items() if batches["whole"] not in p.parts}
        assert_whole(night, facts, [batches["expired"], batches["rewritten"]])
    (other := Shelf(Place(at=str(stored / "archive")).open(), "other")).init()
    with pytest.raises(OSError, match="were given to cluster"):
        other.inherit()


def test_it_is_read_and_copied_with_no_directory(stored, facts):
    store, batches = Place(at=str(stored / "archive")).open(), facts["batches"]
    cluster = writer_of(stored)
    old, new = Shelf(store, cluster), Shelf(store, "new")
    new.init()
    assert not contents.read([new]).batches
    read = contents.read([old])
    assert read.tombstones == {f"{batches['rewritten']}-2"}
    for found in read.batches.values():
        assert contents.copy(found, [old], [new]) == []
    for batch in read.batches:
        shutil.rmtree(stored / "archive" / batch)
    copied = contents.read([new]).batches
    assert [*copied] == [batches[fate] for fate in ("expired", "whole", "rewritten")]
    statuses = [status for found in copied.values() for status in found.statuses.values()]
    assert [(s.id, s.name, s.state) for s in statuses] == [
        (r["id"], r["name"], "finished") for r in facts["runs"]
    ]
    for found in copied.values():
        assert (found.batch.customer, found.batch.submitted_by, found.lost) == ("korvath", "engineer", set())
        rows = sum(len(blocks.steps(block)) for _, block in contents.members([new], found.index, "rows"))
        figures = len([*contents.members([new], found.index, "figures")])
        assert (rows, figures) == ((0, 2) if found.batch.id == batches["expired"] else (2 * 101, 0))


def writer_of(stored):
    return json.loads(next(stored.glob("archive/*/index-*")).read_bytes())["cluster"]


def test_a_trial_cannot_adopt_the_real_clusters_batches(stored):  # bug 4240
    store = Place(at=str(stored / "archive")).open()
    (trial := Shelf(store, "trial")).init()
    with pytest.raises(OSError, match=f"is of cluster {writer_of(stored)}"):
        trial.inherit()
    (real := Shelf(store, writer_of(stored))).init()
    assert real.inherit() == 3


@pytest.mark.parametrize("adopts", [False, True])
def test_old_batches_are_not_recovered_without_the_folder_that_has_their_deletions(stored, facts, adopts):
    archives = {"archive": Place(at=str(stored / "archive")).open()}  # bug 4242
    assert len(sources.gather([], archives).archived) == 3
    (real := Shelf(archives["archive"], writer_of(stored))).init()
    real.add_marks([facts["batches"]["whole"]])
    if adopts:
        real.inherit()
    with pytest.raises(Refused, match=f"--cluster {real.cluster}"):
        sources.gather([], archives, [sources.EARLY])
    assert len(sources.gather([], archives, [real.cluster]).archived) == 2
