"""A folder of real FMUs, changed under a running library."""

import asyncio
import io
import shutil
import zipfile
from collections import Counter

import pytest
from msgspec import structs
from support import snippets
from support.library import offered, opened, pin, settle, sha256
from support.net import until
from support.supplier import host_config
from support.waiting import find

from convoy.examples.build import build
from convoy.host.models import library as library_module
from convoy.host.models import preparer_pool, recheck
from convoy.host.models.library import Library
from convoy.host.models.unpacked import Order
from convoy.host.owner.config import Policy
from convoy.scenario.model.plan import GroupSpec, UnitSpec
from convoy.vault import share


@pytest.fixture(scope="module")
def fmus():
    return build(["lag2", "lag3", "bms"])


def spec_of(interface, count=1, **changes):
    unit = UnitSpec("unit", interface.name, interface.sha256, interface.platform, {"x0": 1.0}, (), ("x",))
    units = tuple(structs.replace(unit, name=f"unit{n}", **changes) for n in range(count))
    return GroupSpec(0.01, units, 0, count)


def test_two_files_of_one_model_are_named_and_neither_is_offered(tmp_path, fmus):  # bug 561
    config = host_config(tmp_path)
    (config.models / "lag.fmu").write_bytes(fmus["lag2"])
    (config.models / "lag.FMU").write_bytes(fmus["lag3"])

    async def main():
        library = await opened(config)
        assert not offered(library) and "two files" in library.problems["lag"]
        (config.models / "lag.fmu").unlink()
        await settle(library)
        assert offered(library) == [("lag", sha256(fmus["lag3"]), True)] and not library.problems

    asyncio.run(main())


def test_a_broken_fmu_is_named_and_the_others_are_offered(tmp_path, fmus):
    config = host_config(tmp_path)
    (config.models / "my lag (v2) 100%.fmu").write_bytes(fmus["lag2"])
    (config.models / "junk.fmu").write_text("not a zip")
    zipfile.ZipFile(config.models / "empty.fmu", "w").close()
    (config.models / "folder.fmu").mkdir()
    (config.models / "bell\a.fmu").write_bytes(fmus["lag2"])
    (config.models / "._resource-fork.fmu").write_text("of macOS")
    library = asyncio.run(opened(config))
    assert offered(library) == [("my lag (v2) 100%", sha256(fmus["lag2"]), True)]
    assert sorted(library.problems) == ["bell\a", "empty", "folder", "junk"]
    assert "copy it again" in library.problems["junk"]
    assert "lag" not in library.model("my lag (v2) 100%", sha256(fmus["lag2"])).folder


@pytest.mark.parametrize("nested", ["model", "other files", "nothing"])
def test_a_part_of_an_fmu_does_not_pass_for_the_zip_inside_it(nested, tmp_path, fmus):  # bug 3404
    with zipfile.ZipFile(inner := tmp_path / "inner.zip", "w") as archive:
        if nested == "other files":
            archive.writestr("map.csv", "1,2")
    data = fmus["lag2"] if nested == "model" else inner.read_bytes()
    with zipfile.ZipFile(outer := tmp_path / "outer.zip", "w") as archive:
        archive.writestr("resources/inner.zip", data)
        archive.writestr("modelDescription.xml", " " * 1000)
    config, whole = host_config(tmp_path), outer.read_bytes()
    (config.models / "outer.fmu").write_bytes(whole[: whole.index(data) + len(data) + 500])
    library = asyncio.run(opened(config))
    assert not offered(library)
    assert "copy it again" in library.problems["outer"]


def test_a_misspelt_policy_is_reported(tmp_path, fmus):
    config = host_config(tmp_path, policy={"lga": Policy(customers=())})
    (config.models / "lag.fmu").write_bytes(fmus["lag2"])
    assert 'did you mean "lag"' in asyncio.run(opened(config)).problems["lga"]


def test_exact_state_needs_both_the_owner_and_the_probe(tmp_path, fmus):
    as_open = Policy(customers=("*",), images=False)
    config = host_config(tmp_path, exact_state=("lag2", "bms"), scouts=("lag3",), defaults=as_open)
    for name, data in fmus.items():
        (config.models / f"{name}.fmu").write_bytes(data)
    interfaces = [offer.interface for offer in asyncio.run(opened(config)).offers()]
    assert [each.name for each in interfaces if each.exact_state] == ["lag2"]
    assert [each.name for each in interfaces if each.scouts] == ["lag3"]


