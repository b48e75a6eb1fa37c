"""Small snapshots stay fresh while a large one takes minutes to upload. Bug 5560."""

import asyncio
import random

from support.supplier import host_config

from convoy.host.snapshots import store
from convoy.vault.share import Share


def test_they_go_first_within_the_large_ones_share(tmp_path, monkeypatch):
    monkeypatch.setattr(store, "LARGE_BYTES", 100_000)
    large, small = tmp_path / "large", tmp_path / "small"
    large.write_bytes(random.Random(0).randbytes(1 << 20))
    small.write_bytes(b"state")

    async def main():
        snapshots, is_sending, shares = store.Snapshots(host_config(tmp_path)), asyncio.Event(), set()
        put = Share.put

        async def note_share(share, key, data):
            shares.add(share)
            if "-chunks/" in key:
                is_sending.set()
                await asyncio.Future()
            await put(share, key, data)

        monkeypatch.setattr(Share, "put", note_share)
        uploading = asyncio.create_task(snapshots.store("run", 0, 1, large))
        await is_sending.wait()
        assert await snapshots.store("run", 1, 1, small)
        uploading.cancel()
        snapshots.close()
        return shares

    assert len(asyncio.run(main())) == 1
