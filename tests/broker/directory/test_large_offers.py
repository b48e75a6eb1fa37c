"""An offer costs only what has changed, and each supplier's offers have room of their own (bug 963)."""

import random
import tracemalloc

import pytest
from msgspec import msgpack, structs
from support import front, toys
from support.front import Cluster

from convoy.broker.directory import catalogue as catalogue_module
from convoy.broker.directory import offer_store
from convoy.broker.directory.catalogue import Catalogue
from convoy.broker.directory.entries import ModelKnown
from convoy.broker.directory.state import Directory
from convoy.broker.submit.resolving import pieces
from convoy.errors import Refused
from convoy.host.links.offer_sender import OfferSender
from convoy.scenario.model.interface import Variable
from convoy.wire.formats.packed_batch import pack_scenarios
from convoy.wire.messages import offers
from convoy.wire.messages import requests as rq
from convoy.wire.messages.hosting import Interfaces, Offer, Offered

SIZE = 600_000


def model(name, supplier="ash", size=SIZE, **changes):
    interface = structs.replace(toys.interface(supplier), name=name, description="x" * size, **changes)
    return Offered(interface, 1e-6, 1)


class Line:
    """One host's connection to a catalogue."""

    def __init__(self, catalogue, host):
        self.catalogue, self.who, self.sender = catalogue, (host.partition("-")[0], host), OfferSender()
        self.under_way, self.sent_bytes, self.placed = [], 0, []

    def send(self):
        self.under_way += map(msgpack.encode, self.sender.due())

    def deliver(self):
        self.sent_bytes += len(data := self.under_way.pop(0))
        if isinstance(message := msgpack.decode(data, type=Interfaces | Offer), Interfaces):
            self.catalogue.offers.take_ahead(*self.who, message.encoded)
        else:
            self.placed = self.catalogue.hear(*self.who, message).models
        self.sender.hear(self.catalogue.offers.answer(*self.who))
        self.send()

    def settle(self):
        self.send()
        while self.under_way:
            assert not self.sender.is_settled
            self.deliver()
        assert self.sender.is_settled
        return [each.interface.name for each in self.placed]

    def offer(self, *models):
        self.sender.offer(Offer(list(models), 1.0, 1))
        return self.settle()


@pytest.fixture
def catalogue():
    return Catalogue(Directory({}))


@pytest.fixture
def judged(monkeypatch):
    names = []
    monkeypatch.setattr(offer_store, "weigh", lambda each: names.append(each.name) or offers.weigh(each))
    return names


def test_each_interface_is_sent_and_judged_once_as_models_are_added(catalogue, judged):
    odd = (Variable("k", start=float("nan")),)
    line, models = Line(catalogue, "ash-1"), [model(f"m{n}", parameters=odd) for n in range(10)]
    for count in 5, 6, 7, 10, 10:
        assert line.offer(*models[:count]) == judged == [f"m{n}" for n in range(count)]
    assert line.sent_bytes < 10.1 * SIZE


def test_one_message_of_interfaces_is_under_way_at_a_time(catalogue):
    line = Line(catalogue, "ash-1")
    for count in range(4, 8):
        line.sender.offer(Offer([model(f"m{n}") for n in range(count)], 1.0, 1))
        line.send()
    assert len(line.under_way) == 1 and len(line.under_way[0]) < 2.1 * SIZE
    assert len(line.settle()) == 7


def test_hosts_and_the_directory_share_one_copy_of_an_interface(judged, request):
    directory, models = Directory({}), [model(f"m{n}") for n in range(5)]
    catalogue = Catalogue(directory)
    tracemalloc.start()
    request.addfinalizer(tracemalloc.stop)
    for number in range(8):
        Line(catalogue, f"ash-{number}").offer(*models)
    for entry in list(catalogue.news()):
        directory.apply(directory.version + 1, msgpack.decode(msgpack.encode(entry), type=ModelKnown))
    assert not list(catalogue.news()) and len(catalogue.visible("korvath")) == 5
    held_bytes = tracemalloc.get_traced_memory()[0]
    assert held_bytes < 1.2 * 5 * SIZE and len(judged) == 5 and catalogue.hosts_offering("ash/m0") == 8


