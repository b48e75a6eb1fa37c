"""Which models the brokers know of."""

import tracemalloc

import pytest
from msgspec import Raw, msgpack, structs
from support import toys

from convoy.broker.directory import catalogue as catalogue_module
from convoy.broker.directory.catalogue import Catalogue
from convoy.broker.directory.state import Directory
from convoy.broker.submit.resolving import Order, pieces
from convoy.host.links.offer_sender import OfferSender
from convoy.scenario.model import patterns
from convoy.scenario.model.interface import Interface, Variable
from convoy.wire.formats.packed_batch import pack_scenarios
from convoy.wire.messages.access_policy import Statement, Terms
from convoy.wire.messages.hosting import Offer, Offered
from convoy.wire.messages.offers import Kept, Output, outputs_of


def test_hosts_are_counted_by_build_and_platform():  # bug 728
    catalogue, interface = Catalogue(Directory({})), toys.interface("ash")
    changes = {}, {}, {"exact_state": not interface.exact_state}, {"platform": "other"}, {"sha256": "f" * 64}
    for number, change in enumerate(changes):
        catalogue.offer(f"ash-{number}", [Offered(structs.replace(interface, **change), 1e-6, 1)])
    assert catalogue.hosts_offering(interface.model) == 3


def test_a_model_is_remembered_though_its_host_leaves_before_the_directory_has_it():
    directory, interface = Directory({}), toys.interface("ash")
    catalogue = Catalogue(directory)
    catalogue.offer("ash-1", [Offered(interface, 1e-6, 1)])
    catalogue.offer("ash-1", [])
    assert catalogue.visible(None) == {interface.model: [msgpack.encode(interface)]}
    assert catalogue.hosts_offering(interface.model) == 0
    (entry,) = catalogue.news()
    directory.apply(1, entry)
    assert not list(catalogue.news())
    assert Catalogue(directory).visible(None) == {interface.model: [msgpack.encode(interface)]}


def model(name, **changes):
    return Offered(structs.replace(toys.interface("ash"), name=name, **changes), 1e-6, 1)


def test_an_oversized_model_is_left_out_of_an_offer_which_counts_only_once_it_is_whole():
    large = [model(f"large{n}", description="x" * 700_000) for n in range(5)]
    bad = [model("huge", description="x" * (5 << 20))]
    sender, parts = OfferSender(), []
    sender.offer(Offer([*bad, *large], 1.0, 1))
    catalogue = Catalogue(Directory({}))
    while not isinstance(last := next(sender.due()), Offer):
        parts.append(last)
        catalogue.offers.take_ahead("ash", "ash-1", last.encoded)
        sender.hear(catalogue.offers.answer("ash", "ash-1"))
    assert len(parts) == 3 and not catalogue.visible(None)
    outputs = msgpack.encode([(each.name, each.shape, each.cells) for each in toys.interface("ash").outputs])
    dropped = {"inputs": (), "outputs": (), "parameters": (), "customers": ()}
    dropped |= {"description": "", "version": "", "fmi_version": ""}
    assert catalogue.hear("ash", "ash-1", last).models == [
        Kept(structs.replace(each.interface, **dropped), 1e-6, 1, encoded_outputs=outputs) for each in large
    ]
    assert list(catalogue.visible(None)) == [each.interface.model for each in large]


def test_a_part_of_an_offer_is_forgotten_with_its_link():
    catalogue = Catalogue(Directory({}))
    catalogue.offers.gather("ash", "ash-1", [model("withdrawn")])
    catalogue.offer("ash-1", [])
    assert catalogue.hear("ash", "ash-1", Offer([], 1.0, 1)).models == []


