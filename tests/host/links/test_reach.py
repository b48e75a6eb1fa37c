"""Where a host dials on a broker's word. Only listeners of these tests, on loopback, are ever dialled."""

import asyncio
import ipaddress
import socket

import pytest
from support.net import until
from support.supplier import host_config

from convoy.host.links import allowed_addresses
from convoy.host.service import Service
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.identity import Denied, Identity

NAMES = {
    "one.brokers.example": ["10.8.0.5"],
    "two.brokers.example": ["10.8.0.6"],
    "astray.brokers.example": ["10.9.0.1"],
    "far.example": ["1.2.3.4"],
    "mixed.example": ["1.2.3.4", "192.168.0.1"],
}


@pytest.fixture
def vet(tmp_path, monkeypatch):
    """The verdict alone: it asks no resolver and opens no connection."""

    async def resolve(host):
        try:
            return [ipaddress.ip_address(each) for each in NAMES.get(host, [host])]
        except ValueError:
            return []

    monkeypatch.setattr(allowed_addresses, "resolve", resolve)
    monkeypatch.setattr(allowed_addresses, "local_networks", lambda: [ipaddress.ip_network("5.6.7.0/24")])

    def vet(host, proxied=False, **keys):
        brokers = {"a": "one.brokers.example:443", "b": "127.0.0.7:443"}
        try:
            return asyncio.run(
                allowed_addresses.Reach(host_config(tmp_path, brokers=brokers, **keys)).vet(host, proxied)
            )
        except Denied as error:
            assert "broker_networks" in str(error)
            return None

    return vet


@pytest.mark.parametrize("proxied", [False, True])
def test_addresses_inside_are_refused_unless_the_file_leads_one_to_expect_them(vet, proxied):
    inside = [
        "127.0.0.1",
        "::1",
        "0.0.0.0",
        "10.8.1.5",
        "192.168.0.1",
        "100.64.0.1",
        "169.254.7.7",
        "5.6.7.8",
    ]
    inside += ["fd00::1", "fe80::1", "fec0::1", "64:ff9b::a09:1", "224.0.0.1"]
    for host in *inside, "mixed.example", "astray.brokers.example":
        assert vet(host, proxied) is None, host
    for host in "1.2.3.4", "10.8.0.200", "127.0.0.7":
        assert vet(host, proxied) == [host]
    assert vet("far.example", proxied) == ["1.2.3.4"], "a second look-up might give another address"
    assert vet("10.9.0.1", proxied, broker_networks=("10.9.0.0/16",)) == ["10.9.0.1"]
    assert vet("mixed.example", proxied, broker_networks=("*.Example",)) == ["mixed.example"]


def test_a_proxy_is_given_only_names_in_the_brokers_domain(vet):
    assert vet("two.brokers.example") == ["10.8.0.6"]
    for host in "two.brokers.example", "unknown-here.brokers.example":
        assert vet(host, proxied=True) == [host]
    for host in "intranet", "wiki.voltcell.example":
        assert vet(host, proxied=True) is None


@pytest.mark.parametrize("entry", ["10.8.0.5/16", "10.8.*", "", "broker:443"])
def test_an_unclear_entry_is_refused(tmp_path, entry):
    with pytest.raises(ValueError, match="broker_networks"):
        host_config(tmp_path, broker_networks=(entry,))


def test_a_host_dials_a_newcomer_beside_its_broker_and_no_other_service(tmp_path):
    dialled = set()

    def note(reader, writer):
        dialled.add(writer.get_extra_info("sockname"))
        writer.close()

    async def main():
        sockets = [socket.create_server((host, 0)) for host in ("127.0.0.7", "127.0.0.7", "127.0.0.1")]
        servers = [await asyncio.start_server(note, sock=each) for each in sockets]
        own, added, other = (each.getsockname() for each in sockets)
        brokers = {"own": f"{own[0]}:{own[1]}"}
        config = host_config(tmp_path, brokers=brokers, proxy="")
        Authority.create(tmp_path / "ca").issue(Identity("host", "voltcell", config.name), config.credentials)
        service = Service(config)
        spellings = ["127.0.0.1", "127.1", "2130706433", "[::ffff:127.0.0.1]"]
        others = {f"other-{n}": f"{host}:{other[1]}" for n, host in enumerate(spellings)}
        service._dial(brokers | others | {"added": f"{added[0]}:{added[1]}"})
        await until(lambda: all(dialer.problem for dialer in service._dialers.values()))
        assert dialled == {own, added}
        assert all("not dialled" in service._report().brokers[name] for name in others)
        for each in service._dialers.values():
            each.stop()
        for each in *servers, service._supervisor, service._audit:
            each.close()

    asyncio.run(main())
