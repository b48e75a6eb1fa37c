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
from support.waiting import until

from convoy.broker.directory import closings
from convoy.fleet.fleet import Fleet
from convoy.host.base import checked_file
from convoy.host.models.library import Library
from convoy.host.models.model_folder import scan
from convoy.host.owner.config import Policy
from convoy.host.policy_watcher import PolicyWatcher
from convoy.scenario.model.plan import GroupSpec, UnitSpec
from convoy.wire.messages.access_policy import Terms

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


def hear(library, config, key, policy):
    """The directory has this policy as the build's last."""
    config.elsewhere = {"/".join(key): frozenset([Terms(policy.customers, policy.parameters)])}
    library.apply_policy()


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
        assert allows(library, old, "rival", x0=1.0), (
            "only the directory keeps it closed once its file is back"
        )

    asyncio.run(main())


@pytest.mark.parametrize("mark", ["intact", "forged"])
def test_a_build_from_the_vault_keeps_both_the_vaults_terms_and_the_directorys(tmp_path, monkeypatch, mark):
    hurry(monkeypatch)
    config = host_config(tmp_path, defaults=NARROW)
    old = put(config, "old")

    async def main():
        library = await opened(config)
        await library._vault_sync._tasks.idle()
        library.close()
        shutil.rmtree(config.data)
        if mark == "forged":
            (path,) = tmp_path.glob("vault/*/models-in-use/*")
            path.write_bytes(path.read_bytes().replace(b"\xa7korvath", b"\xa1*"))
        put(config, "new")
        config.defaults = OPEN
        library = await opened(config)
        pin(library, old)
        config.elsewhere = {}
        await refresh_until(library, lambda: old in library._offers)
        assert not interface(library, old), "the directory has no terms for it"
        hear(library, config, old, NARROW if mark == "forged" else OPEN)
        assert is_narrow(library, old)

    asyncio.run(main())


def as_left_by_0_4(config, index):
    checked_file.write(config.data / "models" / "index", index)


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
        assert bool(interface(library, old)) == (file == "unchanged")
        hear(library, config, old, NARROW)
        assert is_narrow(library, old)  # bug 175

    asyncio.run(main())


@pytest.mark.parametrize("admitted", [(), ("korvath",)])
def test_what_0_5_stored_of_other_hosts_terms_for_a_build_still_holds(tmp_path, admitted):
    config = host_config(tmp_path, defaults=OPEN, models_in_vault=False)
    old = put(config, "old")

    async def main():
        (await opened(config)).close()
        stored = {
            "terms": [config.terms_of("lag"), Terms()],
            "admitted": admitted,
            "outlived": [],
            "revision": 3,
        }
        checked_file.write(
            config.data / "models/index", [{"name": "lag", "sha256": old[1], "stamp": None} | stored]
        )
        put(config, "new")
        library = await opened(config)
        assert allows(library, old, "korvath") == bool(admitted) and not allows(library, old, "rival")

    asyncio.run(main())


def test_an_edit_opens_nothing_on_other_hosts_before_a_look_at_the_folder(tmp_path):
    config = host_config(tmp_path, defaults=NARROW, models_in_vault=False)
    old = "/".join(put(config, "old"))

    async def main():
        library = await opened(config)
        watcher = PolicyWatcher(agent := Mock(config=config, library=library))
        watcher.offer()
        put(config, "new")
        watcher._take(structs.replace(config, defaults=OPEN))
        assert agent.statement.files == (old,) and not agent.statement.undone
        await library._tasks.idle()
        watcher.offer()
        assert agent.statement.builds == (old,) and agent.statement.undone

    asyncio.run(main())


def test_a_file_that_was_copied_anew_while_its_host_was_stopped_is_not_replaced(tmp_path):
    """As in a container. An edit at the same restart would otherwise not open it."""
    config = host_config(tmp_path, models_in_vault=False)
    old = "/".join(put(config, "old"))

    async def main():
        (await opened(config)).close()
        put(config, "old")
        seen = []
        library = Library(config, lambda: seen.append(library.builds()))
        await library.refresh()
        assert seen and all(each == ({old}, {}) for each in seen)

    asyncio.run(main())


def test_nor_is_one_that_is_copied_anew_together_with_an_edit(tmp_path):  # bug 841
    config = host_config(tmp_path, defaults=NARROW, models_in_vault=False)
    old = put(config, "old")

    async def main():
        library = await opened(config)
        put(config, "old")
        await change(library, config, OPEN)
        assert library.builds() == ({"/".join(old)}, {}) and allows(library, old, "rival", x0=1.0)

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
    until(lambda: "paramters" in status())
    lab.fmu("pump", [U, Y, secret])
    until(lambda: "waits until the error" in status() or "s/pump" in lab.convoy("models").stdout)
    file.write_text(sound.replace("batery", "battery") + "\n[policy.pump]\nparameters = []\n")
    until(lambda: all(name in lab.convoy("models").stdout for name in ("s/pump", "s/battery_cell")))
    lab.run({"x": "pump", "y": "battery_cell"})
    stored = b"".join(path.read_bytes() for path in lab.dir.glob("nodes/broker-1/data/*") if path.is_file())
    assert b"battery_cell" in stored and b"silicon_share" not in stored


