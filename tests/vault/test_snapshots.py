"""The agent's interface to the vault, against a directory and against a real S3 server."""

import asyncio
import random
import secrets
import socket
import subprocess
import sys
import threading
import time

import pytest
from msgspec import structs
from support.supplier import BUCKET, NO_WEED, WEED, host_config, seaweedfs

from convoy.host.commands import check
from convoy.host.owner.config import S3
from convoy.host.snapshots import open_vault
from convoy.host.snapshots.open_vault import open_store
from convoy.host.snapshots.store import Snapshots
from convoy.objects.store import DirectoryStore
from convoy.vault import share
from convoy.vault.access import discard

MB = 1_000_000
PROOF_BYTES = 600 + 400  # a certificate and a signature, and the certificate of its intermediate


@pytest.fixture(scope="module")
def s3(tmp_path_factory):
    if not WEED:
        pytest.skip(NO_WEED)
    with seaweedfs(tmp_path_factory.mktemp("s3")) as table:
        yield table


@pytest.fixture(params=["directory", "s3"])
def config(request, tmp_path, monkeypatch):
    monkeypatch.setattr(share, "PERIOD_S", 0.05)
    monkeypatch.setattr(open_vault, "_PATIENCE_S", 60)
    if request.param == "directory":
        return host_config(tmp_path)
    return host_config(
        tmp_path, vault=f"s3://{BUCKET}/{secrets.token_hex(4)}/", s3=request.getfixturevalue("s3")
    )


def await_discards(folder):
    """They are done in order."""
    last = folder / secrets.token_hex(8)
    last.touch()
    discard(last)
    while last.exists():
        time.sleep(0.001)


def store(config, step, data, run="b1-7", group=0):
    """As a host that has never seen the group."""
    file = config.models / "out"
    file.write_bytes(data)
    stored = asyncio.run(Snapshots(config).store(run, group, step, file))
    await_discards(config.models)
    assert not file.exists()
    return stored


def fetch(config, at_most_step=10**9, run="b1-7", group=0):
    file = config.models / "in"
    fetched = asyncio.run(Snapshots(config).fetch(run, group, at_most_step, file))
    await_discards(config.models)
    assert file.exists() == (fetched is not None)
    found = None if fetched is None else (fetched.step, file.read_bytes())
    file.unlink(missing_ok=True)
    return found


def objects(config):
    vault = open_store(config)
    return {
        entry.key: entry.size_bytes
        for kind in ("snapshots", "snapshots-chunks")
        for entry in vault.list(kind)
    }


def noise(size_bytes, seed=0):
    return random.Random(seed).randbytes(size_bytes)


@pytest.mark.parametrize("size_bytes", [0, 200, 2 * MB])
def test_the_newest_two_are_kept_and_the_newest_allowed_is_fetched(config, size_bytes):
    for step in (5, 90, 1000):
        assert store(config, step, noise(size_bytes, step))
    assert fetch(config) == (1000, noise(size_bytes, 1000))
    assert fetch(config, 999) == (90, noise(size_bytes, 90))
    assert fetch(config, 89) is None
    assert fetch(config, group=1) is None
    assert sum(objects(config).values()) < 2.02 * size_bytes + 200 + 2 * PROOF_BYTES


def test_a_small_snapshot_is_one_compressed_object(config):
    store(config, 1, b"state" * 50_000)
    (size_bytes,) = objects(config).values()
    assert size_bytes < 200 + PROOF_BYTES


def test_only_what_changed_is_uploaded_even_if_the_rest_has_moved(config):
    fixed = noise(6 * MB)
    store(config, 1, noise(MB, 1) + fixed)
    before = objects(config)
    store(config, 2, noise(MB + 13, 2) + fixed)
    assert sum(size for key, size in objects(config).items() if key not in before) < 1.6 * MB
    assert fetch(config) == (2, noise(MB + 13, 2) + fixed)


@pytest.mark.parametrize("origin_is", ["alike", "another", "missing"])
def test_only_what_the_origin_lacks_is_fetched(config, origin_is):
    constant, origin, file = noise(6 * MB), config.models / "origin", config.models / "state"
    state = noise(MB + 13, seed=1) + constant
    if origin_is != "missing":
        origin.write_bytes(noise(MB, seed=2) + constant if origin_is == "alike" else noise(7 * MB, seed=3))
    file.write_bytes(state)
    expected_bytes = asyncio.run(Snapshots(config).store("run", 0, 5, file, origin)).fetch_bytes
    file = config.models / "fetched"  # the stored one is removed in the background
    fetched = asyncio.run(Snapshots(config).fetch("run", 0, 5, file, origin))
    assert file.read_bytes() == state
    assert fetched.size_bytes == pytest.approx(expected_bytes, rel=0.01)
    assert fetched.size_bytes < 2 * MB if origin_is == "alike" else fetched.size_bytes > 7 * MB


def test_a_chunk_that_occurs_many_times_is_stored_once(config):
    store(config, 1, bytes(8 << 20))
    assert len(objects(config)) == 3
    assert fetch(config) == (1, bytes(8 << 20))


@pytest.mark.parametrize("damage", ["delete", "garble"])
@pytest.mark.parametrize(("size_bytes", "victim"), [(100, ".whole"), (MB, ".parts"), (MB, "-0")])
def test_damage_falls_back_to_the_older_snapshot_and_then_to_none(config, damage, size_bytes, victim):
    vault, victims = open_store(config), []
    for step in (1, 2):
        store(config, step, noise(size_bytes, step))
        victims += [key for key in objects(config) if key.endswith(victim) and key not in victims]
    for key, left in zip(reversed(victims), [(1, noise(size_bytes, 1)), None], strict=True):
        vault.delete([key]) if damage == "delete" else vault.put(key, vault.get(key)[:-1] + b"?")
        assert fetch(config) == left


