import asyncio
import random

import pytest
from support.supplier import MemoryVault, run_on_fake_clock

from convoy.vault.share import PERIOD_S, REQUEST_BYTES, Share

RATE_BYTES_S = 2_500_000
CHUNK = bytes(160_000)


def sent_bytes(vault, from_s, to_s, prefix="data"):
    return sum(size for at, key, size in vault.puts if from_s <= at < to_s and key.startswith(prefix))


async def upload(vault, name, from_s, to_s, weight=8, share=None):
    share = share or Share(vault, RATE_BYTES_S, weight)
    await asyncio.sleep(from_s - asyncio.get_running_loop().time())

    async def stream():
        while asyncio.get_running_loop().time() < to_s:
            await share.put(f"data/{name}", CHUNK)

    await asyncio.gather(*(stream() for _ in range(4)))
    return share


async def together(*work):
    await asyncio.gather(*work)


@pytest.mark.parametrize("hosts", [1, 5, 40])
def test_hosts_that_start_together_use_the_share_and_no_more(hosts):
    vault = MemoryVault(lambda: 0.03)
    run_on_fake_clock(together(*(upload(vault, host, 0, 200) for host in range(hosts))))
    assert 0.85 < sent_bytes(vault, 0, 200) / 200 / RATE_BYTES_S <= 1


@pytest.mark.parametrize("seed", range(10))
def test_hosts_that_come_and_go_never_exceed_the_share(seed):
    rng = random.Random(seed)
    vault = MemoryVault(lambda: rng.uniform(0.005, 0.05))
    hosts = 8

    async def host(name):
        share, now_s = None, 0.0
        while now_s < 100:
            from_s = now_s + rng.uniform(0, 20)
            share = await upload(vault, name, from_s, from_s + rng.uniform(1, 10), share=share)
            now_s = asyncio.get_running_loop().time()

    run_on_fake_clock(together(*map(host, range(hosts))))
    for from_s in range(100):
        assert sent_bytes(vault, from_s, from_s + 10) <= RATE_BYTES_S * (10 + PERIOD_S) + hosts * len(CHUNK)


def test_a_host_that_stops_or_dies_leaves_its_part_to_the_others():
    vault = MemoryVault(lambda: 0.01)
    run_on_fake_clock(together(upload(vault, "short", 0, 20), upload(vault, "long", 0, 100)))
    assert sent_bytes(vault, 5, 20, "data/long") / 15 == pytest.approx(RATE_BYTES_S / 2, rel=0.1)
    assert sent_bytes(vault, 40, 100, "data/long") / 60 == pytest.approx(RATE_BYTES_S, rel=0.1)


def test_weights_divide_the_share():
    vault = MemoryVault(lambda: 0.01)
    run_on_fake_clock(together(upload(vault, "small", 0, 100, 1), upload(vault, "large", 0, 100, 8)))
    assert sent_bytes(vault, 5, 100, "data/large") / sent_bytes(vault, 5, 100, "data/small") == pytest.approx(
        8, rel=0.1
    )


def test_listings_and_deletions_are_paid_for_like_uploads():
    async def tidy(rounds):
        share = Share(MemoryVault(lambda: 0.0), 10 * REQUEST_BYTES, 1)
        for _ in range(rounds):
            await share.put("data/state", b"")
            await share.delete([entry.key for entry in await share.list("data")])
        return asyncio.get_running_loop().time()

    assert 30 <= run_on_fake_clock(tidy(100)) < 35


def test_a_small_upload_waits_for_one_chunk_at_most():
    vault = MemoryVault(lambda: 0.0)

    async def main():
        share, clock = Share(vault, RATE_BYTES_S, 8), asyncio.get_running_loop().time
        chunks = asyncio.gather(*(share.put(f"data/{number}", CHUNK) for number in range(20)))
        await asyncio.sleep(0.1)
        await share.put("data/small", b"")
        waited_s = clock() - 0.1
        await chunks
        return waited_s

    assert run_on_fake_clock(main()) < 1.1 * len(CHUNK) / RATE_BYTES_S
