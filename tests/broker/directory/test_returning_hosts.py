"""What a host brings after a lapse or an accepted loss is neither opened nor closed by that."""

import pytest
from msgspec import msgpack, structs
from support import toys
from support.closings import WIDE, PolicyHost, Supplier

from convoy.broker.directory.entries import GenerationBegun, HostLeft, Stated
from convoy.scenario.model.interface import Interface
from convoy.wire.messages.access_policy import Statement
from convoy.wire.messages.hosting import Offered


@pytest.fixture
def ash():
    return Supplier()


def lapse(ash, host):
    ash.down.add(host)
    ash.save(HostLeft("ash", host.name))
    ash.catalogue.statements.forget(lambda _, name: name == host.name)


def offer(ash, host, **fields):
    ash.catalogue.statements.hear("ash", host.name, host.statement)
    ash.catalogue.offer(host.name, [Offered(structs.replace(toys.interface("ash"), **fields), 1e-6, 1)])


def test_the_upgrade_holds_what_a_host_brings_that_was_given_up():  # bug 2473
    def stated(host, revision, **fields):
        return Stated("ash", host, Statement(revision, {"toy": WIDE}, files=("toy/1",), **fields), 0)

    generation = 1, b"nonce"
    log = [stated("ash-1", 1), stated("ash-2", 1), GenerationBegun(generation)]
    ash = Supplier(0, [*log, stated("ash-1", 2, generation=generation, reopened={"toy/1": (0, 3)})])
    ash.catalogue.statements.note_generation(generation)
    assert ash.add("ash-1", build="3").serves() == "ab"
    spare = ash.add("ash-2", build="2")
    assert spare.serves() == ""
    ash.settle(spare.reopen())
    assert spare.serves() == "ab"


def test_a_loss_holds_what_a_lapsed_host_brings(ash):  # bug 2474
    one, spare = ash.hosts.values()
    lapse(ash, spare)
    ash.accept_loss(list(ash.log))
    ash.settle(one.reopen())
    spare.other_models = ["secret"]
    ash.settle(spare.start(), ash.down.clear())
    assert spare.on_hold == {"secret"}


@pytest.mark.parametrize("is_lifted", [False, True])
def test_a_build_that_a_lapsed_host_replaced_keeps_only_the_limits_in_force(ash, is_lifted):  # bug 2471
    one, pod = ash.hosts.values()
    ash.settle(pod.edit("a"))
    lapse(ash, pod)
    ash.settle(is_lifted and one.reopen())
    ash.settle(pod.install("2"), ash.down.clear())
    ash.settle(pod.edit("ab"))
    assert (ash.open("1"), ash.open("2")) == ("ab" if is_lifted else "a", "ab")


def test_a_model_that_is_newer_than_the_backup_is_not_shown_until_it_is_reopened(ash):  # bug 2470
    one, spare = ash.hosts.values()
    ash.down = {spare}
    ash.accept_loss(list(ash.log))
    spare.other_models = ["secret"]
    spare.start()
    spare.watcher.hear("b1", ash.catalogue.statements.greet("ash", spare.name), ["b1"])
    offer(ash, one)
    offer(ash, spare, name="secret")
    assert list(ash.catalogue.visible("a")) == ["ash/toy"], "its statement is not saved yet"
    ash.settle(ash.down.clear())
    assert list(ash.catalogue.visible("a")) == ["ash/toy"]
    ash.settle(spare.watcher.reopen([], ["secret"]))
    assert list(ash.catalogue.visible("a")) == ["ash/secret", "ash/toy"]


def test_a_build_that_is_newer_than_the_backup_is_not_shown_until_it_is_reopened(ash):
    _, spare = ash.hosts.values()
    ash.down = {spare}
    ash.accept_loss(list(ash.log))
    spare.install("2")
    offer(ash, spare, sha256="2")
    ash.save(*ash.catalogue.news())
    ash.settle(ash.down.clear())
    ash.catalogue.offer(spare.name, [])
    shown = ash.catalogue.visible("a").get("ash/toy", ())
    assert "2" not in [msgpack.decode(each, type=Interface).sha256 for each in shown]


@pytest.mark.parametrize(("refused", "served"), [("toy/broken", "ab"), ("toy/2", "")])
def test_a_file_that_is_mended_after_the_reopening_is_not_held(ash, refused, served):  # bug 2472
    one, two = ash.hosts.values()
    two.is_prepared, two.refused = False, {"toy": refused}
    ash.settle(two.start())
    ash.accept_loss(list(ash.log))
    ash.settle(one.reopen())
    two.is_prepared, two.refused = True, {}
    ash.settle(two.install("2"))
    assert two.serves() == served


@pytest.mark.parametrize("backup_has_supplier", [True, False])
def test_a_loss_opens_no_closed_model_that_only_a_new_host_brings(ash, backup_has_supplier):
    backup, (one, two) = list(ash.log) if backup_has_supplier else [], ash.hosts.values()
    two.other_models = ["secret"]
    ash.settle(two.edit(""))
    ash.down = {two}
    ash.accept_loss(backup)
    ash.settle(backup_has_supplier and one.reopen())
    new = ash.hosts["ash-3"] = PolicyHost("ash-3", lambda _: None, "ab")
    new.other_models = ["secret"]
    ash.settle(new.start())
    assert "secret" in new.on_hold
    ash.settle(new.watcher.reopen([new.label], ["secret"]))
    assert not new.on_hold


def test_a_new_hosts_build_is_held_while_a_host_that_may_have_closed_it_is_away(ash):  # bug 2310
    one, two = ash.hosts.values()
    ash.down = {two}
    ash.accept_loss(list(ash.log))
    ash.settle(one.reopen())
    assert (ash.add("ash-3").serves(), ash.add("ash-4", build="2").serves()) == ("ab", "")
    ash.revoke(two)
    assert ash.add("ash-5", build="3").serves() == "ab"
