"""What another model changes behind an inherited limit."""

import pytest
from scenario.read.test_layer_refusals import CAR, MODEL
from support.scenario import interface

from convoy.errors import Refused
from convoy.scenario.model.interface import Variable
from convoy.scenario.read.file import load_all
from convoy.scenario.resolve.resolver import resolve_all

ACCEPTED = pytest.fail.Exception
PACKS = [
    interface(f"ash/{name}", outputs=(Variable("t", unit=unit), Variable("power", unit="kW")))
    for name, unit in (("pack", "degC"), ("pack_k", "K"))
]


@pytest.mark.xfail(strict=True, raises=ACCEPTED, reason="bug 5357: the base's model is never looked up")
def test_a_plain_limit_stays_with_the_model_that_it_was_written_for(tmp_path):
    rule = 'checks.frost = { signal = "p.t", min = 0 }'
    (file := tmp_path / "car.toml").write_text(f'{CAR}units.p.model = "ash/pack"\n{rule}')
    resolve_all(load_all([file], []), [MODEL, *PACKS])
    with pytest.raises(Refused):
        resolve_all(load_all([file], ["units.p.model=ash/pack_k"]), [MODEL, *PACKS])
