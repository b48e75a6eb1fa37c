"""A vault that keeps answering is not down, however many requests one call takes."""

import asyncio
import threading

import pytest
from support.bucket import serving
from support.supplier import host_config

from convoy.host.owner.config import S3
from convoy.host.snapshots.open_vault import open_store
from convoy.objects.store import Entry
from convoy.vault import access
from convoy.vault.access import VaultDown


def test_short_pages_and_thousands_of_keys_are_listed_and_deleted(tmp_path):
    with serving(page_keys=333) as bucket:
        bucket.objects = {f"voltcell/chunks/{number:04}": b"" for number in range(2500)}
        s3 = S3(bucket.endpoint, access_key_id="own", secret_access_key="secret")
        config = host_config(tmp_path, vault="s3://bucket", vault_proxy="", s3=s3)
        vault = access.Vault(lambda: open_store(config), 60)
        keys = [entry.key for entry in asyncio.run(vault.list("chunks"))]
        assert [f"voltcell/{key}" for key in keys] == sorted(bucket.objects)
        asyncio.run(vault.delete(keys))
        assert not bucket.objects


class Slow:
    """A store and a clock. Each answer takes `answer_s` of it, and the vault looks meanwhile."""

    def __init__(self, answer_s):
        self.now_s, self._answer_s, self._looked = 1.0, answer_s, threading.Event()

    def monotonic(self):
        self._looked.set()
        return self.now_s

    def delete(self, keys):
        self.now_s += self._answer_s
        for _ in range(3):
            self._looked.clear()
            self._looked.wait(0.2)

    def list(self, folder):
        for number in range(40):
            self.delete(())
            yield Entry(str(number), 0, 0.0)


@pytest.mark.parametrize(("call", "argument"), [("list", "chunks"), ("delete", ["key"] * 10_000)])
def test_only_silence_counts_against_the_patience(monkeypatch, call, argument):
    def attempt(answer_s):
        monkeypatch.setattr(access, "time", store := Slow(answer_s))
        asyncio.run(getattr(access.Vault(lambda: store, 0.002), call)(argument))
        return store.now_s - 1.0

    assert attempt(0.0015) > 20 * 0.002
    with pytest.raises(VaultDown):
        attempt(0.003)
