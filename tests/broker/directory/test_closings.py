"""What a supplier has closed stays closed until it reopens it: the directory and hosts' watchers alone."""

import pytest
from msgspec import msgpack, structs
from support import toys
from support.closings import WIDE, PolicyHost, Supplier

from convoy.broker.directory import closings
from convoy.broker.directory.entries import (
    GenerationBegun,
    HostLeft,
    ModelKnown,
    Revoked,
    Stated,
)
from convoy.scenario.model.interface import Interface, Variable
from convoy.wire.messages.access_policy import Shared, Statement, Terms, narrowed
from convoy.wire.messages.hosting import Elsewhere, Offered


@pytest.fixture
def ash():
    return Supplier()


def test_one_host_closes_a_model_and_the_same_edit_undone_opens_it(ash):
    one, two = ash.hosts.values()
    ash.settle(one.edit(""))
    ash.settle(two.edit("abc"))
    assert ash.open() == two.serves() == ""
    assert "limited by ash-1" in two.watcher.closed["toy"][0]
    ash.settle(one.edit("abc"))
    assert ash.open("1") == two.serves() == "abc" and not two.watcher.closed


@pytest.mark.parametrize("restored", [("credentials", "data"), ("credentials",), ("data",), ()])
def test_a_wider_file_at_the_start_is_an_edit_only_if_no_folder_was_restored_with_it(ash, restored):
    one, _ = ash.hosts.values()
    backup = dict(one.disk)
    ash.settle(one.edit("a"))
    one.disk |= {key: backup[key] for key in ("customers", *restored)}
    ash.settle(one.start())
    assert ash.open() == one.serves() == ("a" if restored else "ab")


@pytest.mark.parametrize("closer", ["is up", "is down", "is emptied", "is restored", "is revoked"])
def test_reopen_lifts_a_closing_whatever_has_become_of_its_host(ash, closer):
    one, two = ash.hosts.values()
    ash.settle(one.edit("a"))
    backup = dict(one.disk)
    if closer == "is restored":
        ash.settle(one.edit("ac"))
    if closer == "is revoked":
        ash.revoke(one)
    ash.down |= set() if closer == "is up" else {one}
    ash.settle()
    assert two.serves() == "a"
    ash.settle(two.reopen())
    assert two.serves() == "ab"
    if closer != "is revoked":
        one.disk = backup | ({"data": None, "credentials": None} if closer == "is emptied" else {})
        ash.settle(one.start(), ash.down.clear())
        assert (two.serves(), one.serves()) == ("ab", "")
        assert "reopened on another host" in one.watcher.problems["toy"]
        ash.settle(one.edit("ab"))
        assert one.serves() == "ab"


def test_a_restored_host_that_first_hears_a_lagging_broker_closes_nothing_again(ash):
    one, _ = ash.hosts.values()
    ash.settle(one.edit("a"))
    backup, lagging = dict(one.disk), ash.catalogue.statements.greet("ash", one.name)
    ash.settle(one.edit("ab"))
    one.disk = backup
    ash.settle(one.start(), one.watcher.hear("b2", lagging, ["b2"]))
    assert ash.open() == "ab"


def test_data_from_a_closed_time_closes_no_build_that_was_opened_before_it_was_replaced(ash):
    one, _ = ash.hosts.values()
    ash.settle(one.edit(""))
    backup = {key: one.disk[key] for key in ("data", "shelf")}
    ash.settle(one.edit("ab"))
    ash.settle(one.install("2"))
    one.disk |= backup
    ash.settle(one.start())
    assert ash.open("1") == "ab" and one.overruled == {"toy/1"}


def test_a_reopening_that_comes_late_lifts_no_later_closing(ash):
    one, two = ash.hosts.values()
    ash.down = {two}
    ash.settle(two.reopen(), one.edit(""))
    ash.settle(ash.down.clear())
    assert ash.open() == ""


def test_an_edit_that_a_backup_caught_on_its_way_lifts_no_later_closing(ash):
    one, _ = ash.hosts.values()
    ash.settle(one.edit(""))
    one.edit("ab")
    one.store()
    backup = dict(one.disk)
    ash.settle()
    ash.settle(one.edit(""))
    one.disk = backup
    ash.settle(one.start())
    assert ash.open() == ""


