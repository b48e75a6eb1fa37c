"""A large snapshot that changes in a few places is sent as those words, in chains of bounded length."""

import asyncio
import random

import pytest
from support.supplier import host_config
from vault.test_snapshots import MB, await_discards, fetch, noise, objects

from convoy.host.snapshots import store
from convoy.host.snapshots.open_vault import open_store
from convoy.vault import deltas, share


def stirred(data, rng, places=200):
    data = bytearray(data)
    for _ in range(places):
        data[rng.randrange(len(data))] ^= 1
    return bytes(data)


@pytest.mark.parametrize("seed", range(40))
def test_a_delta_gives_the_new_file_however_that_has_changed(tmp_path, seed):
    rng, old, new = random.Random(seed), tmp_path / "old", tmp_path / "new"
    data = rng.randbytes(rng.randrange(8, 300_000)) + bytes(rng.choice([0, 200_000]))
    old.write_bytes(data)
    for _ in range(rng.randrange(4)):
        at, size = rng.randrange(8, len(data) + 1), rng.choice([3, 4096, 40_960])
        more = rng.choice([b"", bytes(size), rng.randbytes(size), data[:size]])
        data = stirred(data[:at] + more + data[at + rng.choice([0, size]) :], rng)
    new.write_bytes(data)
    assert deltas.apply(old, deltas.make(old, new, MB)) and old.read_bytes() == data


def test_pages_that_have_moved_are_not_sent_and_a_file_that_is_all_new_has_no_delta(tmp_path):
    old, new, data = tmp_path / "old", tmp_path / "new", noise(4 * MB)
    old.write_bytes(data)
    new.write_bytes(stirred(data[:8192] + bytes(3 * 4096) + data[8192:], random.Random(0)))
    assert len(deltas.make(old, new, MB)) < 20_000
    new.write_bytes(noise(4 * MB, 1))
    assert deltas.make(old, new, 100_000) is None


@pytest.fixture
def config(tmp_path, monkeypatch):
    monkeypatch.setattr(share, "PERIOD_S", 0.05)
    monkeypatch.setattr(store, "_MOST_DELTAS", 6)
    monkeypatch.setattr(store, "_SLIGHT_BYTES", 0)
    return host_config(tmp_path, link_mbit_s=10_000)


def store_all(config, steps, states, between=lambda step: None, resumes=False):
    """On one host. It adds to `states`, and gives what it was told of each."""
    rng, results = random.Random(0), []

    async def main():
        snapshots = store.Snapshots(config)
        if resumes:
            await snapshots.fetch("b1-7", 0, steps[0], config.models / "restored")
        for step in steps:
            states[step] = stirred(states.get(step - 1) or noise(MB), rng)
            (file := config.models / f"state-{step}").write_bytes(states[step])
            results.append(await snapshots.store("b1-7", 0, step, file))
            await snapshots.idle()
            between(step)
        snapshots.close()

    asyncio.run(main())
    await_discards(config.models)
    assert not list(config.models.glob("snapshot-*"))
    return results


def test_a_chain_is_bounded_and_another_host_carries_it_on(config):
    states, counts = {}, []
    results = store_all(
        config, range(1, 17), states, lambda _: counts.append(sum("delta" in key for key in objects(config)))
    )
    results += store_all(config, range(17, 24), states, resumes=True)
    assert [each.is_delta for each in results] == [False] + [True] * 22 and max(counts) <= 7
    assert all(size_bytes < 3000 for key, size_bytes in objects(config).items() if "delta" in key)
    assert sum(objects(config).values()) < 2.1 * MB and results[-1].fetch_bytes < 1.1 * MB
    assert (fetch(config), fetch(config, 22)) == ((23, states[23]), (22, states[22]))


@pytest.mark.parametrize("size_bytes", [MB // 4, MB])
def test_slight_changes_are_all_sent_from_one_base_until_they_add_up(config, monkeypatch, size_bytes):
    monkeypatch.setattr(store, "_SLIGHT_BYTES", 8000)
    states, counts = {0: noise(size_bytes)}, []
    results = store_all(
        config, range(1, 17), states, lambda _: counts.append(sum("delta" in key for key in objects(config)))
    )
    results += store_all(config, range(17, 20), states, resumes=True)
    assert [each.is_delta for each in results] == [False] + [True] * 18
    assert counts[:5] == [0, 1, 2, 2, 2] and 2 < counts[-1] < 6
    assert (fetch(config), fetch(config, 18)) == ((19, states[19]), (18, states[18]))


@pytest.mark.parametrize("damage", ["delete", "garble", "swap"])
def test_a_damaged_delta_costs_only_the_steps_after_it(config, damage):
    states, vault = {}, open_store(config)
    store_all(config, range(1, 6), states)
    key, later = sorted(key for key in objects(config) if "delta" in key)[2:]
    wrong = vault.get(later) if damage == "swap" else b"?" + vault.get(key)[1:]
    vault.delete([key]) if damage == "delete" else vault.put(key, wrong)
    assert fetch(config) == (3, states[3])


def test_after_the_vault_has_lost_a_chain_the_next_snapshot_goes_whole(config):
    states = {}

    def lose(step):
        open_store(config).delete([key for key in objects(config) if step == 2 and key.endswith("done")])

    assert [each.is_delta for each in store_all(config, range(1, 5), states, lose)] == [
        False,
        True,
        False,
        True,
    ]
    assert fetch(config) == (4, states[4])
