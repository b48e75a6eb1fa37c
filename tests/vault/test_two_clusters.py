"""A trial of the backups has the real cluster's run ids, and may have its suppliers' vaults."""

import asyncio
from contextlib import closing

import pytest
from support.supplier import host_config

from convoy.host.owner.config import FORMER_CLUSTERS
from convoy.host.snapshots.open_vault import Storage
from convoy.host.snapshots.store import Snapshots
from convoy.vault.series import Series, series_name


@pytest.mark.parametrize("is_of_0_7", [False, True])
def test_neither_pushes_out_or_deletes_the_others_snapshots(tmp_path, is_of_0_7):  # bug 5282
    real = host_config(tmp_path / "real")
    trial = host_config(tmp_path / "trial", vault=real.vault)

    def state(step):
        (file := tmp_path / f"state-{step}").write_text(str(step))
        return file

    async def story():
        with closing(Snapshots(real)) as ours, closing(Snapshots(trial)) as theirs:
            if is_of_0_7:
                storage = Storage(real)
                old = Series(storage.vault, "snapshots", series_name("run/0"), storage.signer)
                await old.write(5, state(5), storage.share(1))
            else:
                await ours.store("run", 0, 5, state(5))
            for step in 6, 7, 8:
                await theirs.store("run", 0, step, state(step))
            theirs.forget("run", 0)
            await theirs.idle()
            fetched = await ours.fetch("run", 0, 9, tmp_path / "fetched")
            assert fetched and fetched.step == 5
            ours.forget("run", 0)
            await ours.idle()

    asyncio.run(story())
    assert not list(tmp_path.glob("real/vault/*/snapshots/*/*"))


def test_a_host_that_has_moved_deletes_what_it_stored_before(tmp_path):  # bug 5008
    before = host_config(tmp_path / "before")
    moved = host_config(tmp_path / "moved", vault=before.vault)
    (moved.credentials / FORMER_CLUSTERS).mkdir()
    (moved.credentials / FORMER_CLUSTERS / Storage(before).signer.cluster).touch()
    (state := tmp_path / "state").write_text("5")

    async def story():
        with closing(Snapshots(before)) as then, closing(Snapshots(moved)) as now:
            await then.store("run", 0, 5, state)
            assert list(tmp_path.glob("before/vault/*/snapshots/*/*"))
            now.forget("run", 0)
            await now.idle()

    asyncio.run(story())
    assert not list(tmp_path.glob("before/vault/*/snapshots/*/*"))
