"""Writers and cleaners of one series, interleaved by a seed, with pauses as long as a zombie's."""

import asyncio
import itertools
import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from support.supplier import MemoryVault, run_on_fake_clock

from convoy.vault import chunks, series
from convoy.vault.access import VaultDown
from convoy.vault.series import Series, sweep


@pytest.fixture(autouse=True)
def small_and_without_threads(monkeypatch):
    async def at_once(work):
        return work()

    serial = itertools.count()
    monkeypatch.setattr(series, "in_thread", at_once)
    monkeypatch.setattr(series.secrets, "token_hex", lambda _: f"{next(serial):016x}")
    monkeypatch.setattr(series, "WHOLE_BYTES", 64)
    monkeypatch.setattr(chunks, "MAX_BYTES", 64)


def state(step):
    """Chunks that never change, that change every step, and that go and come back."""
    return b"".join(
        random.Random(f"{i} {n}").randbytes(64) for i, n in enumerate([0, step, step % 3, step // 4])
    )


async def intact_steps(vault, file):
    """The steps of the complete versions, each of which must give back what was written."""
    snapshots = Series(vault, "snapshots", "group")
    versions = await snapshots.versions()
    for version in versions:
        assert await snapshots.read(version, file, asyncio.Semaphore(4), 4), version
        assert file.read_bytes() == state(version.step)
    return [version.step for version in versions]


@pytest.mark.parametrize("seed", range(60))
def test_a_zombie_and_its_successors_never_damage_each_others_snapshots(seed, tmp_path):
    rng = random.Random(seed)
    vault = MemoryVault(lambda: rng.expovariate(1) * (100 if rng.random() < 0.03 else 1))

    async def host(first_step):
        snapshots = Series(vault, "snapshots", "group")
        file = tmp_path / f"state-{first_step}"
        for step in range(first_step, 24, 3):
            file.write_bytes(state(step))
            await snapshots.write(step, file, vault)
            await snapshots.clean()
            frozen = MemoryVault()
            frozen.objects = dict(vault.objects)
            assert max(await intact_steps(frozen, file)) >= step

    async def main():
        await asyncio.gather(host(0), host(1), host(2))
        assert await intact_steps(vault, tmp_path / "out") == [23, 22]

    run_on_fake_clock(main())


@pytest.mark.parametrize("death_s", range(1, 24, 2))
def test_what_a_dying_writer_leaves_is_never_read_and_is_cleaned_up(death_s, tmp_path):
    vault = MemoryVault(lambda: 1)
    snapshots, file = Series(vault, "snapshots", "group"), tmp_path / "state"

    async def write(step):
        file.write_bytes(state(step))
        await snapshots.write(step, file, vault)
        await snapshots.clean()

    async def main():
        await write(1)
        dying = asyncio.create_task(write(2))
        await asyncio.sleep(death_s + 0.5)
        dying.cancel()
        assert await intact_steps(vault, tmp_path / "out") in ([1], [2, 1])
        await write(8)
        await write(9)
        assert await intact_steps(vault, tmp_path / "out") == [9, 8]

    run_on_fake_clock(main())
    assert len(vault.objects) == 2 * 2 + 6  # two manifests and their marks, and six distinct chunks


def test_the_sweep_removes_only_series_that_nobody_writes_to(tmp_path):
    vault, file = MemoryVault(), tmp_path / "state"
    file.write_bytes(state(1))

    async def main():
        for name in ("orphan", "alive"):
            await Series(vault, "snapshots", name).write(1, file, vault)
        await asyncio.sleep(900)
        await Series(vault, "snapshots", "alive").write(2, file, vault)
        await asyncio.sleep(200)
        await sweep(vault, "snapshots", idle_s=1000, every_s=100)
        assert len(await vault.list("snapshots-chunks/alive")) == 4
        assert not any("orphan" in key for key in vault.objects)
        await asyncio.sleep(2000)
        await sweep(vault, "snapshots", idle_s=1000, every_s=5000)
        assert await vault.list("snapshots/alive"), "a sweep was made too recently for another"

    run_on_fake_clock(main())


def test_a_vault_that_takes_no_more_is_swept(tmp_path):
    vault, file = MemoryVault(), tmp_path / "state"
    file.write_bytes(state(1))

    async def refuse(key, data):
        raise VaultDown("Disk quota exceeded")

    async def main():
        await Series(vault, "snapshots", "orphan").write(1, file, vault)
        await asyncio.sleep(1100)
        await Series(vault, "snapshots", "alive").write(1, file, vault)
        vault.put = refuse
        await sweep(vault, "snapshots", idle_s=1000, every_s=100)
        assert {key.split("/")[1] for key in vault.objects} == {"alive"}

    run_on_fake_clock(main())


@settings(derandomize=True, max_examples=100, deadline=None)
@given(data=st.binary(max_size=300), place=st.integers(0, 10_000), cut=st.booleans())
def test_any_damage_to_an_object_is_noticed(data, place, cut):
    sealed = bytearray(chunks.seal(data))
    assert chunks.unseal(bytes(sealed)) == data
    if cut:
        del sealed[place % len(sealed) :]
    else:
        sealed[place % len(sealed)] ^= 1
    assert chunks.unseal(bytes(sealed)) is None
