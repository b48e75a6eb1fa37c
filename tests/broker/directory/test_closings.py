"""What a supplier has closed stays closed until it reopens it: the directory and hosts' watchers alone."""

import pytest
from msgspec import msgpack, structs
from support import toys
from support.closings import WIDE, PolicyHost, Supplier

from convoy.broker.directory import closings
from convoy.broker.directory.entries import (
    GenerationBegun,
    HostLeft,
    Invited,
    ModelKnown,
    Revoked,
    Stated,
)
from convoy.broker.directory.identities import Identities
from convoy.scenario.model.interface import Interface, Variable
from convoy.wire.messages.access_policy import FIRST_GENERATION, Heard, Shared, Statement, Terms, narrowed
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


@pytest.mark.parametrize("closer", ["is up", "is emptied", "is late", "is gone", "is revoked", "is restored"])
@pytest.mark.parametrize("other", ["heard it", "was down"])
def test_an_accepted_loss_opens_no_closed_build(ash, closer, other):  # bug 842
    one, two = ash.hosts.values()
    backup, disk = list(ash.log), dict(one.disk)
    ash.down = {two} if other == "was down" else set()
    for act, argument in (one.edit, "a"), (one.install, "2"), (one.edit, "ab"):
        ash.settle(act(argument))
    if closer == "is restored" and other == "heard it":  # or nothing would be left that ever knew of it
        one.disk = disk
    one.disk |= {"data": None, "shelf": {}} if closer == "is emptied" else {}
    ash.down = {one} if closer in ("is late", "is gone", "is revoked") else set()
    for host in one, two:
        host.start()
    ash.accept_loss(backup)
    if closer == "is revoked":
        ash.settle(ash.revoke(one))
    assert two.serves() == "" and "reopen" in two.watcher.problems["toy"]
    if closer not in ("is gone", "is revoked"):
        ash.settle(ash.down.clear())
        assert one.serves() == two.serves() == ""
        assert ash.open("1") == "a" or closer in ("is emptied", "is restored")  # those may have forgotten
    ash.settle(ash.add("ash-3", build="3").reopen())
    assert (two.serves(), ash.hosts["ash-3"].serves()) == ("", "ab")
    ash.settle(two.reopen())
    assert two.serves() == "ab"


def test_a_host_that_comes_after_the_reopening_closes_again_and_its_unknown_build_waits(ash):
    backup, (one, two) = list(ash.log), ash.hosts.values()
    late = ash.add("ash-3", build="3")
    ash.settle(late.edit("a"))
    ash.down = {late}
    ash.accept_loss(backup)
    ash.settle(one.reopen())
    ash.accept_loss(list(ash.log), 2)
    assert one.serves() == two.serves() == ""
    ash.settle(one.reopen())
    late.watcher.hear("b1", ash.catalogue.statements.greet("ash", late.name), ["b1"])
    assert late.serves() == ""
    ash.settle(ash.down.clear())
    assert (one.serves(), two.serves(), late.serves()) == ("a", "a", "")
    ash.settle(late.reopen(), one.install("4"))
    assert one.serves() == late.serves() == "a"


def test_a_loss_holds_the_models_of_a_supplier_that_the_backup_lacks(ash):
    one, two = ash.hosts.values()
    ash.down = {two}
    ash.settle(one.edit("a"))
    ash.down = {one}
    ash.accept_loss([])
    assert two.serves() == ""
    ash.settle(two.reopen())
    assert two.serves() == "ab"


def test_a_loss_opens_nothing_that_an_unknown_host_remembers_closed(ash):  # bug 1601
    backup, ash.down = list(ash.log), set(ash.hosts.values())
    late = ash.add("ash-3")
    ash.settle(late.edit("a"))
    ash.down = {late}
    ash.accept_loss(backup)
    assert "b" not in ash.hosts["ash-1"].serves()


def test_a_loss_opens_nothing_of_a_supplier_that_has_only_short_lived_hosts(monkeypatch):  # bug 1281
    monkeypatch.setattr(Identities, "is_short_lived", lambda *_: True)
    ash = Supplier()
    backup = list(ash.log)
    ash.settle(ash.hosts["ash-1"].edit("a"))
    ash.down = set(ash.hosts.values())
    ash.accept_loss(backup)
    fresh = ash.add("ash-3")
    assert fresh.serves() == "" and "reopen MODEL" in fresh.watcher.problems["toy"]
    ash.settle(fresh.reopen())
    assert fresh.serves() == "ab"


