"""No echo is the response of a single other supplier."""

import pytest
from msgspec.structs import replace
from support import toys

from convoy.master.exact.run import ExactRun
from convoy.master.scouts.discretion import allowed_echoes
from convoy.scenario.definition import Wire
from convoy.scenario.resolve import resolve


def allowed(suppliers, wires):
    """Those of u0's group."""
    connections = tuple(Wire(*wire.split(">")) for wire in wires.split())
    scenario = replace(toys.ring(suppliers, 10), connections=connections)
    plan = resolve(scenario, [toys.interface(name) for name in set(suppliers)])
    [marks] = [marks for marks in ExactRun(plan, None, -1, {}).groups if "u0" in marks.units]
    return list(allowed_echoes(marks))


@pytest.mark.parametrize(
    ("wires", "expected"),
    [
        ("u0.x>u1.a u1.x>u0.a", [0]),
        ("u0.x>u1.a u1.x>u2.a u2.x>u0.a", [1]),
        ("u0.x>u1.a u1.x>u0.a u0.x>u2.a u2.x>u0.b", [0, 0]),  # a star
        ("u0.x>u1.a u1.x>u2.a u2.x>u0.a u1.x>u0.b", [1, 0]),  # u1 answers before u2 does
        ("u0.x>u1.a u1.x>u0.a u1.x>u2.a u2.x>u1.b", [1]),  # u2 acts on u1's answer
        ("u0.x>u1.a u0.switch>u2.b u1.x>u2.a u2.x>u0.a", [1, 0]),  # the switch goes through u2 alone
    ],
)
def test_an_echo_needs_two_other_suppliers_between_the_signal_and_the_pin(wires, expected):
    assert sorted(allowed(["ash", "birch", "cedar"], wires)) == sorted(expected)


def test_a_suppliers_several_units_count_once_and_its_own_not_at_all():
    ring = "u0.x>u1.a u1.x>u2.a u2.x>u3.a u3.x>u0.a"
    assert not any(allowed(["ash", "birch", "ash", "birch"], ring))
    assert all(allowed(["ash", "birch", "cedar", "birch"], ring))
