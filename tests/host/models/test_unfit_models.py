"""One bad file or model is named and left out, and the supplier's others stay on offer."""

import asyncio
import json
import os

import pytest
from support.lab import U, Y, var
from support.library import offered, opened, put, refresh_until, settle
from support.supplier import host_config

from convoy.errors import Refused
from convoy.fleet.fleet import Fleet
from convoy.host.models import recheck
from convoy.host.owner.config import Policy
from convoy.scenario.model.definition import Unit
from convoy.scenario.resolve.inputs.catalogue import Catalogue
from convoy.wire.messages import offers


def table(side):
    return var("map", 5, "parameter", 0, inner=f'<Dimension start="{side}"/>' * 2)


@pytest.mark.parametrize("bad", ["K\\xfchler", "loop"])
def test_a_bad_entry_of_the_folder_is_named(lab, bad):
    good = lab.fmu("good", [U, Y], step="R[2] += h;")
    if bad == "loop":
        good.with_name("loop.fmu").symlink_to("loop.fmu")
    else:
        good.with_name(os.fsdecode("Kühler.fmu".encode("latin-1"))).write_bytes(good.read_bytes())
    assert lab.run({"a": "good"})["a.y"][-1] == pytest.approx(1)
    assert [problem for problem in Fleet(lab.dir).model_problems() if f"{bad}.fmu" in problem]


def test_a_model_whose_interface_is_too_large_is_named(lab):
    lab.fmu("good", [U, Y], step="R[2] += h;")
    lab.fmu("motor", [U, Y, table(800)], fmi=3)
    assert "publish fewer `values`" in lab.up(more='defaults.values = ["*"]')
    assert lab.run({"a": "good"})["a.y"][-1] == pytest.approx(1)


def test_a_model_whose_policy_is_too_long_to_state_is_named_and_closed(lab):
    lab.fmu("good", [U, Y], step="R[2] += h;")
    lab.fmu("wordy", [U, Y])
    names = ["y", *(f"{'x' * 1000}{number}" for number in range(4300))]
    lab.up(more=f"policy.wordy.outputs = {json.dumps(names)}")
    assert lab.run({"a": "good"})["a.y"][-1] == pytest.approx(1)
    assert "wordy" not in lab.convoy("models").stdout
    assert "use patterns" in " ".join(Fleet(lab.dir).model_problems())


@pytest.mark.heavy
def test_models_that_together_pass_the_limit_of_a_message_are_all_offered(lab):
    names = [f"motor{number}" for number in range(45)]  # 3.8 MB each: more than a broker's message too
    for name in names:
        lab.fmu(name, [U, Y, table(650)], fmi=3, step="R[2] += h;")
    assert lab.run({"a": names[-1]})["a.y"][-1] == pytest.approx(1)
    listed = json.loads(lab.convoy("models", "--json").stdout)["models"]
    assert len(listed) == len(names)


def test_a_model_on_offer_keeps_its_place_and_one_that_was_left_out_gets_the_next(tmp_path, monkeypatch):
    monkeypatch.setattr(offers, "MAX_MODELS", 1)
    config = host_config(tmp_path)

    async def main():
        first = put(config, "old", "zeta")
        library = await opened(config)
        second = put(config, "new", "alpha")
        await settle(library)
        assert offered(library) == [(*first, True)]
        assert "models on one host" in library.problems["alpha"]
        monkeypatch.setattr(offers, "MAX_MODELS", 2)
        library.apply_policy()
        assert offered(library) == [(*second, True), (*first, True)] and not library.problems

    asyncio.run(main())


def test_a_policy_with_too_many_wildcards_closes_only_its_model(tmp_path):
    config = host_config(tmp_path, policy={"wild": Policy(outputs=tuple(f"x{n}*" for n in range(5001)))})
    good, _ = put(config, "old"), put(config, "new", "wild")
    library = asyncio.run(opened(config))
    assert offered(library) == [(*good, True)]
    assert "patterns with wildcards" in library.problems["wild"]


def test_a_model_is_refused_only_until_some_host_has_its_library(lab, tmp_path, monkeypatch):
    monkeypatch.setattr(recheck, "_RELOAD_S", 0.1)
    solver = lab.compile("double solve(double t) { return 2 * t; }", "libsolver.so")
    link = ["-L.", "-lsolver", f"-Wl,-rpath,{lab.folder}/system"]
    fmu = lab.fmu("m", [Y], top="double solve(double);", step="R[2] = solve(t);", link=link)
    monkeypatch.setenv("LD_LIBRARY_PATH", f"{lab.folder}/system")
    (folder := tmp_path / "host").mkdir()
    fmu.rename((config := host_config(folder)).models / fmu.name)

    async def main():
        library = await opened(config)
        (lacking,) = (offer.interface for offer in library.offers())
        assert "libsolver.so" in library.prepared("m", lacking.sha256).problem
        with pytest.raises(Refused, match="cannot be loaded"):
            Catalogue([lacking]).find(Unit(lacking.model))
        lab.write("system/libsolver.so", solver)
        await refresh_until(library, lambda: any(offer.interface.loadable for offer in library.offers()))
        sound = library.offers()[0].interface
        assert Catalogue([lacking, sound]).find(Unit(sound.model)).interface == sound
        library.close()

    asyncio.run(main())
