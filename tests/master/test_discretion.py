"""No echo is the response of a single other supplier."""

import math
import struct
from array import array

import pytest
from msgspec.structs import replace
from support import toys

from convoy.master.exact.run import ExactRun
from convoy.master.scouts import layout
from convoy.master.scouts.echo_privacy import allowed_echoes
from convoy.scenario.model.definition import Wire
from convoy.scenario.resolve.resolver import resolve


def exact_run(suppliers, wires):
    connections = tuple(Wire(*wire.split(">")) for wire in wires.split())
    scenario = replace(toys.ring(suppliers, 1000), connections=connections)
    plan = resolve(scenario, [toys.interface(name) for name in set(suppliers)])
    return ExactRun(plan, None, -1, -1)


def allowed(suppliers, wires):
    """Those of u0's group."""
    [marks] = [marks for marks in exact_run(suppliers, wires).groups if "u0" in marks.units]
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


def lag_of(block, pins):
    head = struct.pack("<ii4bHHf4f", block, 0, 1, len(pins), False, True, 1, 0, 0.0, 0.1, 0, 0, 0)
    return head + b"".join(struct.pack("<i5f", pin, 0.1, 0.1, 0, 0, 0) for pin in pins)


@pytest.mark.parametrize("u2_acts", [True, False])
def test_a_second_supplier_counts_only_if_it_has_a_part_in_the_echo(u2_acts):
    """Its wires may carry what has no model, such as a Boolean."""
    exact = exact_run(["ash", "birch", "cedar"], "u0.x>u1.a u1.x>u0.a u1.x>u2.a u2.x>u1.b")
    values = array("d", [5 + math.sin(step / 9) for step in range(64)]).tobytes()
    for marks, rows in zip(exact.groups, exact.sheet.rows, strict=True):
        rows.scatter(0, 64, marks.signal_cells, values)
    solver = layout.new_solver(exact.stages[0], exact.sheet)
    solver.solve([63] * 3, 127, 1000, 200, True)
    for member, marks in enumerate(exact.groups):
        inputs = bytes(8 * marks.group.spec.input_cells * 64)
        solver.take(member, 64, 64, inputs, solver.expected(member, 64, 64))
        pins = [0, 1] if member == 1 and u2_acts else [0]
        solver.learn(member, lag_of(0, pins) + lag_of(1, pins))
    assert bool(solver.echoes(0, allowed_echoes(exact.groups[0]))) == u2_acts
