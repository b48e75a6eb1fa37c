"""The terms of all a supplier's hosts hold, whichever of them made the offer."""

import pytest
from msgspec import msgpack
from msgspec.structs import replace
from support import toys

from convoy.broker.directory.catalogue import Catalogue
from convoy.broker.directory.entries import Revoked, Stated
from convoy.broker.directory.state import Directory
from convoy.scenario.model.interface import Interface
from convoy.wire.messages.access_policy import Shared, Statement, Terms
from convoy.wire.messages.hosting import Offered

OPEN, STRICT = Terms(customers=("*",), scouts=True), Terms(customers=("korvath",), outputs=())


def offered(*entries):
    directory = Directory({})
    catalogue = Catalogue(directory)
    catalogue.statements.hear("ash", "ash-1", Statement(1, {"toy": OPEN}))
    catalogue.offer("ash-1", [Offered(replace(toys.interface("ash"), scouts=True), 1e-6, 1)])
    for index, entry in enumerate(entries, 1):
        directory.apply(index, entry)
    return catalogue


def stated(revision, terms, model="toy", supplier="ash"):
    return Stated(supplier, f"{supplier}-2", Statement(revision, {model: terms}))


def test_a_host_that_this_broker_never_met_narrows_an_offer():
    catalogue = offered(stated(1, STRICT))
    (version,) = catalogue.visible("korvath")["ash/toy"]
    interface = msgpack.decode(version, type=Interface)
    assert (interface.outputs, interface.scouts, catalogue.visible("rival")) == ((), False, {})


def test_terms_bind_only_their_own_model_and_supplier():
    assert offered(stated(1, STRICT, model="other"), stated(1, STRICT, supplier="birch")).visible("rival")


def test_a_late_entry_undoes_neither_a_newer_one_nor_a_revocation():
    assert not offered(stated(2, STRICT), stated(1, OPEN)).visible("rival")
    assert offered(stated(1, STRICT), Revoked("ash", "ash-2", 0.0), stated(2, STRICT)).visible("rival")


@pytest.mark.parametrize(
    "statement", [Statement(2, {"other": OPEN}), Statement(2, {"toy": OPEN}, ("toy",)), Statement(2, {})]
)
def test_a_model_that_no_host_holds_any_more_is_hidden(statement):
    catalogue = offered()
    catalogue.offer("ash-1", [])
    assert catalogue.visible("rival")
    catalogue.statements.hear("ash", "ash-1", statement)
    assert not catalogue.visible("rival")


def test_a_host_is_told_of_each_change_once_and_only_of_its_own_supplier():
    statements, sent = offered(stated(1, STRICT, supplier="birch")).statements, []
    assert statements.greet("ash", "ash-1").shared == []
    own = Shared("toy", OPEN, ("ash-1",))
    statements.hear("ash", "ash-2", Statement(1, {"toy": STRICT}))
    for _ in range(2):
        statements.tell(lambda host, message: sent.append((host, message.shared + message.unsaved)))
    assert sent == [("ash-1", [own, Shared("toy", STRICT, ("ash-2",))])]