@pytest.mark.parametrize("was_lifted", [False, True])
def test_a_host_that_opens_and_closes_again_while_cut_off_has_closed(ash, was_lifted):
    one, two = ash.hosts.values()
    ash.settle(one.edit(""))
    ash.settle(was_lifted and two.reopen())
    ash.settle(one.edit("ab"), one.edit(""))
    assert ash.open() == ""


def test_a_build_stays_closed_though_no_broker_saw_its_model_closed(ash):
    one, two = ash.hosts.values()
    ash.settle(one.edit(""), one.install("2"), one.edit("ab"))
    assert (one.serves(), two.serves()) == ("ab", "")
    assert "keeps the limits with which it left ash-1" in two.watcher.closed["toy"][0]
    ash.settle(one.install("1"))
    assert one.serves() == "", "a file that comes back is no act"
    ash.settle(one.reopen())
    assert (one.serves(), two.serves()) == ("ab", "ab")


def test_reopen_opens_no_build_but_the_one_in_its_hosts_folder(ash):
    one, _ = ash.hosts.values()
    ash.settle(one.edit(""))
    ash.down = set(ash.hosts.values())
    ash.settle(ash.add("ash-3", build="2").reopen())
    assert (ash.open("1"), ash.open("2")) == ("", "ab")


def test_a_build_that_was_rolled_back_to_follows_its_models_policy_again(ash):
    for act, argument in ("install", "2"), ("install", "1"), ("edit", "abc"):
        ash.settle(*(getattr(host, act)(argument) for host in ash.hosts.values()))
    assert (ash.open("1"), ash.open("2")) == ("abc", "ab")


def test_a_retired_host_that_agreed_with_the_others_stands_in_no_later_edits_way(ash):
    one, two = ash.hosts.values()
    ash.revoke(one)
    ash.settle(two.edit("abc"))
    assert two.serves() == "abc"


def test_a_build_keeps_its_terms_once_all_its_hosts_are_revoked():  # bug 252
    ash = Supplier(hosts=1)
    ash.settle(ash.hosts["ash-1"].edit("a"))
    ash.revoke(ash.hosts["ash-1"])
    ash.settle(ash.add("ash-2", build="2").reopen())
    assert (ash.open("1"), ash.open("2")) == ("a", "ab")


def test_a_host_states_again_what_restored_brokers_have_lost(ash):
    one, _ = ash.hosts.values()
    backup = list(ash.log)
    ash.settle(one.edit("a"))
    ash.settle(one.install("2"))
    ash.settle(one.edit("b"))
    ash.restore(backup)
    ash.settle(one.start())
    assert (ash.open("1"), ash.open("2")) == ("", "b")


@pytest.mark.parametrize("meanwhile", ["is reopened", "is closed alike", "is forgotten"])
def test_a_lapsed_host_brings_back_no_limit_that_was_lifted(ash, monkeypatch, meanwhile):  # bug 2051
    one, pod = ash.hosts.values()
    ash.settle(pod.edit("a"))
    if meanwhile == "is closed alike":
        ash.settle(one.edit("a"))
    monkeypatch.setattr(closings, "_UNHELD_SUBJECTS", 0)
    ash.down = {one, pod} if meanwhile == "is forgotten" else {pod}
    ash.save(*(HostLeft("ash", host.name) for host in ash.hosts.values() if host in ash.down))
    ash.catalogue.statements.forget(lambda *_: True)
    if meanwhile == "is reopened":
        ash.settle(one.reopen())
    ash.settle(pod.start(), ash.down.clear())
    ash.settle(one.edit("ab"))
    assert (one.serves(), pod.serves()) == (("ab", "") if meanwhile == "is reopened" else ("a", "a"))


def test_no_number_of_later_builds_opens_one_that_a_host_still_has(ash, monkeypatch):  # bug 547
    monkeypatch.setattr(closings, "_UNHELD_SUBJECTS", 5)
    one, two = ash.hosts.values()
    ash.down = {two}
    ash.settle(one.edit(""))
    for number in range(2, 30):
        ash.settle(one.install(str(number)), one.edit("ab" + chr(0x100 + number)))
        one.disk["shelf"] = {}
    ash.settle(ash.down.clear())
    assert (one.serves(), two.serves()) == ("ab", "")
    assert len(ash.directory.suppliers.closings["ash"].by_subject) == 2 + 5


