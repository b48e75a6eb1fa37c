"""A start value that its owner has not published stays on its host."""

import struct

import pytest
from support import snippets
from support.fmi import STEP_S, unit

from convoy.fmi.probe.describe import unpack
from convoy.fmi.run.group import Group
from convoy.scenario.model.plan import GroupSpec
from convoy.scenario.semantics.initialisation import Care

PRIVATE = 4678.912345678


@pytest.mark.xfail(strict=True, reason="bug 5107: a late unit's outputs are sent with their start values")
def test_the_reading_of_a_late_unit_holds_no_private_start_value(tmp_path):
    description = snippets._DESCRIPTION.replace(
        '"output"><Real/>', f'"output" initial="approx"><Real start="{PRIVATE}"/>'
    )
    fmu = snippets.build(tmp_path / "m.fmu", files={"modelDescription.xml": description})
    model, spec = unit(unpack(fmu, tmp_path / "m"))
    group = Group(GroupSpec(STEP_S, (spec,), 1, 1), [model], tmp_path, care=Care(asleep=(0,)))
    assert struct.pack("d", PRIVATE) not in group.read()[0]