@pytest.mark.parametrize("host", ["emptied", "revoked"])
def test_older_terms_in_the_vault_open_nothing(tmp_path, monkeypatch, host):  # bug 252
    """The owner narrows a build and replaces it. Its earlier terms return to the vault, and a run pins it."""
    hurry(monkeypatch)
    config = host_config(tmp_path, defaults=OPEN)
    old = put(config, "old")

    async def main():
        library = await opened(config)
        await library._vault_sync._tasks.idle()
        (path,) = tmp_path.glob("vault/*/models-in-use/*")
        older = path.read_bytes()
        await change(library, config, NARROW)
        await refresh_until(library, lambda: b"rival" not in path.read_bytes())
        agent = Mock(config=config, library=library, statement=None)
        PolicyWatcher(agent).offer()
        (record := closings.Closings()).take("s-1", agent.statement)
        library.close()
        await library._vault_sync._tasks.idle()
        shutil.rmtree(config.data)
        path.write_bytes(older)
        put(config, "new")
        config.defaults = OPEN
        library = await opened(config)
        PolicyWatcher(agent := Mock(config=config, library=library)).offer()
        record.retire("s-1") if host == "revoked" else record.take("s-1", agent.statement)
        config.elsewhere = {"/".join(old): frozenset(record.terms_of("/".join(old)))}
        pin(library, old)
        await refresh_until(library, lambda: interface(library, old))
        assert is_narrow(library, old)

    asyncio.run(main())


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
        lab.wait(
            lab.submit(lab.scenario("long", {"a": "lag"}, stop=100_000)),
            lambda run: (run["saved_step"] or 0) > 0,
        )
    file = lab.dir / "nodes/s-1/host.toml"
    backup = {
        path: path.read_bytes()
        for path in map(file.with_name("data").joinpath, ("models/index", "stated-s-1"))
    }
    file.write_text(re.sub(r"customers = \[[^]]*\]", "customers = []", opening := file.read_text()))
    until(lambda: not current(lab))
    new = build(lab, 1)
    file.write_text(opening)
    if closer != "stays":  # bug 541
        lab.fleet("start", "s-2")
        until(lambda: current(lab) == [(new, 2)])
        lab.fleet("kill", "s")
    if closer == "is revoked":
        lab.convoy("revoke", "s", "s-1", "--profile", Fleet(lab.dir).operator_profile).check_returncode()
    if closer == "is emptied":
        shutil.rmtree(file.with_name("data"))
    for path in backup if closer == "is restored" else ():  # bug 545
        path.write_bytes(backup[path])
    if closer in ("is emptied", "is restored"):
        lab.fleet("start", "s-1")
        until(lambda: current(lab) == [(new, 1)])
    if other_host == "is down":
        lab.fleet("start", "s-2")
    until(lambda: current(lab) == [(new, 1 if closer == "is revoked" else 2)])
    assert lab.convoy("submit", pinning).returncode == 2
    assert lab.run({"a": "lag"})["a.y"][1] == 0.1


def test_a_replaced_build_stays_closed_if_its_host_is_revoked_before_it_opens_the_successor(lab):  # bug 641
    old = build(lab, 7)
    lab.up(hosts=2)
    lab.fleet("kill", "s-2")
    file = lab.dir / "nodes/s-1/host.toml"
    file.write_text(re.sub(r"customers = \[[^]]*\]", "customers = []", file.read_text()))
    until(lambda: not current(lab))
    new = build(lab, 1)
    until(lambda: any(new.encode() in path.read_bytes() for path in lab.dir.glob("nodes/b*/data/logs.*")))
    lab.fleet("kill", "s-1")
    lab.convoy("revoke", "s", "s-1", "--profile", Fleet(lab.dir).operator_profile).check_returncode()
    lab.fleet("start", "s-2")
    other = "--config", lab.dir / "nodes/s-2/host.toml"
    until(lambda: "closed: lag: it is limited by s-1" in lab.convoy("host", "status", *other).stdout)
    assert "did you mean" in lab.convoy("host", "reopen", "lga", *other).stderr
    assert f"{new[:12]} is open to korvath" in lab.convoy("host", "reopen", "lag", *other).stdout
    until(lambda: current(lab) == [(new, 1)])
    assert lab.convoy("submit", lab.scenario("old", {"a": ("lag", f'version = "{old}"')})).returncode == 2
    assert lab.run({"a": "lag"})["a.y"][1] == 0.1


def test_a_host_that_a_roll_out_has_not_reached_takes_over_a_run_of_the_new_build(lab):  # bug 840
    build(lab, 7)
    lab.up(hosts=2)
    lab.fleet("kill", "s-2")
    old = (file := lab.folder / "models/s/lag.fmu").read_bytes()
    new = build(lab, 1)
    until(lambda: current(lab) == [(new, 1)] and any(lab.dir.glob(f"vaults/s/s/models/*{new}/*.whole")))
    lab.fleet("kill", "s-1")
    run = lab.submit(lab.scenario("new", {"a": "lag"}))
    file.write_bytes(old)
    lab.fleet("start", "s-2")
    assert lab.columns(run)["a.y"][1] == 0.1


def test_only_its_own_terms_in_force_count_as_closing_all_hosts(tmp_path):  # bug 2943
    config = host_config(tmp_path, defaults=OPEN, models_in_vault=False)
    key = put(config, "old")
    spec = GroupSpec(0.01, (UnitSpec("unit", *key, "", {"x0": 1.0}, (), ("x",)),), 0, 1)

    async def main():
        library = await opened(config)
        for setting in "customers", "parameters", "outputs":
            await change(library, config, structs.replace(OPEN, **{setting: ()}))
            assert library.closes("korvath", spec) == (key[0],)
        library.overruled = {key[0]}
        assert not library.closes("korvath", spec)
        library.overruled = set()
        await change(library, config, Policy(customers=("*",), host_seats=0))
        hear(library, config, key, NARROW)
        assert not library.closes("korvath", spec)
        library.close()

    asyncio.run(main())