@pytest.mark.parametrize("invited", ["before the backup", "after it"])
def test_a_loss_opens_nothing_that_only_short_lived_hosts_heard_closed(ash, monkeypatch, invited):  # bug 1281
    monkeypatch.setattr(Identities, "is_short_lived", lambda _, __, host: host == "pod")
    lasting, length = set(ash.hosts.values()), len(ash.log) + (invited == "before the backup")
    ash.down = set(lasting if invited == "before the backup" else ())
    ash.settle(ash.save(Invited("token", "host", "ash", 1e18, 9, lapse_s=60)))
    ash.down = lasting
    pod = ash.add("pod")
    ash.settle(pod.edit("a"))
    ash.down = {pod}
    ash.accept_loss(ash.log[:length])
    one = ash.hosts["ash-1"]
    assert one.serves() == "" and "reopen" in one.watcher.problems["toy"]
    ash.settle(one.reopen())
    assert {host.serves() for host in lasting} == {"ab"}


def test_a_loss_brings_back_no_closing_that_was_lifted_before_the_backup(ash):
    one, two = ash.hosts.values()
    ash.settle(one.edit("a"))
    ash.down = {two}
    ash.settle(one.edit("ab"))
    ash.down.clear()
    ash.accept_loss(list(ash.log))
    assert ash.open() == "ab"
    ash.settle(one.reopen())
    assert one.serves() == two.serves() == "ab"


@pytest.mark.parametrize("spare", ["is back first", "is back after a reopening", "is new"])
def test_a_loss_holds_a_model_that_is_newer_than_the_backup(ash, spare):  # bug 2224
    one, two = ash.hosts.values()
    ash.down = {two}
    ash.accept_loss(list(ash.log))
    if spare == "is back after a reopening":
        ash.settle(one.reopen())
    elif spare == "is new":
        two = ash.add("ash-3")
    two.other_models = ["secret"]
    ash.settle(two.start(), ash.down.clear())
    assert "secret" in two.on_hold


def test_a_loss_holds_the_build_that_a_spare_finds_in_its_folder(ash):  # bug 2224
    one, two = ash.hosts.values()
    ash.down = {two}
    ash.accept_loss(list(ash.log))
    ash.settle(one.reopen())
    two.is_prepared = False
    ash.settle(two.start(), ash.down.clear())
    two.is_prepared = True
    ash.settle(two.install("2"))
    assert two.serves() == ""
    ash.settle(two.reopen())
    assert two.serves() == "ab"


def test_what_is_added_after_the_reopening_is_not_held(ash):
    one, two = ash.hosts.values()
    ash.accept_loss(list(ash.log))
    ash.settle(one.reopen())
    two.other_models = ["later"]
    ash.settle(two.start(), two.install("2"))
    assert not two.on_hold and ash.add("ash-3", build="3").serves() == "ab"


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_replaced_build_needs_its_own_reopening_only_if_its_replacement_is_lost(ash, is_lost):  # bug 2227
    backup, (one, two) = list(ash.log), ash.hosts.values()
    ash.settle(one.edit("a"))
    ash.settle(one.install("2"), two.install("2"))
    ash.settle(one.edit("ab"))
    ash.accept_loss(backup if is_lost else list(ash.log))
    ash.settle(one.reopen())
    assert one.on_hold == ({"toy/1"} if is_lost else set())
    assert not is_lost or "MODEL/SHA256" in one.watcher.problems["toy/1"]
    ash.settle(one.watcher.reopen([], ["toy/1"]))
    assert not one.on_hold and (ash.open("1"), ash.open("2")) == ("a", "ab")


@pytest.mark.parametrize("other", ["answered", "was given up", "is awaited"])
def test_the_upgrade_leaves_a_loss_as_protocol_6_had_left_it(other):  # bug 2220
    def stated(host, revision, build=1, **fields):
        return Stated("ash", host, Statement(revision, {"toy": WIDE}, files=(f"toy/{build}",), **fields), 0)

    generation, hosts = (1, b"nonce"), ("ash-1", "ash-2")
    heard = Heard(FIRST_GENERATION, (0, 9), (Shared("toy/0", Terms(("a",)), ("ash-1",)),), hosts)
    log = [stated("ash-1", 1), stated("ash-2", 1, 2), GenerationBegun(generation)]
    log.append(stated("ash-1", 2, generation=generation, recalled=heard))
    if other == "answered":
        log.append(stated("ash-2", 2, 2, generation=generation))
    elif other == "was given up":
        log.append(stated("ash-1", 3, generation=generation, reopened={"toy/1": (0, 4)}))
    ash = Supplier(0, log)
    ash.catalogue.statements.note_generation(generation)
    served = ash.add("ash-1").serves(), ash.add("ash-2", build="2").serves()
    assert served == {"answered": ("ab", "ab"), "was given up": ("ab", ""), "is awaited": ("", "")}[other]
    assert ash.open("0") == "a"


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
    published = structs.replace(whole, customers=("a",), parameters=whole.parameters[:1])
    ash = Supplier(1, [ModelKnown("ash/toy", (msgpack.encode(published),))])
    assert narrowed(whole, ash.directory.suppliers.closings["ash"].terms_of("toy/0")) == published
    assert ash.add("ash-2", build="0").serves() == "ab", "it is still the owner's file there"