def test_a_damaged_chunk_is_not_passed_on_to_later_snapshots(config):
    store(config, 1, noise(MB))
    open_store(config).put(next(key for key in objects(config) if "chunks" in key), b"rot")
    assert fetch(config) is None
    store(config, 2, noise(MB))
    assert fetch(config) == (2, noise(MB))


def test_any_host_can_forget_a_finished_run_and_other_runs_stay(config):
    store(config, 1, noise(MB))
    store(config, 1, b"other", run="b1-70")

    async def forget():
        snapshots = Snapshots(config)
        snapshots.forget("b1-7", 0)
        await snapshots.idle()

    asyncio.run(forget())
    assert len(objects(config)) == 1
    assert fetch(config, run="b1-70") == (1, b"other")


def test_check_finds_a_working_vault_in_order(config):
    assert [finding.verdict for finding in asyncio.run(check.vault(config))] == ["ok"]


@pytest.mark.parametrize(
    "run", ["../../../escape", "/escape", "a\0b", "\ud800", "x" * 100_000, ""], ids=range(6)
)
def test_a_run_id_never_becomes_a_path(tmp_path, run):
    config = host_config(tmp_path / "a" / "b" / "c")
    before = set(tmp_path.rglob("*"))
    assert store(config, 1, b"state", run=run)
    assert fetch(config, run=run) == (1, b"state")
    assert all("vault/voltcell/" in str(path) for path in set(tmp_path.rglob("*")) - before if path.is_file())


def test_a_group_is_busy_until_its_upload_ends_and_forgetting_ends_it(tmp_path):
    snapshots = Snapshots(host_config(tmp_path, link_mbit_s=1))
    for name in ("first", "second"):
        (tmp_path / name).write_bytes(noise(5 * MB))

    async def main():
        first = asyncio.create_task(snapshots.store("run", 0, 1, tmp_path / "first"))
        await asyncio.sleep(0)
        assert snapshots.busy("run", 0) and not snapshots.busy("run", 1)
        assert not await snapshots.store("run", 0, 2, tmp_path / "second")
        snapshots.forget("run", 0)
        assert not await first
        assert not snapshots.busy("run", 0)

    asyncio.run(main())
    await_discards(tmp_path)
    assert not (tmp_path / "first").exists()
    assert snapshots.transfer_s(MB) == pytest.approx(9, rel=0.1)


def test_a_vault_that_fails_costs_only_the_snapshots(tmp_path):
    (tmp_path / "vault").write_text("a file, not a folder")
    config = host_config(tmp_path)
    assert not store(config, 1, b"state")
    assert fetch(config) is None
    assert asyncio.run(check.vault(config))[0].verdict == "problem"


def test_a_vault_that_hangs_is_waited_for_once_and_not_by_every_recovery(tmp_path, monkeypatch):
    release, calls = threading.Event(), []
    monkeypatch.setattr(open_vault, "_PATIENCE_S", 1)
    monkeypatch.setattr(DirectoryStore, "list", lambda _, folder: calls.append(folder) or release.wait())
    snapshots = Snapshots(host_config(tmp_path))

    async def main():
        return await asyncio.gather(*(snapshots.fetch("run", n, 10, tmp_path / str(n)) for n in range(300)))

    try:
        assert asyncio.run(main()) == [None] * 300
    finally:
        release.set()
    assert len(calls) < 150


def test_wrong_s3_keys_are_explained_without_showing_them(tmp_path, s3):
    config = host_config(
        tmp_path, vault=f"s3://{BUCKET}", s3=structs.replace(s3, secret_access_key="hunter2")
    )
    assert not store(config, 1, b"state")
    (finding,) = asyncio.run(check.vault(config))
    assert finding.verdict == "problem" and "[s3]" in finding.text and "hunter2" not in finding.text


def test_s3_goes_through_the_hosts_proxy(tmp_path):
    requests = []

    async def refuse(reader, writer):
        requests.append(await reader.readuntil(b"\r\n\r\n"))
        writer.write(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")
        writer.close()

    async def main():
        with socket.create_server(("127.0.0.1", 0)) as unused:
            async with await asyncio.start_server(refuse, "127.0.0.1", 0) as proxy:
                address = f"127.0.0.1:{unused.getsockname()[1]}"
                config = host_config(
                    tmp_path,
                    vault="s3://bucket",
                    s3=S3(f"https://{address}", access_key_id="key", secret_access_key="secret"),
                    proxy=f"http://user:word@127.0.0.1:{proxy.sockets[0].getsockname()[1]}",
                )
                assert await Snapshots(config).fetch("run", 0, 1, tmp_path / "in") is None
        assert requests[0].startswith(f"CONNECT {address} ".encode())
        assert b"Basic dXNlcjp3b3Jk" in requests[0]

    asyncio.run(main())


def test_the_agents_modules_load_nothing_heavy():
    code = (
        "import sys, convoy.cli.admin.host, convoy.host.models.library, convoy.host.snapshots.store;"
        "print(*sys.modules)"
    )
    loaded = subprocess.run(
        [sys.executable, "-c", code], capture_output=True, text=True, check=True
    ).stdout.split()
    assert not {"obstore", "numpy", "fmpy"} & set(loaded)
