"""What its owner has closed leaves no host: not with a later build, and not through a slip in the file."""

import asyncio
import hashlib
import re
import shutil
from collections import Counter
from unittest.mock import Mock

import msgspec
import pytest
from msgspec import structs
from support.lab import GAIN, U, Y, var
from support.library import hurry, offered, opened, pin, put, refresh_until, settle
from support.supplier import host_config
from support.trust import wait_for

from convoy.broker.directory import catalogue_limit
from convoy.fleet.fleet import Fleet
from convoy.host.models import former, unpacked
from convoy.host.models.model_folder import scan
from convoy.host.models.version import Version
from convoy.host.owner.config import Policy
from convoy.host.policy_watcher import Rulebook
from convoy.scenario.model.plan import GroupSpec, UnitSpec
from convoy.wire.messages.access_policy import Statement, Terms
from convoy.wire.messages.hosting import Elsewhere

OPEN = Policy(customers=("korvath", "rival"))
NARROW = Policy(customers=("korvath",), parameters=())


def interface(library, key):
    return next((each.interface for each in library.offers() if each.interface.sha256 == key[1]), None)


def allows(library, key, customer, **parameters):
    unit = UnitSpec("unit", *key, interface(library, key).platform, parameters, (), ("x",))
    return library.refusal(customer, GroupSpec(0.01, (unit,), 0, 1), Counter()) is None


def is_narrow(library, key):
    """Both in what it publishes and in what it accepts."""
    shown = interface(library, key)
    assert allows(library, key, "korvath")
    refuses = not allows(library, key, "rival") and not allows(library, key, "korvath", x0=1.0)
    return refuses and (shown.customers, shown.parameters) == (("korvath",), ())


async def change(library, config, policy):
    config.defaults = policy
    library.apply_policy()
    await library._tasks.idle()


@pytest.mark.parametrize("when", ["after the new build is ready", "at once", "while the host is down"])
def test_a_replaced_build_does_not_open_with_its_successor(tmp_path, when):
    config = host_config(tmp_path, defaults=NARROW, models_in_vault=False)
    old = put(config, "old")

    async def main():
        library = await opened(config)
        new = put(config, "new")
        if when == "while the host is down":
            library.close()
            config.defaults = OPEN
            library = await opened(config)
        else:
            await settle(library, times=0 if when == "at once" else 2)
            await change(library, config, OPEN)
            assert is_narrow(library, old)
            await settle(library)
        assert is_narrow(library, old) and allows(library, new, "rival", x0=1.0)
        library.close()
        library = await opened(config)
        assert is_narrow(library, old)

        await change(library, config, Policy(customers=()))
        assert not allows(library, old, "korvath")
        await change(library, config, structs.replace(OPEN, seats=3))
        assert is_narrow(library, old) and {offer.seats for offer in library.offers()} == {3}
        put(config, "old")
        await settle(library)
        assert allows(library, old, "rival", x0=1.0), "its owner has put it back"

    asyncio.run(main())


@pytest.mark.parametrize("mark", ["intact", "forged"])
def test_a_build_from_the_vault_keeps_its_terms_or_serves_only_those_who_pin_it(tmp_path, monkeypatch, mark):
    hurry(monkeypatch)
    config = host_config(tmp_path, defaults=NARROW)
    old = put(config, "old")

    async def main():
        library = await opened(config)
        await library._depot._tasks.idle()
        library.close()
        shutil.rmtree(config.data)
        if mark == "forged":
            (path,) = tmp_path.glob("vault/*/models-in-use/*")
            path.write_bytes(path.read_bytes().replace(b"\xa7korvath", b"\xa1*"))
        put(config, "new")
        config.defaults = OPEN
        library = await opened(config)
        pin(library, old)
        await refresh_until(library, lambda: interface(library, old))
        assert allows(library, old, "korvath") and not allows(library, old, "rival")
        assert is_narrow(library, old) or mark == "forged"

    asyncio.run(main())


def as_left_by_0_4(config, index):
    unpacked.write(config.data / "models" / "index", index)
    (config.data / "models" / "former").unlink()


