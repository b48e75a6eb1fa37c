"""Nobody who has heard of a write-off speaks with that broker again."""

from unittest.mock import Mock

import pytest
from support.net import Keys, Note, Recorder, broker, on_uvloop, until

from convoy.errors import Unavailable
from convoy.wire.link.dialer import dial
from convoy.wire.trust.handshake import WriteOff
from convoy.wire.trust.identity import Credentials, Denied
from convoy.wire.trust.write_offs import WRITE_OFFS_FILE, WriteOffs

LOST = frozenset({"broker-2"})


def connect(server, credentials):
    return dial(None, server.address, credentials, Recorder(), Note)


@on_uvloop
async def test_an_open_link_brings_the_news_and_the_one_to_the_lost_broker_is_closed(tmp_path):
    keys = Keys(tmp_path)
    host = keys.issue("host", "voltcell-1")
    async with broker(keys) as survivor, broker(keys, name="broker-2") as lost:
        kept, ended = await connect(survivor, host), await connect(lost, host)
        survivor.write_off(LOST)
        await until(lambda: ended.closed)
        assert not kept.closed


@on_uvloop
async def test_a_later_caller_hears_of_it_and_remembers_after_a_restart(tmp_path):
    keys = Keys(tmp_path)
    customer = keys.issue("customer", "ann")
    async with broker(keys) as survivor, broker(keys, name="broker-2") as lost:
        survivor.write_off(LOST)
        await connect(survivor, customer)
        lost.write_off(frozenset({"broker-1"}))  # it is not believed
        again = Credentials.load(customer.folder)
        with pytest.raises(Unavailable, match="has written broker-2 off"):
            await connect(lost, again)
        await connect(survivor, again)


@on_uvloop
async def test_a_lost_broker_that_has_heard_passes_it_on(tmp_path):
    keys = Keys(tmp_path)
    other = keys.issue("broker", "broker-3")
    async with broker(keys) as survivor, broker(keys, name="broker-2") as lost:
        link = await connect(lost, other)
        survivor.write_off(LOST | {"broker-3"})
        await connect(survivor, lost.credentials)
        lost.write_off(frozenset())  # as at every tick
        await until(lambda: link.closed)
        assert "broker-3" in other.write_offs.names


@on_uvloop
async def test_whoever_knows_tells_the_lost_broker_which_remembers_it(tmp_path):
    keys = Keys(tmp_path)
    host = keys.issue("host", "voltcell-1")
    async with broker(keys) as survivor, broker(keys, name="broker-2") as lost:
        survivor.write_off(LOST)
        await connect(survivor, host)
        with pytest.raises(Unavailable, match="has written broker-2 off"):
            await connect(lost, Credentials.load(host.folder))
        await until(lambda: Credentials.load(lost.credentials.folder).write_offs.names == LOST)


@on_uvloop
async def test_only_a_broker_in_good_standing_can_write_another_off(tmp_path):
    keys = Keys(tmp_path)

    def notice(signer, name="broker-1"):
        return WriteOff("broker-1", signer.certificate.der, signer.sign(WriteOff(name).statement))

    host, lost, sound = keys.issue("host", "h"), *(keys.issue("broker", f"broker-{n}") for n in (2, 3))
    async with broker(keys) as survivor:
        survivor.write_off(LOST)
        for forged in WriteOff("broker-1"), notice(host), notice(lost), notice(sound, "broker-2"):
            with pytest.raises(Denied):
                survivor.hear(forged)
        assert survivor.credentials.write_offs.names == LOST
        survivor.hear(notice(sound))
        assert "broker-1" in survivor.credentials.write_offs.names


@on_uvloop
async def test_a_name_that_an_earlier_release_kept_still_binds_and_gets_its_notice(tmp_path):
    keys = Keys(tmp_path)
    folder = (host := keys.issue("host", "voltcell-1")).folder
    (folder / WRITE_OFFS_FILE).write_text(f"\n{host.cluster} broker-2 .")
    host = Credentials.load(folder)
    assert host.write_offs.names == LOST
    async with broker(keys) as survivor:
        survivor.write_off(LOST)
        await connect(survivor, host)
    assert Credentials.load(folder).write_offs.is_signed("broker-2")


def test_the_file_binds_only_its_cluster_and_bears_a_torn_line(tmp_path):
    WriteOffs(tmp_path, "old").add([WriteOff("broker-1")])
    with (tmp_path / WRITE_OFFS_FILE).open("a") as file:
        file.write("\nnew broker-1")  # of "broker-12"
    WriteOffs(tmp_path, "new").add(map(WriteOff, LOST))
    assert WriteOffs(tmp_path, "new").names == LOST


def test_a_party_that_cannot_write_the_file_still_refuses(tmp_path):
    write_offs = WriteOffs(tmp_path / "missing", "cluster")
    write_offs.add(map(WriteOff, LOST))
    with pytest.raises(Unavailable):
        write_offs.watch(Mock(), "broker-2")