def test_too_many_different_closings_become_one_that_admits_nobody(ash):
    one, two = ash.hosts.values()
    for number in range(40):
        one.disk |= {"customers": "ab" + chr(0x100 + number), "data": None}
        ash.settle(one.start())
    assert ash.open() == "" and len(ash.directory.suppliers.closings["ash"].by_subject["toy"]) < 20
    ash.settle(two.reopen())
    assert ash.open() == "ab"


def test_no_word_of_a_broker_opens_more_than_the_hosts_file():
    host = PolicyHost("ash-1", lambda _: None, "a")
    wide = [Shared(subject, Terms(("a", "b")), ("ash-1",)) for subject in ("toy", "toy/1")]
    forged = Statement(9, {"toy": WIDE}, files=("toy/1",), reopened={"toy/1": (9, 9)})
    host.watcher.hear("b1", Elsewhere(wide, forged, (9, 9), [], 9), ["b1"])
    assert host.serves() == "a" and not host.statement.reopened


def test_a_host_with_a_closed_builds_file_does_not_hide_the_successor(ash):
    one, two = ash.hosts.values()
    ash.settle(one.edit(""), one.install("2"), one.edit("ab"))
    for host in two, one:
        interface = structs.replace(toys.interface("ash"), sha256=host.disk["build"])
        ash.catalogue.offer(host.name, [Offered(interface, 1e-6, 1)])
        ash.save(*ash.catalogue.news())
    (version,) = ash.catalogue.visible("a")["ash/toy"]
    assert msgpack.decode(version, type=Interface).sha256 == "2"


def stated_by_0_5(host, revision, terms, *builds):
    return Stated("ash", host, Statement(revision, terms, builds=tuple(f"toy/{each}" for each in builds)), 0)


@pytest.mark.parametrize("closer", ["remembered it", "forgot it", "was revoked"])
def test_the_upgrade_opens_no_build_that_0_5_had_closed(closer):
    log = [
        stated_by_0_5("ash-1", 1, {"toy": WIDE}, 1),
        stated_by_0_5("ash-9", 1, {"toy": Terms()}, 1),
        stated_by_0_5("ash-9", 2, {"toy": WIDE, "toy/1": Terms()}, 1, 2),
    ]
    if closer == "forgot it":
        log.append(stated_by_0_5("ash-9", 3, {"toy": WIDE}, 2))
    if closer == "was revoked":
        log.append(Revoked("ash", "ash-9", 0.0, "nonce"))
    ash = Supplier(1, log)
    assert (ash.hosts["ash-1"].serves(), ash.open("2")) == ("", "ab")


def test_the_upgrade_opens_no_model_and_closes_none_that_0_5_had_opened():
    closed = [stated_by_0_5(name, 1, {"toy": Terms(("a",))}, 1) for name in ("ash-1", "ash-9")]
    assert Supplier(1, closed[:1]).open("1") == "a", "its file was widened during the upgrade"
    opened = [*closed, stated_by_0_5("ash-1", 2, {"toy": WIDE}, 1)]
    assert Supplier(1, [*opened, Revoked("ash", "ash-9", 0.0, "nonce")]).open("1") == "ab"
    assert Supplier(1, [*opened, Revoked("ash", "ash-9", 0.0, "nonce", True)]).open("1") == "a"


def test_a_build_of_0_4_keeps_what_it_last_published():  # bug 175
    whole = structs.replace(toys.interface("ash"), sha256="0", parameters=(Variable("p"), Variable("secret")))
    whole = structs.replace(whole, outputs=tuple(structs.replace(v, start=None) for v in whole.outputs))
    published = structs.replace(whole, customers=("a",), parameters=whole.parameters[:1])
    ash = Supplier(1, [ModelKnown("ash/toy", (msgpack.encode(published),))])
    assert narrowed(whole, ash.directory.suppliers.closings["ash"].terms_of("toy/0")) == published
    assert ash.add("ash-2", build="0").serves() == "ab", "it is still the owner's file there"