@pytest.mark.parametrize("file", ["replaced before", "replaced meanwhile", "unchanged"])
def test_the_upgrade_opens_no_build_whose_file_is_gone(tmp_path, file):
    config = host_config(tmp_path, defaults=NARROW, models_in_vault=False)
    old = put(config, "old")

    async def main():
        (await opened(config)).close()
        stamp = None if file == "replaced before" else scan(config.models)[old[0]][1]
        index = [{"name": old[0], "sha256": old[1], "stamp": stamp, "needed_at": 1.0}]
        as_left_by_0_4(config, index)
        if file != "unchanged":
            put(config, "new")
        config.defaults = OPEN
        library = await opened(config)
        assert allows(library, old, "rival") == allows(library, old, "korvath") == (file == "unchanged")
        pin(library, old)
        await settle(library)
        assert allows(library, old, "korvath") and allows(library, old, "rival") == (file == "unchanged")
        assert interface(library, old).customers == (OPEN if file == "unchanged" else NARROW).customers

    asyncio.run(main())


LOST_TERMS = pytest.mark.xfail(strict=True, reason="bug 175: a pinned build takes its successor's parameters")


@pytest.mark.parametrize("opens", ["never", "afterwards", pytest.param("before", marks=LOST_TERMS)])
def test_a_build_that_is_pinned_after_the_upgrade_stays_narrow(tmp_path, opens):
    config = host_config(tmp_path, defaults=NARROW, models_in_vault=False)
    old = put(config, "old")

    async def main():
        (await opened(config)).close()
        put(config, "new")
        index = [{"name": old[0], "sha256": old[1], "stamp": None, "needed_at": 1.0}]
        as_left_by_0_4(config, index)
        config.defaults = OPEN if opens == "before" else NARROW
        library = await opened(config)
        pin(library, old)
        await settle(library)
        await change(library, config, NARROW if opens == "never" else OPEN)
        assert is_narrow(library, old)

    asyncio.run(main())


@pytest.mark.parametrize("source", ["its shelf", "the vault"])
@pytest.mark.parametrize("closed_by", ["another host", "this host"])
def test_a_pin_outweighs_only_what_was_last_heard_of_other_hosts(tmp_path, monkeypatch, source, closed_by):
    hurry(monkeypatch)
    closed = Policy(customers=("other",), parameters=())
    config = host_config(tmp_path, defaults=closed if closed_by == "this host" else Policy(customers=("*",)))
    config.elsewhere = {
        "lag": frozenset([Terms(("other",), ()) if closed_by == "another host" else Terms(("*",))])
    }
    old = put(config, "old")

    async def main():
        library = await opened(config)
        await library._depot._tasks.idle()
        library.close()
        if source == "the vault":
            shutil.rmtree(config.data)
        put(config, "new")
        config.defaults, config.elsewhere = OPEN, {}
        library = await opened(config)
        pin(library, old)
        await refresh_until(library, lambda: interface(library, old))
        await settle(library)
        assert allows(library, old, "korvath", x0=1.0) == (closed_by == "another host")
        assert not allows(library, old, "rival") and interface(library, old).parameters == ()

    asyncio.run(main())


def test_nothing_but_its_name_is_published_of_a_closed_model(tmp_path):
    config = host_config(tmp_path, policy={"lagg": Policy(parameters=())})
    key = put(config, "old")

    async def main():
        library = await opened(config)
        assert b"x0" in msgspec.msgpack.encode(library.offers())
        assert config.close_misspelt(library.held())
        library.apply_policy()
        shown = interface(library, key)
        assert offered(library) and not (
            shown.inputs or shown.outputs or shown.parameters or shown.description
        )

    asyncio.run(main())


def test_a_renamed_file_does_not_slip_from_under_its_table(tmp_path):
    config = host_config(tmp_path, policy={"lag": Policy(parameters=())})
    key = put(config, "old")

    async def main():
        library = await opened(config)
        (config.models / "lag.fmu").rename(config.models / "Lag.fmu")
        await settle(library)
        assert offered(library) == [(*key, False)] and "of its own" in library.problems["Lag"]
        config.policy = {"Lag": Policy(parameters=())}
        await settle(library)
        assert ("Lag", key[1], True) in offered(library)

    asyncio.run(main())


def test_no_broker_stores_what_a_misspelt_table_or_a_file_with_an_error_would_hide(lab):
    secret = var("silicon_share", 3, "parameter", 0.0731)
    lab.fmu("battery_cell", [U, Y, secret])
    lab.up(more="[suppliers.s.policy.batery_cell]\nparameters = []")
    file = lab.dir / "nodes/s-1/host.toml"

    def status():
        return lab.convoy("host", "status", "--config", copy).stdout

    sound = file.read_text()
    (copy := file.with_name("sound.toml")).write_text(sound)
    file.write_text(sound + "\n[policy.pump]\nparamters = []\n")
    wait_for(lambda: "paramters" in status())
    lab.fmu("pump", [U, Y, secret])
    wait_for(lambda: "waits until the error" in status() or "s/pump" in lab.convoy("models").stdout)
    file.write_text(sound.replace("batery", "battery") + "\n[policy.pump]\nparameters = []\n")
    wait_for(lambda: all(name in lab.convoy("models").stdout for name in ("s/pump", "s/battery_cell")))
    lab.run({"x": "pump", "y": "battery_cell"})
    stored = b"".join(path.read_bytes() for path in lab.dir.glob("nodes/broker-1/data/*") if path.is_file())
    assert b"battery_cell" in stored and b"silicon_share" not in stored


