"""A column of times has one unit, also where it is connected as a signal (bug 717)."""

import numpy as np
import pytest
from asammdf import MDF, Signal
from support.scenario import feed, interface, wire

from convoy.errors import Refused
from convoy.scenario.model.interface import Variable
from convoy.scenario.read.file import load
from convoy.scenario.resolve.resolver import resolve_all

CLOCK = interface(
    "chassis/clock",
    inputs=(Variable("s", unit="s"), Variable("ms", unit="ms"), Variable("plain")),
    outputs=(Variable("y"),),
)


@pytest.fixture(params=["c.csv", "c.mf4"])
def resolve(tmp_path, request):
    (tmp_path / "c.csv").write_text("time,x\n0,0\n3000,1\n")
    with MDF(version="4.10") as mdf:
        mdf.append([Signal(np.array([0.0, 1.0]), np.array([0.0, 3000.0]), name="x")])
        mdf.groups[0].channels[0].unit = ""
        mdf.save(tmp_path / "c.mf4")

    def resolve(target, entry="", connection=""):
        (tmp_path / "n.toml").write_text(
            f'step = 1\nstop = 1\n[units.a]\nmodel = "chassis/clock"\n[tables.c]\nfile = "{request.param}"\n'
            f"{entry}\n{wire('c.time', f'a.{target}', connection)}"
        )
        return resolve_all(load(tmp_path / "n.toml"), [CLOCK])

    return resolve


@pytest.mark.parametrize("target, entry", [("s", 'time_unit = "ms"'), ("ms", "")])
def test_times_do_not_pass_as_they_are_into_another_unit(resolve, target, entry):
    with pytest.raises(Refused, match='"s"'):
        resolve(target, entry)


def test_they_pass_into_their_own_unit_or_none_and_can_be_converted(resolve):
    assert resolve("s") and resolve("plain") and resolve("ms", 'time_unit = "ms"')
    (plan,) = resolve("s", 'time_unit = "ms"', "convert = true")
    assert feed(plan, "a.s").conversion == (0.001, 0)