def test_a_policy_that_lists_names_needs_no_pattern_and_is_applied_once(monkeypatch):
    names = tuple(f"cell[{number}].t" for number in range(1400))
    variables = tuple(map(Variable, names))
    statement = Statement(1, {"wide": Terms(("*",), names[2:], names[1:])})
    catalogue = Catalogue(Directory({}))
    monkeypatch.setattr(patterns, "re", None)
    wide = model("wide", outputs=variables, parameters=variables)
    catalogue.hear("ash", "ash-1", Offer([wide], 1.0, 1, statement))
    (version,) = catalogue.visible("korvath")["ash/wide"]
    shown = msgpack.decode(version, type=Interface)
    assert (shown.outputs, shown.parameters) == (variables[1:], variables[2:])
    monkeypatch.setattr(catalogue_module, "narrowed", None)
    catalogue.offer("birch-1", [])
    assert catalogue.visible("korvath")["ash/wide"] == [version]


NAMES = tuple(f"{number:x}" for number in range(20_000))


@pytest.fixture
def traced():
    tracemalloc.start()
    yield tracemalloc.get_traced_memory
    tracemalloc.stop()


@pytest.mark.parametrize("many", ["inputs", "outputs", "parameters", "customers"])
def test_models_on_offer_and_remembered_take_a_few_times_their_size(many, traced):
    catalogue, sent_bytes = Catalogue(Directory({})), 0
    for number in range(4):  # each offer replaces the last
        listed = NAMES if many == "customers" else tuple(Variable(f"_{name}") for name in NAMES)
        sent = msgpack.encode(Offer([model(f"m{number}", **{many: listed})], 1.0, 1))
        offer = catalogue.hear("ash", "ash-1", msgpack.decode(sent, type=Offer))
        sent_bytes += len(sent)
        del listed, sent
    assert len(catalogue.visible(None)) == 4 and len(offer.models) == 1
    assert traced()[0] < 5 * sent_bytes


@pytest.mark.parametrize("field", ["description", "version", "fmi_version", "scouts_problem"])
def test_a_long_text_with_one_wide_character_is_kept_only_as_it_was_sent(field, traced):
    sent = msgpack.encode(Offer([model("m", **{field: "x" * 1_000_000 + "\U0001f697"})], 1.0, 1))
    catalogue, before_bytes = Catalogue(Directory({})), traced()[0]
    offer = catalogue.hear("ash", "ash-1", msgpack.decode(sent, type=Offer))
    assert traced()[0] - before_bytes < 2 * len(sent)
    assert catalogue.visible(None) == {
        "ash/m": [msgpack.encode(msgpack.decode(sent, type=Offer).models[0].interface)]
    }
    assert len(offer.models) == 1


@pytest.mark.parametrize("field", ["name", "sha256", "platform"])
def test_a_model_is_left_out_if_a_text_that_placement_needs_is_longer_than_any_hosts(field):
    sound = model("n" * 255, platform="p" * 255)
    odd = structs.replace(sound, interface=structs.replace(sound.interface, **{field: "x" * 1024}))
    held = Catalogue(Directory({})).hear("ash", "ash-1", Offer([odd, sound], 1.0, 1)).models
    assert len(held) == 1 and getattr(held[0].interface, field) == getattr(sound.interface, field)


@pytest.mark.parametrize("flag", [None, "scouts", "exact_state", "repeatable", "own_process"])
def test_placement_keeps_a_models_build_platform_and_abilities(flag):
    flags = {"repeatable": False} | ({flag: True} if flag else {})
    interface = Interface("ash", "m", "a" * 64, "aarch64-linux", "", customers=(), **flags)
    figures = 2e-6, 3, False, 4, 5
    offer = Offer([Offered(interface, *figures)], 1.0, 1)
    held = Catalogue(Directory({})).hear("ash", "ash-1", offer).models
    assert held == [Kept(interface, *figures, encoded_outputs=msgpack.encode([]))]


def test_placement_keeps_an_offers_outputs_and_figures():
    offered = structs.replace(model("m", outputs=(Variable("y", shape=(2, 3), cells=6),)), seats=2)
    (held,) = Catalogue(Directory({})).hear("ash", "ash-1", Offer([offered], 1.0, 1)).models
    assert (outputs_of(held), held.seats, held.interface.model) == ([Output("y", (2, 3), 6)], 2, "ash/m")