def older_terms_put_back(tmp_path, check, recalls=False):
    """The owner narrows a build and replaces it. Its earlier terms return to the vault, and a run pins it."""
    config = host_config(tmp_path, defaults=OPEN)
    old = put(config, "old")

    async def main():
        library = await opened(config)
        await library._depot._tasks.idle()
        (path,) = tmp_path.glob("vault/*/models-in-use/*")
        older = path.read_bytes()
        await change(library, config, NARROW)
        await refresh_until(library, lambda: b"rival" not in path.read_bytes())
        agent = Mock(config=config, library=library, statement=None)
        Rulebook(agent).offer()
        library.close()
        await library._depot._tasks.idle()
        shutil.rmtree(config.data)
        path.write_bytes(older)
        put(config, "new")
        config.defaults = OPEN
        library = await opened(config)
        if recalls:
            emptied = Rulebook(Mock(config=config, library=library, statement=None))
            emptied.hear("b1", Elsewhere([], agent.statement), ["b1"])
        pin(library, old)
        await refresh_until(library, lambda: interface(library, old))
        assert allows(library, old, "korvath")
        return check(library, old)

    return asyncio.run(main())


def test_older_terms_in_the_vault_open_a_build_to_no_other_customer(tmp_path, monkeypatch):
    hurry(monkeypatch)
    assert not older_terms_put_back(tmp_path, lambda library, old: allows(library, old, "rival"))


ONLY_THE_VAULT = pytest.mark.xfail(strict=True, reason="bug 252: a revocation lifts the host's policy")


@pytest.mark.parametrize("host", ["emptied", pytest.param("revoked", marks=ONLY_THE_VAULT)])
def test_older_terms_in_the_vault_publish_no_more_of_a_build(tmp_path, monkeypatch, host):
    hurry(monkeypatch)
    assert not older_terms_put_back(
        tmp_path, lambda library, old: allows(library, old, "korvath", x0=1.0), recalls=host == "emptied"
    )


def build(lab, gain):
    lab.fmu("lag", [U, Y, GAIN], step=f"R[2] += {gain} * h; usleep(1000);")
    return hashlib.sha256((lab.folder / "models/s/lag.fmu").read_bytes()).hexdigest()


def current(lab):
    """With the number of hosts that offer it."""
    listed = msgspec.json.decode(lab.convoy("models", "--json").stdout)
    return [(each["sha256"], listed["hosts"]["s/lag"]) for each in listed["models"]]


@pytest.mark.parametrize(
    ("other_host", "closer"),
    [
        ("has a run on it", "stays"),
        ("is down", "stays"),
        ("is down", "is revoked"),
        ("is down", "is emptied"),
        ("is down", "is restored"),
    ],
)
def test_a_build_that_one_host_closed_opens_on_no_other_with_its_successor(lab, other_host, closer):
    old = build(lab, 7)
    lab.up(hosts=2)
    pinning = lab.scenario("old", {"a": ("lag", f'version = "{old}"')})
    if other_host == "is down":
        lab.fleet("kill", "s-2")
    else:
        lab.wait(lab.submit(lab.scenario("long", {"a": "lag"}, stop=100_000)), lambda run: run["saved_step"])
    file = lab.dir / "nodes/s-1/host.toml"
    backup = {
        path: path.read_bytes()
        for path in map(file.with_name("data").joinpath, ("models/index", "models/former"))
    }
    file.write_text(re.sub(r"customers = \[[^]]*\]", "customers = []", opening := file.read_text()))
    wait_for(lambda: not current(lab))
    new = build(lab, 1)
    file.write_text(opening)
    if closer != "stays":  # bug 541
        lab.fleet("start", "s-2")
        wait_for(lambda: current(lab) == [(new, 2)])
        lab.fleet("kill", "s")
    if closer == "is revoked":
        lab.convoy("revoke", "s", "s-1", "--profile", Fleet(lab.dir).operator_profile).check_returncode()
    if closer == "is emptied":
        shutil.rmtree(file.with_name("data"))
    for path in backup if closer == "is restored" else ():  # bug 545
        path.write_bytes(backup[path])
    if closer in ("is emptied", "is restored"):
        lab.fleet("start", "s-1")
        wait_for(lambda: current(lab) == [(new, 1)])
    if other_host == "is down":
        lab.fleet("start", "s-2")
    wait_for(lambda: current(lab) == [(new, 1 if closer == "is revoked" else 2)])
    assert lab.convoy("submit", pinning).returncode == 2
    assert lab.run({"a": "lag"})["a.y"][1] == 0.1


