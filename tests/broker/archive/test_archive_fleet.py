"""A real fleet whose archives are a folder and a bucket on a real S3 server."""

import hashlib
import json
import shutil
import struct
import zipfile

import numpy as np
import pytest
import tomli_w
import zstandard
from msgspec import msgpack, to_builtins
from support.fleets import Night
from support.supplier import BUCKET, NO_WEED, WEED, seaweedfs
from support.waiting import until
from support.web import Visitor

from convoy.broker.archive import settings
from convoy.broker.archive.settings import Place
from convoy.client.api import Client
from convoy.examples.write import make, save
from convoy.fleet.fleet import Fleet
from convoy.scenario.model import toml_file
from convoy.wire.messages import requests as rq


def read_as_documented(folder, number):
    """A run's first column, with nothing of Convoy."""
    [index] = (json.loads(path.read_bytes()) for path in folder.glob("index-*"))

    def members(part):
        for piece in index["pieces"][part]:
            assert hashlib.sha256((folder / piece["file"]).read_bytes()).hexdigest() in piece["file"]
            with zipfile.ZipFile(folder / piece["file"]) as file:
                yield from (file.read(name) for name in file.namelist() if name.startswith(f"{number}/"))

    [job] = map(msgpack.decode, members("job"))
    column, values = job["plan"]["columns"][0], []
    for block in members("rows"):
        form, _, rows, cells = struct.unpack_from("<BQII", block)
        assert form == 1
        planes = np.frombuffer(zstandard.decompress(block[17:], 8 * cells * rows), np.uint8)
        codes = planes.reshape(8, cells, rows)[:, column["cell"]].T.copy().view("<u8").ravel()
        changes = (codes >> 1) ^ -(codes & 1)
        values += [changes[:1], changes[0] + changes[1:].cumsum().cumsum()]
    return f"{column['unit']}.{column['variable']['name']}", np.concatenate(values).tobytes()


@pytest.mark.skipif(not WEED, reason=NO_WEED)
def test_results_reports_comparisons_and_reruns_come_from_either_archive_and_deleting_reaches_both(tmp_path):
    example = make("exact", 2, 2000)
    example.tables["wave"] = lambda steps: (
        "time,u\n" + "".join(f"{k / 100},{k % 7}\n" for k in range(steps + 1))
    )
    for scenario in example.scenarios:
        scenario.tables, scenario.connections[0].source = ["wave"], "wave.u"
        scenario.sections = {"checks": {"small": {"signal": "west.x", "max": 100}}}
    scenarios, folder = save(example, tmp_path), tmp_path / "archive"
    (tmp_path / "s3").mkdir()
    with seaweedfs(tmp_path / "s3") as s3:
        place = to_builtins(s3) | {"at": f"s3://{BUCKET}/nights"}
        description, bucket = toml_file.parse(tmp_path / "fleet.toml"), Place(**place).open()
        description["brokers"] = {"archive": ["archive", place]}
        for supplier in description["suppliers"].values():
            supplier["hosts"] = 1
        (tmp_path / "fleet.toml").write_text(tomli_w.dumps(description))
        with Fleet.up(tmp_path / "fleet.toml", tmp_path / "fleet") as fleet, Client(fleet.profile) as client:
            night, operator = Night(tmp_path, scenarios, fleet, client), tmp_path / "fleet/operator.toml"
            runs = client.wait(batch := client.submit(scenarios).batch)
            report = client.report(batch)
            assert client.request(rq.GetJob(runs[0].id)).job.shared and report.runs[0].checks
            until(lambda: not any(each.logs for each in client.request(rq.GetBrokers()).brokers), 90)
            until(lambda: client.batches()[0].is_archived, 90)
            [own] = bucket.folders()
            name, cells = read_as_documented(folder / own / batch, 2)
            shutil.rmtree(folder / own / batch)

            def prune():
                config = tmp_path / "fleet/nodes/broker-1/broker.toml"
                said = night.json("archive", "prune", "--config", config, "--profile", operator)
                return [(each["deleted"], each["expired"]) for each in said["archives"].values()]

            assert prune() == [([], [])] * 2
            assert client.result(runs[1]).table()[name].to_numpy().tobytes() == cells
            night.assert_matches_reference(client.status(batch))
            assert Visitor(fleet.profile).sign_in().get("series", id=runs[0].id, signals=json.dumps([name]))
            again = client.wait(client.rerun(batch).batch)
            assert [(run.state, run.notes) for run in again] == [(run.state, run.notes) for run in runs]
            night.convoy("compare", batch, again[0].batch, "--exit-code")

            night.convoy("keep", again[0].batch)
            night.convoy("broker", "retention", 1, "--rows", 1e-6, "--profile", operator)
            until(lambda: not client.batches()[0].has_rows, 90)
            assert prune() == [([], [batch])] * 2
            assert not any(entry.name.startswith("rows") for entry in bucket.list(f"{own}/{batch}"))
            assert client.report(batch).runs == report.runs
            assert "figures only" in night.convoy("batches").stdout
            assert (
                "retention" in night.convoy("results", runs[0].id, "-o", tmp_path / "a.csv", expect=2).stderr
            )
            night.assert_matches_reference(again)
            client.delete(batch)
            assert prune() == [([batch], [])] * 2
            assert not (folder / own / batch).exists() and not list(bucket.list(f"{own}/{batch}"))


@pytest.mark.parametrize(
    ("archive", "words"),
    [
        ("/mnt/a", "archive_is_redundant = true"),
        (["/mnt/a", Place(at="/mnt//a/")], "twice"),
        (["/mnt/a", "ftp://b"], "must be a folder or"),
        (["/mnt/a", Place(at="s3://b", access_key_id="own")], "give both"),
    ],
)
def test_settings_that_would_not_keep_two_copies_are_refused(archive, words):
    with pytest.raises(ValueError, match=words):
        settings.check(archive, is_redundant=False)


def test_a_folder_that_is_not_there_is_neither_made_nor_taken_for_empty(tmp_path):
    store = Place(at=str(tmp_path / "unmounted")).open()
    for call in lambda: store.put("a/b", b""), lambda: store.get("a/b"), lambda: list(store.list("a")):
        with pytest.raises(OSError, match="no such folder"):
            call()


def test_a_mount_that_goes_just_before_a_write_gets_no_file(tmp_path):
    with pytest.raises(FileNotFoundError):
        Place(at=str(tmp_path)).open().put("cluster-a/batch/file", b"")
    assert not any(tmp_path.iterdir())