def test_a_supplier_that_fills_its_room_takes_no_others_and_gets_it_back(catalogue, monkeypatch):
    monkeypatch.setattr(offer_store, "SUPPLIER_BYTES", int(4.5 * SIZE))
    first, second, other = (Line(catalogue, host) for host in ("ash-1", "ash-2", "birch-1"))
    assert first.offer(*map(model, "abc")) == [*"abc"]
    assert second.offer(*map(model, "dea")) == [*"da"]
    assert [name for name, _ in second.sender.lacking] == ["e"]
    assert other.offer(*(model(name, "birch") for name in "abcd")) == [*"abcd"]
    before_bytes = second.sent_bytes
    second.sender.ask_for_room()
    assert second.settle() == second.offer(*map(model, "dea")) == [*"da"]
    assert second.sent_bytes - before_bytes < 2000
    catalogue.offer("ash-1", [])
    second.sender.ask_for_room()
    assert second.settle() == [*"dea"] and not second.sender.lacking


def test_a_changed_interface_that_finds_no_room_does_not_leave_the_old_one_on_offer(catalogue, monkeypatch):
    monkeypatch.setattr(offer_store, "SUPPLIER_BYTES", 3 * SIZE)
    line = Line(catalogue, "ash-1")
    assert line.offer(model("a", size=2 * SIZE)) == ["a"]
    assert line.offer(model("a", size=2 * SIZE, customers=("korvath",))) == []


@pytest.mark.parametrize("seed", range(20))
def test_changes_in_any_order_leave_what_one_whole_offer_would(catalogue, seed, monkeypatch):
    monkeypatch.setattr(offers, "PART_BYTES", 3000)
    dice, line = random.Random(seed), Line(catalogue, "ash-1")
    for _ in range(30):
        names = dice.sample("abcdef", dice.randrange(7))
        models = [model(n, size=dice.choice([1, 1, 4000]), sha256=dice.choice("01") * 64) for n in names]
        line.sender.offer(
            offer := Offer([structs.replace(m, seats=dice.randrange(3)) for m in models], 1.0, 1)
        )
        line.send()
        while line.under_way and dice.random() < 0.7:
            line.deliver()
        if line.sender.is_settled:
            whole = Catalogue(Directory({}))
            assert line.placed == whole.hear(*line.who, offer).models
            assert all(catalogue.versions(f"ash/{n}") == whole.versions(f"ash/{n}") for n in names)
            assert catalogue.offers.answer(*line.who) == whole.offers.answer(*line.who)
    catalogue.offer("ash-1", [])
    assert catalogue.offers.answer(*line.who).room_bytes == offer_store.SUPPLIER_BYTES


@pytest.mark.parametrize(
    "sent", [model("a", "birch").interface, model("a", outputs=(Variable("y", cells=2),)).interface, [1]]
)
def test_what_is_sent_ahead_is_judged_like_any_offer(catalogue, sent):
    Line(catalogue, "birch-1").offer(model("a", "birch"))
    with pytest.raises(Refused):
        catalogue.offers.take_ahead("ash", "ash-1", [msgpack.encode(sent)])


def test_a_request_costs_only_the_models_that_it_uses(monkeypatch):
    cluster, decoded, given, narrowed = Cluster(), [], set(), catalogue_module.narrowed
    for supplier in "vast", "wide", "xylo", "yew":
        cluster.start_host(f"{supplier}-1", model("toy", supplier, 3 << 20).interface)
    cluster.run(10)
    monkeypatch.setattr(
        catalogue_module,
        "narrowed",
        lambda each, terms: decoded.append(each.supplier) or narrowed(each, terms),
    )
    monkeypatch.setattr(front, "pieces", lambda order: given.update(order.models) or pieces(order))
    cluster.submit([toys.ring(["ash", "birch"], 5)], "b1")
    assert "yew-1" in [each.name for each in cluster.demand(rq.GetHosts(), "b1").hosts]
    misspelt = rq.Check(pack_scenarios([toys.ring(["ash", "vasst"], 5)]))
    assert 'did you mean "vast/toy"?' in cluster.refusal(misspelt, "b1")
    assert (decoded, given) == (["ash", "birch"], {"ash/toy", "birch/toy"})
    assert cluster.demand(rq.GetModels(), "b1").next == "yew/toy" and "yew" not in decoded
    runs = cluster.submit([toys.ring(["ash", "yew"], 5)], "b1")
    cluster.until(lambda: cluster.status(runs)[0].state == "finished")