def test_a_replaced_build_stays_closed_if_its_host_is_revoked_before_it_opens_the_successor(lab):  # bug 641
    old = build(lab, 7)
    lab.up(hosts=2)
    lab.fleet("kill", "s-2")
    file = lab.dir / "nodes/s-1/host.toml"
    file.write_text(re.sub(r"customers = \[[^]]*\]", "customers = []", file.read_text()))
    wait_for(lambda: not current(lab))
    new = build(lab, 1)
    wait_for(lambda: any(new.encode() in path.read_bytes() for path in lab.dir.glob("nodes/b*/data/logs.*")))
    lab.fleet("kill", "s-1")
    lab.convoy("revoke", "s", "s-1", "--profile", Fleet(lab.dir).operator_profile).check_returncode()
    lab.fleet("start", "s-2")
    wait_for(lambda: current(lab) == [(new, 1)])
    assert lab.convoy("submit", lab.scenario("old", {"a": ("lag", f'version = "{old}"')})).returncode == 2
    assert lab.run({"a": "lag"})["a.y"][1] == 0.1


def test_what_another_host_stated_of_a_build_ends_if_the_file_here_outlives_it(tmp_path):
    """As when a model is opened in the middle of a roll-out, and runs then pin the build that is left."""
    config = host_config(tmp_path, defaults=OPEN, models_in_vault=False)
    old = put(config, "old")
    config.elsewhere = {"/".join(old): frozenset([Terms()])}

    async def main():
        library = await opened(config)
        await settle(library)
        put(config, "new")
        await settle(library)
        assert allows(library, old, "rival")
        config.elsewhere = {"/".join(old): frozenset([Terms(), Terms(("korvath",), ())])}
        await change(library, config, OPEN)
        assert is_narrow(library, old)

    asyncio.run(main())


def test_a_host_remembers_the_terms_of_a_models_last_deleted_builds():
    terms = {}
    for number in range(20):
        terms = former.updated(terms, [Version("lag", f"{number:02}", None, (Terms((str(number),)),))])
    assert list(terms) == [f"lag/{number}" for number in range(11, 20)]
    assert former.to_state(terms, {"lag": Terms(("19",), seats=1)}).keys() == terms.keys() - {"lag/19"}
    assert former.to_state(terms, {"pump": Terms()}) == terms


def test_builds_on_a_models_present_terms_push_out_no_closed_one():  # bug 547
    terms = {"lag/closed": Terms()}
    for number in range(20):
        terms = former.updated(terms, [Version("lag", f"{number:02}", None, (Terms(("*",)),))])
    assert list(terms) == ["lag/closed", *(f"lag/{number}" for number in range(11, 20))]


@pytest.mark.xfail(strict=True, reason="bug 547: only so many deleted builds are remembered")
def test_nor_do_any_number_on_other_terms():
    terms = {"lag/closed": Terms()}
    for number in range(20):
        terms = former.updated(terms, [Version("lag", f"{number:02}", None, (Terms((str(number),)),))])
    assert "lag/closed" in terms


def test_builds_of_models_that_are_gone_take_no_room_from_the_others():  # bug 547
    long = Terms(("x" * 400_000,))
    terms = {f"gone{number}/0": long for number in range(20)}
    assert list(former.to_state(terms, {"lag": Terms(("x" * 2_000_000,))})) == ["gone18/0", "gone19/0"]


async def emptied_host(config, *heard):
    """Returns its library and its rulebook, which has heard these statements of an earlier life."""
    library = await opened(config)
    rulebook = Rulebook(Mock(config=config, library=library, statement=None))
    for statement in heard:
        rulebook.hear("b1", Elsewhere([], statement), ["b1"])
        await settle(library)
    return library, rulebook


def stated_by(config, library, revision):
    Rulebook(agent := Mock(config=config, library=library, statement=None)).offer()
    return structs.replace(agent.statement, revision=revision)