def test_changes_are_picked_up_but_a_half_copied_file_is_not(tmp_path, fmus, monkeypatch):
    monkeypatch.setattr(library_module, "_PARTING_REFRESHES", 0)
    config, changes = host_config(tmp_path, keep_replaced_s=0), []
    file, old, new = config.models / "lag.fmu", sha256(fmus["lag2"]), sha256(fmus["lag3"])

    async def main():
        library = await opened(config, lambda: changes.append(None))
        pin(library)
        file.write_bytes(fmus["lag2"])
        await settle(library)
        assert offered(library) == [("lag", old, True)]
        library.keep([old])

        file.write_bytes(fmus["lag3"][:-100])
        await settle(library)
        assert offered(library) == [("lag", old, True)]
        assert "lag" in library.problems

        file.write_bytes(fmus["lag3"])
        await settle(library)
        assert offered(library) == [("lag", new, True), ("lag", old, False)]
        assert not library.problems

        library.keep([])
        await settle(library)
        assert offered(library) == [("lag", new, True)]
        assert not (config.data / "models" / old).exists()

        file.unlink()
        await settle(library)
        assert offered(library) == []

    asyncio.run(main())
    assert len(changes) == 4 + 2 + 3, "of the offers, of which files are not ready, and of why they are not"


def test_a_restart_keeps_replaced_versions_and_probes_nothing_again(tmp_path, fmus, monkeypatch):
    config = host_config(tmp_path)
    (config.models / "lag.fmu").write_bytes(fmus["lag2"])
    asyncio.run(opened(config))
    (config.models / "lag.fmu").write_bytes(fmus["lag3"])
    expected = [("lag", sha256(fmus["lag3"]), True), ("lag", sha256(fmus["lag2"]), False)]
    assert offered(asyncio.run(opened(config))) == expected

    with monkeypatch.context() as patch:
        patch.setattr(asyncio, "create_subprocess_exec", None)
        assert offered(asyncio.run(opened(config))) == expected

    moved = structs.replace(config, data=config.data.rename(tmp_path / "elsewhere"))
    library = asyncio.run(opened(moved))
    assert offered(library) == expected
    assert library.model(*expected[1][:2]).folder.startswith(str(moved.data))


@pytest.mark.parametrize("patterns", [["*.so"], ["model.fmu"], ["prepared-*"], ["index", "*.so"]])
def test_a_restart_prepares_a_damaged_model_again(tmp_path, fmus, patterns):
    config = host_config(tmp_path)
    (config.models / "lag.fmu").write_bytes(fmus["lag2"])
    key = "lag", sha256(fmus["lag2"])

    def on_offer():
        model = asyncio.run(opened(config)).model(*key)
        return model, [path.read_bytes() for name in ("*.so", "*.fmu") for path in find(config.data, name)]

    sound = on_offer()
    for pattern in patterns:
        (path,) = find(config.data, pattern)
        path.write_bytes(path.read_bytes().replace(b"lag2", b"lag4").replace(b"DoStep", b"DoStop"))
    assert on_offer() == sound


def test_a_host_with_an_emptied_disk_gets_a_replaced_version_from_the_vault(tmp_path, fmus, monkeypatch):
    monkeypatch.setattr(share, "PERIOD_S", 0.05)
    config, old = host_config(tmp_path), sha256(fmus["lag2"])
    (config.models / "lag.fmu").write_bytes(fmus["lag2"])

    async def main():
        first = await opened(config)
        first.keep([old])
        await first.refresh()
        await until(lambda: any(find(tmp_path / "vault", "*.whole")))
        first.close()
        shutil.rmtree(config.data)
        (config.models / "lag.fmu").write_bytes(fmus["lag3"])

        reborn = await opened(config)
        pin(reborn, ("lag", old))
        await reborn.refresh()
        await until(lambda: len(reborn.offers()) == 2)
        assert offered(reborn)[1] == ("lag", old, False)
        assert reborn.refusal("korvath", spec_of(reborn.offers()[1].interface), Counter()) is None

        stranger = await opened(host_config(tmp_path / "other", "voltcell-2", vault=config.vault))
        pin(stranger, ("lag", old))
        await stranger.refresh()
        await stranger._vault_sync._tasks.idle()
        assert stranger.offers() == [], "it was never given that model"

    asyncio.run(main())


def test_a_missing_folder_withdraws_nothing(tmp_path, fmus):
    config = host_config(tmp_path)
    (config.models / "lag.fmu").write_bytes(fmus["lag2"])

    async def main():
        library = await opened(config)
        config.models.rename(tmp_path / "unmounted")
        await settle(library)
        assert offered(library) == [("lag", sha256(fmus["lag2"]), True)]
        assert "No such file" in library.problems[library_module.FOLDER]

    asyncio.run(main())


def test_an_fmu_that_ends_the_helper_does_not_stop_the_next(tmp_path, fmus, monkeypatch):
    (tmp_path / "lag.fmu").write_bytes(fmus["lag2"])
    start, helpers = asyncio.create_subprocess_exec, []

    async def first_one_dies(*command, **options):
        helpers.append(await start(*command, **options))
        if len(helpers) == 1:
            helpers[0].kill()
        return helpers[-1]

    async def main():
        shop, order = (
            preparer_pool.PreparerPool(),
            Order(str(tmp_path / "lag.fmu"), 256, str(tmp_path), 0, 60),
        )
        return await asyncio.gather(shop.prepare(order), shop.prepare(order))

    monkeypatch.setattr(asyncio, "create_subprocess_exec", first_one_dies)
    died, prepared = asyncio.run(main())
    assert "crashed" in died.problem
    assert prepared.sha256 == sha256(fmus["lag2"])


