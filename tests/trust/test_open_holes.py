"""Old keys, old intermediates and the operator's word open nothing (bugs 2420 to 2422)."""

import shutil

import pytest
from support.lab import Y
from support.net import Keys, on_uvloop
from support.supplier import host_config
from support.waiting import until
from vault.test_untrusted import fetched_step, write
from wire.trust.test_renewal import connect, serving

from convoy.client.api import Client
from convoy.client.link.profile import load
from convoy.errors import Refused, Unavailable
from convoy.fleet import configs
from convoy.fleet.fleet import Fleet
from convoy.web.tunnel import Tunnel
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.identity import Credentials, Identity


def test_a_copy_of_a_replaced_key_cannot_renew_itself(lab):
    def renew():
        with Client(profile) as client:
            until(lambda: client.batches() or Credentials.load(own).certificate.key != old_key, 30)

    lab.fmu("m", [Y])
    lab.up()
    own = configs.credentials_of(profile := lab.dir / "profile.toml")
    copy, old_key = shutil.copytree(own, lab.folder / "copy"), Credentials.load(own).certificate.key
    lab.convoy("rotate", lab.dir).check_returncode()
    until(lambda: Credentials.load(lab.dir / "nodes/broker-1/credentials").oldest == newest(lab), 30)
    renew()
    lab.convoy("batches").check_returncode()  # so the broker knows that the new key was saved
    Fleet(lab.dir).kill("broker-1")  # it renews no key twice, but remembers that only for a while
    Fleet(lab.dir).start("broker-1")
    shutil.rmtree(own)
    copy.rename(own)
    with pytest.raises((Refused, Unavailable), match="key"):
        renew()


def newest(lab):
    return Authority.load(lab.dir / "authority").number


@on_uvloop
async def test_the_dashboard_talks_to_no_broker_of_a_replaced_intermediate(tmp_path):
    keys, profile = Keys(tmp_path), tmp_path / "profile.toml"
    stale, new = keys.issue("broker", "b"), keys.authority.rotate()
    async with serving(stale) as server:
        viewer = Identity("viewer", "korvath", "v")
        configs.write_client(profile, new, viewer, {"b": server.address}, {"proxy": ""})
        (own := Credentials.load(configs.credentials_of(profile))).void_before(new.number)
        with pytest.raises(Unavailable):
            await connect(server, own)
        with pytest.raises(Unavailable, match="no broker answers"):  # rather than what it answered
            await Tunnel(load(profile), own.ca).find_broker()


def test_a_host_loads_no_snapshot_of_a_host_that_only_the_operator_vouches_for(tmp_path):
    config = host_config(tmp_path)
    unknown = Authority.load(tmp_path / "authority").issue(Identity("host", "voltcell", "x"), tmp_path / "x")
    write(config, 1, 100, unknown)
    assert fetched_step(config) is None
