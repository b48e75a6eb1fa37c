"""Which of a member's keys a broker admits, as renewals replace them (bug 2420)."""

import shutil
from contextlib import asynccontextmanager
from unittest.mock import Mock

import pytest
from support.net import Keys, on_uvloop, until
from wire.trust.test_renewal import connect, serving

from convoy.broker.directory.entries import Met
from convoy.broker.directory.kept_keys import KeptKeys
from convoy.broker.directory.state import Directory
from convoy.broker.known_keys import KnownKeys
from convoy.errors import Unavailable
from convoy.wire.link import server as server_module
from convoy.wire.trust import identity
from convoy.wire.trust.handshake import Renew
from convoy.wire.trust.identity import DAY_S, Credentials, Denied, point_of
from convoy.wire.trust.revocation import Replaced


@pytest.fixture
def keys(tmp_path, monkeypatch):
    monkeypatch.setattr(server_module, "_LOOK_S", 0.02)
    return Keys(tmp_path)


@pytest.fixture
def user(keys):
    return keys.issue("customer", "c", lifetime_s=DAY_S)


@asynccontextmanager
async def broker(keys, renews=True, directory=None):
    own = keys.issue("broker", "b")
    async with serving(own, keys.authority if renews else None) as server:
        KnownKeys(own, directory or Directory({}), Mock()).serve(server.renewer)
        yield server


def copy_of(credentials, name="copy"):
    return Credentials.load(shutil.copytree(credentials.folder, credentials.folder.with_name(name)))


def renew_unseen(keys, credentials, signer=None):
    """As by a broker that tells nobody."""
    key = credentials.next_key()
    signature = (signer or credentials).sign(Renew(b"", point_of(key)).statement)
    credentials.renew(keys.authority.renew(credentials.certificate, key, signature))


@on_uvloop
async def test_a_renewal_ends_a_copy_with_its_link_and_the_key_that_it_has_asked_for(keys, user):
    copy, quick = copy_of(user), copy_of(user, "quick")
    renew_unseen(keys, quick)
    async with broker(keys, renews=False) as server:
        held = await connect(server, copy)
        await until(lambda: server.renewer.is_recorded(copy.certificate.record()))
        renew_unseen(keys, user)
        link = await connect(server, user)
        await until(lambda: held.closed)
        assert not link.closed
    async with broker(keys) as server:  # with an empty directory
        for each in copy, quick:
            with pytest.raises(Denied, match="was replaced"):
                await connect(server, each)
        await connect(server, user)


@on_uvloop
async def test_programs_that_share_a_folder_go_on_with_the_key_that_one_has_saved(keys, user):
    idle, rival = Credentials.load(user.folder), Credentials.load(user.folder)
    async with broker(keys) as server:
        await connect(server, user)
        await until(lambda: server.renewer.is_replaced(idle.certificate))
        renew_unseen(keys, rival)
        for each in rival, idle, Credentials.load(user.folder):
            await connect(server, each)
            assert each.certificate.der == user.certificate.der


@on_uvloop
async def test_a_key_that_could_not_be_saved_replaces_none(keys, user, monkeypatch, caplog):
    async with broker(keys) as server:
        monkeypatch.setattr(identity, "write_key", Mock(side_effect=OSError(28, "full")))
        await connect(server, user)
        await until(lambda: "cannot save" in caplog.text)
        await connect(server, user)
        await connect(server, Credentials.load(user.folder))


@on_uvloop
async def test_the_operator_can_renew_its_copy_of_a_key_that_the_machine_has_replaced(keys, user):
    deployed = copy_of(user)
    async with broker(keys) as server:
        await connect(server, user)
        await until(lambda: server.renewer.is_replaced(deployed.certificate))
        keys.authority.renew_if_due(deployed)
        await connect(server, deployed)
        await connect(server, user)


@on_uvloop
async def test_a_broker_refuses_a_key_that_was_replaced_at_another(keys, user):
    directory = Directory({})
    directory.apply(1, Met((), replaced=(Replaced(user.certificate.record().sha256, "next"),)))
    async with broker(keys, directory=directory) as server:
        with pytest.raises(Denied, match="was replaced"):
            await connect(server, user)


@on_uvloop
async def test_a_key_that_a_dying_broker_certified_outlasts_a_rotation(keys, user):  # bug 2681
    directory, forged, joined = Directory({}), copy_of(user), keys.issue("viewer", "v")
    directory.apply(1, Met((joined.certificate.holder,), keys=(user.certificate.record(),)))
    renew_unseen(keys, user)
    renew_unseen(keys, forged, signer=joined)
    keys.authority = keys.authority.rotate()
    async with broker(keys, directory=directory) as server:
        server.credentials.void_before(keys.authority.number)
        with pytest.raises(Unavailable, match="an intermediate that was replaced"):
            await connect(server, forged)
        await connect(server, user)
        await connect(server, joined)


def test_a_torn_line_costs_no_other_kept_key(keys):
    own, records = keys.issue("broker", "b"), [Replaced(name, "") for name in "abc"]
    KeptKeys(own).add(records[:2])
    (path,) = own.folder.glob("keys-*")
    path.write_bytes(path.read_bytes()[:-5] + b"\xff\0")
    KeptKeys(own).add(records[2:])
    assert KeptKeys(own).records.in_order == records[::2]