def test_customers_versions_platforms_and_quotas_are_enforced(tmp_path, fmus):
    config = host_config(
        tmp_path,
        defaults=Policy(customers=("korvath",), seats=9, hang_timeout_s=5),
        policy={"lag": Policy(seats=4, host_seats=3, instances=2)},
    )
    (config.models / "lag.fmu").write_bytes(fmus["lag2"])
    library = asyncio.run(opened(config))
    (offer,) = library.offers()
    lag, idle = offer.interface, Counter()
    assert (offer.shared_seats, lag.customers, library.hang_timeout_s("lag")) == (2, ("korvath",), 5)
    assert library.refusal("korvath", spec_of(lag, 2), idle) is None
    assert "does not offer" in library.refusal("rival", spec_of(lag), idle)
    assert "does not offer" in library.refusal("korvath", spec_of(lag, sha256="../.."), idle)
    assert "does not offer" in library.refusal("korvath", spec_of(lag, model="../lag"), idle)
    assert "platform" in library.refusal("korvath", spec_of(lag, platform="other"), idle)
    assert "1 to" in library.refusal("korvath", spec_of(lag, 0), idle)
    assert "2 instances" in library.refusal("korvath", spec_of(lag), Counter(lag=2), Counter(lag=2))
    assert library.refusal("korvath", spec_of(lag), Counter(lag=2), idle) is None
    assert "3 seats" in library.refusal("korvath", spec_of(lag), Counter(lag=3), idle)


def with_strings(fmu):
    """The FMU, declaring a String input and an inner parameter too."""
    extra = (
        '<ScalarVariable name="file" valueReference="90" causality="input" variability="discrete">'
        '<String start=""/></ScalarVariable>'
        '<ScalarVariable name="cell.r0" valueReference="91" causality="parameter" variability="fixed">'
        '<Real start="0.0123"/></ScalarVariable></ModelVariables>'
    )
    result = io.BytesIO()
    with zipfile.ZipFile(io.BytesIO(fmu)) as source, zipfile.ZipFile(result, "w") as target:
        for name in source.namelist():
            data = source.read(name)
            target.writestr(
                name, data.replace(b"</ModelVariables>", extra.encode()) if ".xml" in name else data
            )
    return result.getvalue()


def test_inner_parameters_and_paths_are_closed_until_the_owner_opens_them(tmp_path, fmus):
    config = host_config(tmp_path, policy={"open": Policy(parameters=("*",), paths=("file",), outputs=())})
    data = with_strings(fmus["lag2"])
    for name in ("closed", "open"):
        (config.models / f"{name}.fmu").write_bytes(data)
    library = asyncio.run(opened(config))
    closed, opened_up = (offer.interface for offer in library.offers())
    assert "cell.r0" not in repr(closed)
    assert library.model("closed", sha256(data)).guarded_text == ("file",)
    assert [each.name for each in opened_up.parameters] == ["x0", "cell.r0"]
    assert opened_up.outputs == ()
    assert library.model("open", sha256(data)).guarded_text == ()


def test_a_slow_model_holds_up_no_other(tmp_path, fmus, monkeypatch):
    monkeypatch.setattr(preparer_pool, "SLOW_S", 0.01)
    policy = Policy(customers=("*",), shared_paths=(str(tmp_path),))
    config, gate = host_config(tmp_path, defaults=policy), tmp_path / "gate"
    snippets.build(config.models / "slow.fmu", start=f'while (access("{gate}", F_OK)) usleep(10000);')

    async def main():
        library = Library(config, lambda: None)
        await library.refresh(0)
        (config.models / "lag.fmu").write_bytes(fmus["lag2"])
        while not library.offers():
            await library.refresh(0.05)
        assert [name for name, *_ in offered(library)] == ["lag"] and library.is_preparing
        gate.touch()
        await library.refresh()
        assert [name for name, *_ in offered(library)] == ["lag", "slow"]
        assert not library.prepared(*offered(library)[1][:2]).problem

    asyncio.run(main())


def test_damage_is_mended_though_no_run_meets_it(tmp_path, fmus, monkeypatch):
    monkeypatch.setattr(recheck, "_EVERY_S", 0)
    config = host_config(tmp_path)
    (config.models / "lag.fmu").write_bytes(fmus["lag2"])

    async def main():
        library = await opened(config)
        for pattern in "*.so", "model.fmu":
            (path,) = config.data.glob(f"models/*/**/{pattern}")
            sound = path.read_bytes()
            path.write_bytes(sound[:-1])
            while not (path.exists() and path.stat().st_size == len(sound)):
                await library.refresh()
                await asyncio.sleep(0.01)
            assert path.read_bytes() == sound
        assert offered(library) == [("lag", sha256(fmus["lag2"]), True)]
        library.close()

    asyncio.run(main())
