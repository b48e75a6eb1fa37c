"""What folders and buckets do at their edges, for vaults and archives alike."""

import base64
import hashlib
import os

import pytest
from support.bucket import serving

from convoy.broker.archive.settings import Place
from convoy.objects.store import DirectoryStore


@pytest.fixture
def server():
    with serving() as server:
        keys = {"access_key_id": "made-up", "secret_access_key": "for-tests"}
        server.store = Place(at="s3://bucket", endpoint=server.endpoint, **keys).open()
        yield server


@pytest.mark.parametrize("error", [(404, "NoSuchBucket"), (403, "InvalidObjectState")])
def test_only_a_missing_object_counts_as_missing_and_other_errors_keep_their_code(server, error):
    server.errors += [(404, "NoSuchKey"), error]
    assert server.store.get("a/b") is None
    with pytest.raises(OSError, match=error[1]):
        server.store.get("a/b")


def test_an_upload_has_a_checksum_and_outlasts_being_told_to_slow_down(server):
    server.errors += [(503, "SlowDown")] * 4
    server.store.put("a/b", b"rows")
    assert not server.errors
    assert base64.b64decode(server.headers[-1]["x-amz-checksum-sha256"]) == hashlib.sha256(b"rows").digest()


def test_an_object_that_stands_for_a_folder_is_not_listed_in_it(server):
    server.objects = {"a/": b"", "a/b": b""}
    assert [entry.key for entry in server.store.list("a")] == ["a/b"]


@pytest.mark.xfail(strict=True, reason="bug 4062: obstore takes any XML for a listing")
def test_a_listing_that_answers_200_with_an_error_fails(server):
    server.spoils = lambda query: True
    with pytest.raises(OSError):
        list(server.store.list("a"))


def test_a_deletion_is_synced_and_goes_past_a_file_that_cannot_be_removed(tmp_path, monkeypatch):
    store, synced = DirectoryStore(tmp_path, durable=True), []
    store.put("a/file", b"")
    (tmp_path / "a/stuck").mkdir()
    monkeypatch.setattr(os, "fsync", lambda folder: synced.append(os.listdir(folder)))
    with pytest.raises(IsADirectoryError):
        store.delete(["a/stuck", "a/file"])
    assert synced == [["stuck"]]