def test_a_misspelt_model_is_refused_without_decoding_the_others(traced):
    wide = Raw(msgpack.encode([model("toy", outputs=tuple(map(Variable, NAMES))).interface]))
    order = Order(
        pack_scenarios([toys.ring(["asj"], 5)]), {"ash/toy": wide}, {}, "k", "", 0.0, 0, False, False
    )
    tracemalloc.reset_peak()
    (stopped,) = pieces(order)
    assert 'did you mean "ash/toy"?' in stopped.reason
    assert traced()[1] < 5 * len(wide)


@pytest.mark.parametrize("how", ["a host withdraws it", "no host has it", "its host is away"])
def test_a_replaced_version_is_remembered_for_an_outage_only_while_a_host_may_have_it(how):
    directory, new = Directory({}), model("lag", sha256="b" * 64)
    old = structs.replace(model("lag", sha256="a" * 64), current=False)
    catalogue = Catalogue(directory)

    def offer(host, *models):
        catalogue.hear("ash", host, Offer(list(models), 1.0, 1, Statement(1, {"lag": Terms(("*",))})))
        for entry in [*catalogue.statements.news(), *catalogue.news()]:
            directory.apply(directory.version + 1, entry)

    offer("ash-1", new, old)
    offer("ash-2", new)
    if how == "a host withdraws it":
        catalogue.offer("ash-2", [])
        offer("ash-1", new)
    else:
        catalogue = Catalogue(directory)
        for host in ["ash-2"] + ["ash-1"] * (how == "no host has it"):
            offer(host, new)
    assert len(Catalogue(directory).versions("ash/lag")) == 1 + (how == "its host is away")


@pytest.mark.parametrize("why", ["a stand-in", "a returning build", "a draining host"])
def test_a_versions_build_is_read_once_and_without_its_variables(why, monkeypatch):
    directory, new = Directory({}), model("lag", sha256="b" * 64)
    old = structs.replace(model("lag", sha256="a" * 64), current=False)
    catalogue = Catalogue(directory)
    catalogue.hear("ash", "ash-1", Offer([new, old], 1.0, 1))
    directory.apply(1, *catalogue.news())
    types, decode = [], msgpack.decode
    monkeypatch.setattr(msgpack, "decode", lambda data, type: types.append(type) or decode(data, type=type))
    if why == "a stand-in":
        catalogue.hear("ash", "ash-1", Offer([new, old], 1.0, 1, unready=["lag"]))
    elif why == "a returning build":
        catalogue.hear("ash", "ash-1", Offer([new], 1.0, 1, coming=[("lag", "a" * 64)]))
    else:
        catalogue.offer("ash-2", [model("lag", sha256="b" * 64, platform="other")])
        catalogue.note_draining("ash-1", True)
    for _ in range(10):
        list(catalogue.news())
        catalogue.offer("birch-1", [])
    assert 1 <= len(types) <= len(catalogue.versions("ash/lag")) <= 3 and Interface not in types


def test_a_version_is_not_kept_for_its_build_once_it_is_forgotten(traced):
    directory = Directory({})
    catalogue = Catalogue(directory)
    for number in range(20):
        offered = model("lag", sha256=f"{number:064}", description="x" * 500_000)
        for unready in [], ["lag"]:
            catalogue.hear("ash", "ash-1", Offer([offered], 1.0, 1, unready=unready))
            for entry in list(catalogue.news()):
                directory.apply(directory.version + 1, entry)
    assert traced()[0] < 10 * 500_000


@pytest.mark.parametrize("wrong", "az")
def test_a_run_that_pins_a_former_build_gets_the_majoritys(wrong):  # bug 5624
    catalogue = Catalogue(Directory({}))
    for number, rows in enumerate([wrong, "m", "m"]):
        former = model("toy", sha256="e" * 64, platform=f"x86_64/1@names:{rows}")
        catalogue.offer(f"ash-{number}", [model("toy"), structs.replace(former, current=False)])
    platforms = [catalogue._decoded(each).platform for each in catalogue.versions("ash/toy")[1:]]
    assert platforms == ["x86_64/1@names:m", f"x86_64/1@names:{wrong}"]
