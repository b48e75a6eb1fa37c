"""Whoever can write to a vault can cost its hosts time, and nothing else."""

import asyncio
import os
import random
import time
from functools import partial

import msgspec
import pytest
import zstandard
from support.library import hurry, offered, opened, pin, put, refresh_until, settle
from support.supplier import host_config

from convoy.host.commands import check
from convoy.host.models.vault_builds import VaultBuilds
from convoy.host.snapshots.open_vault import Storage
from convoy.host.snapshots.store import Snapshots
from convoy.objects.store import DirectoryStore
from convoy.vault import chunks
from convoy.vault.proof import Signer
from convoy.vault.series import Part, Series, series_name
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.identity import Identity
from convoy.wire.trust.revocation import Revocation

SIZES = pytest.mark.parametrize("size_bytes", [100, 1_000_000])


@pytest.fixture
def config(tmp_path, monkeypatch):
    hurry(monkeypatch)
    return host_config(tmp_path)


def write(config, step, size_bytes, credentials=None, run="run", secret="a guess"):
    file, storage = config.models / "state", Storage(config)
    file.write_bytes(random.Random(step).randbytes(size_bytes))
    signer = credentials and Signer(lambda: credentials, lambda: [secret])
    series = Series(storage.vault, "snapshots", series_name(f"{run}/0"), signer)
    asyncio.run(series.write(step, file, storage.share(1)))


def fetched_step(config, revoked=()):
    snapshots = Snapshots(config)
    snapshots.distrust(revoked)
    found = asyncio.run(snapshots.fetch("run", 0, 1000, config.models / os.urandom(8).hex()))
    return found and found.step


@SIZES
def test_a_snapshot_is_loaded_only_if_a_host_of_this_supplier_signed_it(config, tmp_path, size_bytes):
    ours, theirs = Authority.load(tmp_path / "authority"), Authority.create(tmp_path / "another")
    colleague = ours.issue(Identity("host", "voltcell", "voltcell-2"), tmp_path / "2", lifetime_s=-60)
    inside = partial(write, secret=config.vault_secret)
    inside(config, 1, size_bytes, colleague)
    write(config, 2, size_bytes)
    inside(config, 3, size_bytes, theirs.issue(colleague.identity, tmp_path / "3"))
    for step, party in enumerate([("host", "rival"), ("customer", "voltcell"), ("broker", "voltcell")], 4):
        inside(config, step, size_bytes, ours.issue(Identity(*party, "voltcell-2"), tmp_path / str(step)))
    assert fetched_step(config) == 1
    assert fetched_step(config, [Revocation("voltcell", "voltcell-3", time.time())]) == 1
    assert fetched_step(config, [Revocation("voltcell", "voltcell-2", time.time())]) is None


@SIZES
def test_a_signed_snapshot_cannot_be_moved_to_another_step_or_run(config, tmp_path, size_bytes):
    write(config, 1, size_bytes, config.load_credentials(), "other", config.vault_secret)
    for folder in list(tmp_path.glob("vault/*/snapshots*/*")):
        folder.rename(folder.with_name(series_name("run/0")))
    assert fetched_step(config) is None
    write(config, 2, size_bytes, config.load_credentials(), secret=config.vault_secret)
    assert fetched_step(config) == 2
    for path in list(tmp_path.glob("vault/*/snapshots/*/*02-*")):
        path.rename(path.with_name(path.name.replace("02-", "03-", 1)))
    assert fetched_step(config) is None


def test_a_build_is_loaded_only_if_a_run_pins_its_hash(config, tmp_path):
    planted = put(config, "old")
    file = (config.models / "lag.fmu").rename(tmp_path / "planted.fmu")
    own, wanted = put(config, "new"), ("lag", "0" * 64)

    async def main():
        vault = VaultBuilds(config)
        await vault.keep(*planted, file)
        await vault.mark(*planted, ())
        storage = Storage(config)
        await Series(storage.vault, "models", f"{series_name('lag')}-{wanted[1]}").write(
            0, file, storage.share(1)
        )
        library = await opened(config)
        pin(library, wanted, ("another", planted[1]))
        await settle(library)
        await library._vault_sync._tasks.idle()
        assert offered(library) == [(*own, True)]
        assert [path.parent.name for path in config.data.glob("models/*/lock")] == [own[1]]
        pin(library, planted)
        await refresh_until(library, lambda: len(library.offers()) == 2)

    asyncio.run(main())


@pytest.mark.parametrize("secret", [None, "s" * 32])
def test_no_build_is_loaded_that_only_a_host_without_the_secret_vouches_for(tmp_path, secret):  # bug 2422
    config = host_config(tmp_path, vault_secret=secret)
    planter, file = VaultBuilds(host_config(tmp_path, "x", vault_secret=None)), config.models / "lag.fmu"

    async def main():
        await VaultBuilds(config).keep(*(own := put(config, "old")), file)
        await planter.keep(*(planted := put(config, "new")), file)
        for each in own, planted:
            await planter.mark(*each, ())
        for reader in map(VaultBuilds, (config, host_config(tmp_path))):  # as it is given the secret later
            assert await reader.fetch(*own, tmp_path / "fetched")
            assert not await reader.fetch(*planted, tmp_path / "fetched")

    asyncio.run(main())


