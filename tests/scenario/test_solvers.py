"""Which units Convoy's solver integrates, and who can refuse that."""

import pytest
from msgspec.structs import replace
from support.scenario import interface

from convoy.errors import Refused
from convoy.host.owner import policy
from convoy.host.owner.config import Rules
from convoy.scenario.model.interface import Timing, Variable
from convoy.scenario.model.solvers import VERSION
from convoy.scenario.read.file import load
from convoy.scenario.resolve.resolver import notes, resolve
from convoy.scenario.resolve.unresolve import pinned
from convoy.scenario.ssp.importer import import_ssp
from convoy.wire.messages.access_policy import Terms, narrowed

OWN = interface("s/own", inputs=(Variable("u"),), outputs=(Variable("y"),))
BOTH = replace(OWN, supplier="t", name="both", model_exchange=True)
BARE = replace(OWN, name="bare", model_exchange=True, own_solver=False)
MODELS = [OWN, BOTH, BARE]


def planned(tmp_path, top="", models=MODELS, **lines):
    text = f"step = 0.1\nstop = 1\n{top}\n"
    for model, source in zip(MODELS, ("bare", "own", "both"), strict=True):
        text += f'[units.{model.name}]\nmodel = "{model.model}"\n{lines.get(model.name, "")}\n'
        text += f'[[connections]]\nfrom = "{source}.y"\nto = "{model.name}.u"\n'
    (tmp_path / "s.toml").write_text(text)
    return resolve(*load(tmp_path / "s.toml"), models)


@pytest.mark.parametrize(
    ("top", "both", "version"),
    [("", "", 0), ("convoy", "", VERSION), ("", "convoy", VERSION), ("convoy", "own", 0)],
)
def test_a_units_choice_wins_and_the_scenarios_holds_where_it_can(tmp_path, top, both, version):
    plan = planned(tmp_path, top and f'solver = "{top}"', both=both and f'solver = "{both}"')
    assert [unit.solver for _, unit in plan.unit_specs()] == [0, version, VERSION]
    assert any(said.endswith("these units can use: both") for said in notes(plan)) == (not version)
    assert resolve(pinned(plan), MODELS).groups == plan.groups


@pytest.mark.parametrize(
    ("lines", "message"),
    [
        ({"own": 'solver = "convoy"'}, "units.own: s/own is not offered for model exchange"),
        ({"bare": "tolerance = 1e-13"}, "needs at least 1e-12"),
        ({"both": 'solver = "cvode"'}, "cvode"),
    ],
)
def test_what_cannot_be_had_is_refused(tmp_path, lines, message):
    with pytest.raises(Refused, match=message):
        planned(tmp_path, **lines)


def test_the_fixed_step_of_a_models_own_solver_does_not_bind_ours(tmp_path):
    models = [OWN, replace(BOTH, timing=Timing(internal_step_s=0.03)), BARE]
    assert planned(tmp_path, 'solver = "convoy"', models)
    with pytest.raises(Refused, match="fixed steps"):
        planned(tmp_path, "", models)


def test_a_rerun_of_another_version_is_refused(tmp_path):
    again = pinned(planned(tmp_path))
    again.units["bare"] = replace(again.units["bare"], solver_version=VERSION + 1)
    with pytest.raises(Refused, match=f"version {VERSION + 1} of Convoy's solver"):
        resolve(again, MODELS)


def test_an_owners_ban_holds_on_its_host_and_only_for_a_model_of_both_kinds(tmp_path):
    ban = (Terms(customers=("*",), model_exchange=False),)
    banned = [narrowed(each, ban) for each in MODELS]
    assert [each.model_exchange for each in banned] == [False, False, True]
    assert not Terms(customers=("*",)).is_within(ban[0])
    (spec,) = (each.spec for each in planned(tmp_path, 'solver = "convoy"').groups if each.supplier == "t")
    policy.check(spec, [BOTH], {"both": Rules(ban)})
    with pytest.raises(Refused, match="not offered for model exchange"):
        policy.check(spec, [banned[1]], {"both": Rules(ban)})


def imported(tmp_path, model, implementation):
    (tmp_path / "s.ssd").write_text(
        '<SystemStructureDescription version="1.0" name="x"><System name="top"><Elements>'
        f'<Component name="a" source="{model}.fmu" implementation="{implementation}"/>'
        "</Elements></System></SystemStructureDescription>"
    )
    return import_ssp(tmp_path / "s.ssd", MODELS, step_s=0.1, stop_s=1).toml


def test_an_ssp_components_implementation_is_honoured_or_refused(tmp_path):
    assert 'solver = "convoy"' in imported(tmp_path, "both", "ModelExchange")
    assert 'solver = "own"' in imported(tmp_path, "both", "CoSimulation")
    assert "solver" not in imported(tmp_path, "both", "any")
    for wanted in [("own", "ModelExchange"), ("bare", "CoSimulation"), ("both", "ScheduledExecution")]:
        with pytest.raises(Refused, match=f'asks for the implementation "{wanted[1]}"'):
            imported(tmp_path, *wanted)