@pytest.mark.parametrize(
    "trouble",
    ["many builds", "many closed builds", "no files", "lagging", "lagging, restart", "lagging last"],
)
def test_an_emptied_host_states_again_that_it_closed_a_build(tmp_path, trouble):  # bug 547
    config = host_config(tmp_path, defaults=OPEN, models_in_vault=False)
    label = "/".join(put(config, "old"))

    async def main():
        library = await opened(config)
        before = stated_by(config, library, 5)
        wide = library.former.terms[label]
        await change(library, config, NARROW)
        narrow = library.former.terms[label]
        if "many" in trouble:  # their labels sort after any other
            earlier = {f"lag/z{number}": narrow if "closed" in trouble else wide for number in range(8)}
            library.former.terms = earlier | library.former.terms
        put(config, "new")
        if trouble != "many closed builds":
            await settle(library)
            await change(library, config, OPEN)
        after = stated_by(config, library, 6)
        library.close()
        shutil.rmtree(config.data)
        config.defaults = OPEN
        heard = {"lagging": [before, after], "lagging last": [after, before]}.get(trouble, [after])
        if trouble == "no files":
            (config.models / "lag.fmu").unlink()
            library, _ = await emptied_host(config, after)
            heard = [stated_by(config, library, 7)]
            assert heard[0].terms.get(label) == narrow
            library.close()
            put(config, "new")
        if trouble == "lagging, restart":
            (await emptied_host(config, before))[0].close()
        library, _ = await emptied_host(config, *heard)
        assert narrow != wide and stated_by(config, library, 9).terms.get(label) == narrow

    asyncio.run(main())


def test_what_an_emptied_host_has_repeated_of_a_lagging_broker_outweighs_no_better_word(tmp_path):  # bug 547
    config = host_config(tmp_path, defaults=OPEN, models_in_vault=False)
    put(config, "new")

    async def main():
        library, rulebook = await emptied_host(config, Statement(5, {"lag/old": Terms(("*",))}))
        for policy in NARROW, OPEN:
            await change(library, config, policy)
            rulebook.offer()
        repeated = rulebook._agent.statement
        assert repeated.revision > 6
        for statement in repeated, Statement(6, {"lag/old": Terms()}), repeated:
            rulebook.hear("b1", Elsewhere([], statement), ["b1"])
        return rulebook._agent.statement.terms["lag/old"]

    assert asyncio.run(main()) == Terms()


def test_the_brokers_keep_the_newest_terms_of_revoked_hosts_builds_and_none_of_their_models():
    kept = []
    for number in range(8):
        terms = {"lag": Terms(), "lag/same": Terms(), f"lag/{number}": Terms(("x" * 1_000_000,))}
        kept = catalogue_limit.bequeathed(kept, f"s-{number}", Statement(1, terms))
    assert [each.model for each in kept] == ["lag/7", "lag/same", "lag/6", "lag/5", "lag/4"]


def test_a_host_whose_data_is_restored_opens_no_build_that_it_closed_since(tmp_path):
    config = host_config(tmp_path, defaults=OPEN, models_in_vault=False)
    old = put(config, "old")

    async def main():
        library = await opened(config)
        kept = {name: (config.data / "models" / name).read_bytes() for name in ("index", "former")}
        await change(library, config, NARROW)
        put(config, "new")
        await settle(library)
        await change(library, config, OPEN)
        Rulebook(agent := Mock(config=config, library=library, statement=None)).offer()
        library.close()
        for name, data in kept.items():
            (config.data / "models" / name).write_bytes(data)
        library = await opened(config)
        restored = Rulebook(Mock(config=config, library=library, statement=None))
        restored.hear("b1", Elsewhere([], agent.statement), ["b1"])
        pin(library, old)
        await settle(library)
        return is_narrow(library, old)

    assert asyncio.run(main())


def test_a_lagging_broker_closes_no_build_that_its_host_has_opened_since(tmp_path):
    config = host_config(tmp_path, defaults=NARROW, models_in_vault=False)
    old = put(config, "old")

    async def main():
        library = await opened(config)
        Rulebook(agent := Mock(config=config, library=library, statement=None)).offer()
        await change(library, config, OPEN)
        put(config, "new")
        await settle(library)
        library.close()
        library = await opened(config)
        restarted = Rulebook(Mock(config=config, library=library, statement=None))
        restarted.hear("b1", Elsewhere([], agent.statement), ["b1"])
        await settle(library)
        return allows(library, old, "rival", x0=1.0)

    assert asyncio.run(main())