def test_an_upgraded_host_trusts_only_the_builds_and_signers_that_it_first_found(
    config, tmp_path, monkeypatch
):
    def loaded_after_a_start(step):
        stranger = host_config(tmp_path, f"x{step}", vault_secret=None)
        key = put(config, ["old", "new"][step - 1])
        asyncio.run(VaultBuilds(stranger).keep(*key, config.models / "lag.fmu"))
        with monkeypatch.context() as earlier:
            earlier.setattr(Signer, "tags", lambda *_: [b""])
            write(config, step, 100, stranger.load_credentials())
        return asyncio.run(VaultBuilds(config).fetch(*key, tmp_path / "fetched")), fetched_step(config)

    (config.credentials / "vault-inherited").unlink()
    assert [loaded_after_a_start(step) for step in (1, 2)] == [(True, 1), (False, 1)]


def built_by_a_stranger(config, tmp_path, build):
    stranger, key = host_config(tmp_path, "x", vault_secret=None), put(config, build)
    asyncio.run(VaultBuilds(stranger).keep(*key, config.models / "lag.fmu"))
    return key


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("is_mount_point", [False, True])
def test_an_upgraded_host_inherits_a_vault_that_is_mounted_late(config, tmp_path, is_mount_point, restarts):
    """Bug 2743."""

    def loads(key):
        return asyncio.run((VaultBuilds(config) if restarts else running).fetch(*key, tmp_path / "fetched"))

    vault, running = tmp_path / "vault", VaultBuilds(config)
    old = built_by_a_stranger(config, tmp_path, "old")
    (config.credentials / "vault-inherited").unlink()
    away = vault.rename(tmp_path / "away")
    if is_mount_point:
        vault.mkdir()
    assert not loads(old)
    assert not loads(built_by_a_stranger(config, tmp_path, "new"))  # an empty vault is not listed again
    beneath = vault.rename(tmp_path / "beneath")
    away.rename(vault)
    assert loads(old)
    vault.rename(away)
    beneath.rename(vault)
    assert not loads(built_by_a_stranger(config, tmp_path, "new"))  # nor is any, once one has been found


def test_check_tells_a_secret_that_the_vault_was_not_written_with(config, tmp_path):
    def verdicts(host):
        return [each.verdict for each in asyncio.run(check.vault(host)) if "vault_secret" in each.text]

    mistyped, key = host_config(tmp_path, "x", vault_secret="t" * 32), put(config, "old")
    assert verdicts(config) == verdicts(mistyped) == []
    asyncio.run(VaultBuilds(config).keep(*key, config.models / "lag.fmu"))
    assert (verdicts(config), verdicts(mistyped)) == ([], ["problem"])
    asyncio.run(VaultBuilds(mistyped).keep(*key, config.models / "lag.fmu"))
    assert verdicts(config) == verdicts(mistyped) == ["note"]


def with_checksum(packed):
    return chunks.digest(packed) + packed


CHUNK = "0" * 16 + "-0"
JUNK = {
    "no zstd": with_checksum(b"junk"),
    "a bomb": with_checksum(zstandard.compress(bytes(100 << 20))),
    "no manifest": chunks.seal(b"\xc1"),
    "a hole": chunks.seal(msgspec.msgpack.encode([Part(CHUNK, 1 << 40, chunks.digest(b"x"))])),
    "a path": chunks.seal(msgspec.msgpack.encode([Part("../../x", 0, b"")])),
}


@pytest.mark.parametrize("kind", ["whole", "parts"])
@pytest.mark.parametrize("junk", JUNK)
def test_junk_with_a_right_checksum_is_only_a_damaged_copy(config, tmp_path, kind, junk):
    store, label = DirectoryStore(tmp_path / "vault/voltcell"), f"{series_name('lag')}-{'0' * 64}"
    store.put(f"models/{label}/0-{'0' * 16}.{kind}", JUNK[junk])
    store.put(f"models/{label}/0-{'0' * 16}.done", b"")
    store.put(f"models-chunks/{label}/{CHUNK}", chunks.seal(b"x"))
    asyncio.run(VaultBuilds(config).mark("lag", "0" * 64, ()))
    assert not asyncio.run(VaultBuilds(config).fetch("lag", "0" * 64, tmp_path / "fetched"))
    assert (tmp_path / "fetched").stat().st_size < 1000


def test_no_link_in_a_folder_leads_a_host_to_its_own_files(tmp_path):
    store, own = DirectoryStore(tmp_path / "vault"), tmp_path / "own"
    own.mkdir()
    (own / "file").write_text("the owner's")
    store.put("snapshots/a/object", b"")
    (tmp_path / "vault/snapshots/b").symlink_to(own)
    (tmp_path / "vault/snapshots/a/link").symlink_to(own / "file")
    os.mkfifo(tmp_path / "vault/snapshots/a/pipe")
    for call in (
        lambda: list(store.list("snapshots/b")),
        lambda: store.get("snapshots/b/file"),
        lambda: store.put("snapshots/b/file", b""),
        lambda: store.delete(["snapshots/b/file"]),
    ):
        with pytest.raises(OSError):
            call()
    assert store.get("snapshots/a/link") is store.get("snapshots/a/pipe") is None
    store.put("snapshots/a/link", b"")
    store.delete([entry.key for entry in store.list("snapshots")])
    assert (own / "file").read_text() == "the owner's"
