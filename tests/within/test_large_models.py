"""Which units sit rounds out depends on their files alone, so a host and the reference agree on it."""

import pytest
from support import snippets
from support.tiny import Lab, U

from convoy.client.api import Client
from convoy.fleet.fleet import Fleet
from convoy.reference import results
from convoy.scenario.model.interface import LARGE_STATES

STRUCTURES = {2: ("<Derivatives>{}</Derivatives>", "<Unknown/>"), 3: ("{}", "<ContinuousStateDerivative/>")}


def structure(version, states):
    around, each = STRUCTURES[version]
    return f"<ModelStructure>{around.format(each * states)}</ModelStructure>"


@pytest.mark.parametrize("version", STRUCTURES)
@pytest.mark.parametrize("states", [LARGE_STATES - 1, LARGE_STATES])
def test_a_model_is_large_by_the_states_that_it_lists(tmp_path, version, states):
    model = Lab(tmp_path).model("m", [U], version, definitions=structure(version, states))
    assert model.is_large == results._interface("s/m", model).is_large == (states == LARGE_STATES)


def test_its_host_says_so(tmp_path):
    text = snippets._DESCRIPTION.replace("<ModelStructure/>", structure(2, LARGE_STATES))
    snippets.build(tmp_path / "models" / "large.fmu", files={"modelDescription.xml": text})
    (file := tmp_path / "fleet.toml").write_text(
        'brokers.count = 1\nsuppliers.ash = {hosts = 1, round_trip_ms = 0, models = "models"}'
    )
    with Fleet.up(file, tmp_path / "fleet") as fleet, Client(fleet.profile) as client:
        assert client.models().models[0].is_large
