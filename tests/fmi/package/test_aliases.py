"""A model's description says which names are one variable."""

import pytest
from support.tiny import U, Y, var

from convoy.errors import Refused


@pytest.mark.parametrize("version", [2, 3])
def test_an_input_cannot_be_wired_under_two_names(lab, version):
    names = (
        [U, var("speed", 1, "input")]
        if version == 2
        else [var("u", 1, "input", inside='<Alias name="speed"/>')]
    )
    lab.model("m", [*names, Y], version, get="V[2] = V[1]")
    more = "[constants]\np = 1\nq = 2"
    assert lab.run({"a": "m"}, [("constants.q", "a.speed")], more=more, checked=False)["a.y"][-1] == 2
    with pytest.raises(Refused, match="another name of the same variable"):
        lab.plan({"a": "m"}, [("constants.p", "a.u"), ("constants.q", "a.speed")], more=more)


def test_in_fmi_2_one_reference_in_two_types_is_two_variables(lab):
    lab.model("m", [U, var("gear", 1, "input", "Int32"), Y], 2)
    assert len({each.identity for each in lab.models["m"].inputs}) == 2
