"""The relay on real sockets. Times are checked only from below, which no load on the machine can upset."""

import hashlib
import random
import select
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest
from support.net import ask_relay, own_address, relay

from convoy.errors import Refused
from convoy.fleet import processes
from convoy.fleet.layout import Line

QUIET_S = 0.3


class Network:
    def __init__(self, fleet, listener, vault):
        self.fleet = fleet
        self.listener = listener
        self.vault = vault
        self.address = address_of(listener)

    def connect(self, dialler):
        near = ask_relay(self.fleet, dialler, self.address)
        assert near.recv(100).startswith(b"HTTP/1.1 200")
        far = self.listener.accept()[0]
        far.settimeout(60)
        return near, far

    def relay_process(self):
        return psutil.Process(processes.find([self.fleet.folder / "relay"])[0][0].pid)


def address_of(listener):
    return f"127.0.0.1:{listener.getsockname()[1]}"


def is_quiet(*sockets):
    return not select.select(sockets, [], [], QUIET_S)[0]


def read_to_end(connection):
    with connection.makefile("rb") as stream:
        return stream.read()


def send_and_end(connection, data):
    connection.sendall(data)
    connection.shutdown(socket.SHUT_WR)


@pytest.fixture
def network(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.create_server(("127.0.0.1", 0)) as vault:
        lines = {"far": Line(60), "slow": Line(2, 40, address_of(vault)), "fast": Line(1, 2000)}
        with relay(tmp_path, [address_of(listener), own_address()], lines, hosts=2) as fleet:
            yield Network(fleet, listener, vault)


def test_a_new_round_trip_holds_for_open_connections_and_keeps_their_order(network):
    near, far = network.connect("fast-2")
    network.fleet.link("fast", 600)
    for sender, receiver in (near, far), (far, near):
        started_s = time.monotonic()
        sender.sendall(b"x")
        assert receiver.recv(1) == b"x" and time.monotonic() - started_s > 0.29
    near.sendall(b"late")
    time.sleep(0.05)
    network.fleet.link("fast", 0)
    send_and_end(near, b" prompt")
    assert read_to_end(far) == b"late prompt"
    for supplier, round_trip_ms in ("fast-1", 5), ("fast", -1), ("fast", float("nan")), ("fast", 1001):
        with pytest.raises(Refused):
            network.fleet.link(supplier, round_trip_ms)


def test_each_way_takes_half_the_round_trip(network):
    near, far = network.connect("far-1")
    for sender, receiver in (near, far), (far, near):
        started_s = time.monotonic()
        sender.sendall(b"x")
        assert receiver.recv(1) == b"x"
        assert time.monotonic() - started_s > 0.0299


def test_only_bytes_between_sites_are_delayed(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as here, socket.create_server(("127.0.0.1", 0)) as there:
        addresses = [own_address(), address_of(here), address_of(there)]
        with relay(tmp_path, addresses, {}, sites="aab", round_trip_ms=1000) as fleet:
            local, remote = (Network(fleet, each, None).connect("broker-1") for each in (here, there))
            started_s = time.monotonic()
            remote[0].sendall(b"x")
            time.sleep(0.02)
            local[0].sendall(b"y")
            assert select.select([local[1], remote[1]], [], [])[0] == [local[1]]
            assert remote[1].recv(1) == b"x" and time.monotonic() - started_s > 0.499


@pytest.mark.parametrize("dialler", ["far-1", "fast-1", "broker-2", "client"])
def test_streams_arrive_whole_both_ways_and_then_end(network, dialler):
    chance = random.Random(1)
    ends = [end for _ in range(4) for end in network.connect(dialler)]
    sent = [chance.randbytes(size) for size in (0, 1, 9_000_000, 1500, 131_072, 6_000_001, 70_000, 0)]
    with ThreadPoolExecutor(16) as pool:
        sending = pool.map(send_and_end, ends, sent)
        received = [hashlib.sha256(data).digest() for data in pool.map(read_to_end, ends)]
        list(sending)
    assert received == [hashlib.sha256(sent[index ^ 1]).digest() for index in range(8)]


def test_a_suppliers_hosts_share_its_rate_and_their_bytes_are_counted(network):
    nears, fars = zip(network.connect("slow-1"), network.connect("slow-2"), strict=True)
    started_s = time.monotonic()
    with ThreadPoolExecutor(4) as pool:
        pool.map(send_and_end, nears, [bytes(1_000_000)] * 2)
        assert [len(data) for data in pool.map(read_to_end, fars)] == [1_000_000] * 2
    assert time.monotonic() - started_s > 2_000_000 * 8 / 40e6
    traffic = network.fleet.traffic()
    assert (traffic["slow"].sent_bytes, traffic["slow"].received_bytes) == (2_000_000, 0)
    assert traffic["far"].sent_bytes == 0


def test_a_reader_that_stops_holds_up_its_sender_and_nobody_else(network):
    near, _far = network.connect("fast-1")
    near.settimeout(1)
    with pytest.raises(TimeoutError):
        for _ in range(64):
            near.sendall(bytes(1 << 20))
    other, other_far = network.connect("fast-2")
    other.sendall(b"x")
    assert other_far.recv(1) == b"x"


@pytest.mark.parametrize("name", ["far", "far-1", "broker-1"])
def test_nothing_passes_a_cut_and_all_of_it_follows_the_heal(network, name):
    near, far = network.connect("far-1")
    network.fleet.cut(name)
    send_and_end(near, b"up")
    far.sendall(b"down")
    late = ask_relay(network.fleet, "far-1", network.address)
    assert is_quiet(near, far, late, network.listener)
    network.fleet.heal(name)
    assert read_to_end(far) == b"up"
    assert near.recv(10) == b"down"
    assert late.recv(100).startswith(b"HTTP/1.1 200")


def test_a_reset_does_not_pass_a_cut(network):
    near, far = network.connect("far-1")
    network.fleet.cut("far-1")
    far.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    far.close()
    near.sendall(b"anybody there?")
    assert is_quiet(near)
    network.fleet.heal("far-1")
    assert near.recv(1) == b""


def test_a_cut_broker_loses_peers_and_clients_but_a_cut_host_only_itself(network):
    peer, client, neighbour = map(network.connect, ["broker-2", "client", "far-2"])
    network.fleet.cut("far-1")
    neighbour[0].sendall(b"x")
    assert neighbour[1].recv(1) == b"x"
    network.fleet.cut("broker-1")
    peer[0].sendall(b"x")
    client[1].sendall(b"x")
    assert is_quiet(*peer, *client)


def test_only_the_fleets_nodes_dial_and_only_its_addresses(network):
    def status(dialler, address):
        return int(ask_relay(network.fleet, dialler, address).recv(100).split()[1])

    vault = address_of(network.vault)
    assert status("stranger", network.address) == 407
    assert status("far-1", vault) == status("client", vault) == 403
    assert status("slow-1", vault) == 200
    assert status("far-1", network.fleet.layout.brokers["broker-2"]) == 502


def test_a_plain_request_reaches_the_suppliers_vault(network):
    host, port = network.fleet.layout.relay.split(":")
    request = (
        f"PUT http://{address_of(network.vault)}/bucket/key HTTP/1.1\r\nHost: vault\r\n"
        "Proxy-Authorization: Basic c2xvdy0xOmZsZWV0\r\nContent-Length: 9000\r\n\r\n"  # slow-1:fleet
    ).encode() + bytes(9000)
    with socket.create_connection((host, int(port))) as near:
        send_and_end(near, request)
        assert read_to_end(network.vault.accept()[0]) == request


def test_connections_that_end_in_any_way_leave_no_socket_behind(network):
    keep = [network.connect("fast-1")]  # so that the line's own descriptors exist
    process, chance = network.relay_process(), random.Random(2)
    keep[0][0].sendall(b"x")
    assert keep[0][1].recv(1) == b"x"
    before = process.num_fds()
    for _ in range(150):
        ends = list(network.connect("fast-2"))
        if cut := chance.random() < 0.3:
            network.fleet.cut("fast-2")
        chance.shuffle(ends)
        for end in ends:
            end.send(bytes(chance.choice([0, 10, 30_000])))
        for end in ends:
            end.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", chance.randint(0, 1), 0))
            end.close()
        if cut:
            network.fleet.heal("fast-2")
    while process.num_fds() > before:  # a leak ends in the test's time limit
        time.sleep(0.02)
    assert process.is_running()


def test_a_partition_parts_only_its_groups(network):
    parted, beside = network.connect("far-1"), [network.connect(name) for name in ("far-2", "client")]
    network.fleet.partition(["far-1"], ["broker-1", "far-2"])
    for near, _ in parted, *beside:
        near.sendall(b"x")
    assert [far.recv(1) for _, far in beside] == [b"x", b"x"] and is_quiet(parted[1])
    network.fleet.heal("far-1")
    assert parted[1].recv(1) == b"x"