def test_what_an_earlier_releases_override_put_on_hold_stays_closed_until_it_is_reopened(ash):
    host = ash.hosts["ash-1"]
    ash.save(GenerationBegun((1, b"nonce")))
    ash.settle()
    assert not any(each.serves() for each in ash.hosts.values())
    ash.settle(host.reopen())
    assert {each.serves() for each in ash.hosts.values()} == {"ab"}
    ash.restore(ash.log)
    assert ash.open("1") == "ab"


def recover(ash, *hosts):
    """The new cluster's directory is empty. Each host moves with its disks as they are, one after another."""
    ash.restore([])
    ash.down = set(ash.hosts.values())
    for host in hosts:
        move(ash, host)


def move(ash, host):
    host.cluster += " recovered"
    ash.down.remove(host)
    ash.settle(host.start())


@pytest.mark.parametrize("order", [1, -1])
def test_a_closed_model_stays_closed_after_a_recovery(ash, order):  # bug 842
    one, two = ash.hosts.values()
    ash.settle(one.edit("a"))
    recover(ash, *[one, two][::order])
    assert ash.open("1") == one.serves() == two.serves() == "a"
    ash.settle(one.edit("ab"))
    assert ash.open("1") == two.serves() == "ab"


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("other", ["heard it", "was down"])
def test_a_closed_build_stays_closed_after_a_recovery(ash, order, other):  # bug 842
    one, two = ash.hosts.values()
    ash.down = {two} if other == "was down" else set()
    for act, argument in (one.edit, "a"), (one.install, "2"), (one.edit, "ab"):
        ash.settle(act(argument))
    recover(ash, *[one, two][::order])
    assert (ash.open("1"), two.serves(), ash.open("2"), one.serves()) == ("a", "a", "ab", "ab")
    ash.settle(two.reopen())
    assert two.serves() == "ab"


@pytest.mark.parametrize("closer", ["has not moved yet", "has dropped the build"])
def test_a_host_brings_the_closings_that_it_has_heard_to_a_recovered_cluster(ash, closer):  # bug 4247
    one, two = ash.hosts.values()
    for act, argument in (one.edit, "a"), (one.install, "2"), (one.edit, "ab"):
        ash.settle(act(argument))
    if closer == "has dropped the build":
        del one.disk["shelf"]["toy/1"]
        ash.settle(one.start())
    assert two.serves() == "a"
    recover(ash, *[one] * (closer == "has dropped the build"), two)
    assert two.serves() == "a"


@pytest.mark.parametrize("lifted_by", ["an edit", "reopen"])
def test_a_host_that_moves_late_brings_back_no_closing_that_was_lifted(ash, lifted_by):
    one, two, three = *ash.hosts.values(), ash.add("ash-3")
    ash.settle(one.edit("a"))
    recover(ash, two, *[one] * (lifted_by == "an edit"))
    assert two.serves() == "a"
    ash.settle(one.edit("ab") if lifted_by == "an edit" else two.reopen())
    move(ash, three)
    assert two.serves() == three.serves() == "ab"


def test_a_closing_that_a_host_brings_holds_before_it_is_saved_and_through_a_second_move(ash):
    one, two = ash.hosts.values()
    ash.settle(one.edit("a"))
    recover(ash)
    three = ash.add("ash-3")
    two.cluster = "second"
    ash.down.remove(two)
    two.start()
    assert two.serves() == "a"
    ash.settle(saves=False)
    assert two.serves() == three.serves() == "a"
    recover(ash, two)
    assert ash.open("1") == two.serves() == "a"


def test_a_host_remembers_a_closing_that_a_lagging_broker_lacks(ash):
    one, two = ash.hosts.values()
    lagging = ash.catalogue.statements.greet("ash", two.name)
    ash.settle(one.edit("a"))
    two.start()
    two.watcher.hear("b2", lagging, ["b2"])
    two.store()
    recover(ash, two)
    assert two.serves() == "a"


def test_no_inherited_closing_is_forgotten_before_its_builds_host_has_moved(ash, monkeypatch):
    one, two = ash.hosts.values()
    ash.settle(one.edit("a"), one.install("2"), one.edit("ab"))
    del one.disk["shelf"]["toy/1"]
    monkeypatch.setattr(closings, "_UNHELD_SUBJECTS", 0)
    recover(ash, one, two)
    assert two.serves() == "a"
