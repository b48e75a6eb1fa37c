"""Made-up plans, rows and statuses, for testing the client without a cluster."""

import math
import struct

from convoy.client.results.result import Result
from convoy.client.results.selection import Selection
from convoy.scenario.model.definition import Scenario, Unit, Wire
from convoy.scenario.model.interface import Interface, Variable
from convoy.scenario.resolve.resolver import resolve
from convoy.wire.messages.status import RunStatus, UnitStatus

TEXT_CELLS = 4


def variable(name, type="Float64", shape=(), text_cells=TEXT_CELLS, **more):
    cells = math.prod(shape) * (text_cells if type in ("String", "Binary") else 1)
    return Variable(name, type, shape, cells, **more)


def plan_of(outputs, steps, *, name="run", step_s=0.1, sha256="a" * 64, parameters=None):
    """One unit, `u`, with these outputs."""
    model = Interface("acme", "m", sha256, "here", "3.0", (), tuple(outputs), (Variable("gain"),))
    units = {"u": Unit("acme/m", parameters or {})}
    return resolve(Scenario(name, "test", step_s, steps * step_s, units), [model])


def wired_plan(wires, steps=1000, without_scouts=()):
    """Each wire is (from, to) or (from, to, delay_steps, sample_steps). Unit `a` is the model `a-co/m`."""
    names = sorted({name for wire in wires for name in wire[:2]})
    inputs = tuple(Variable(f"from_{name}") for name in names)
    models = [
        Interface(
            f"{n}-co", "m", "a" * 64, "here", "3.0", inputs, (Variable("y"),), scouts=n not in without_scouts
        )
        for n in names
    ]
    connections = tuple(Wire(f"{a}.y", f"{b}.from_{a}", *timing) for a, b, *timing in wires)
    units = {name: Unit(f"{name}-co/m") for name in names}
    return resolve(Scenario("run", "test", 0.01, steps * 0.01, units, connections), models)


def encode(variable, value):
    """A value's cells, written from the description in `scenario.model.interface` alone."""
    if variable.shape:
        count = math.prod(variable.shape)
        element = Variable("", variable.type, (), variable.cells // max(count, 1))
        return b"".join(encode(element, each) for each in value)
    if variable.type in ("String", "Binary"):
        data = value.encode() if isinstance(value, str) else value
        return struct.pack("<Q", len(data)) + data.ljust((variable.cells - 1) * 8, b"\0")
    form = {"Float64": "<d", "Float32": "<f4x"}.get(variable.type, "<Q" if variable.type[0] == "U" else "<q")
    return struct.pack(form, value)


def result_of(outputs, rows, *, block_rows=3, selection=None, steps=None, **plan_options):
    """A result whose saved rows hold these values, in blocks of `block_rows`."""
    plan = plan_of(outputs, steps or len(rows) - 1, **plan_options)
    encoded = [b"".join(map(encode, outputs, row)) for row in rows]

    def blocks(step):
        for first in range(step // block_rows * block_rows, len(rows), block_rows):
            some = encoded[first : first + block_rows]
            yield first, len(some), b"".join(some)

    state = "finished" if len(rows) > plan.steps else "running"
    return Result(plan, blocks, len(rows) - 1, selection or Selection(), state=state)


def status_of(name="run", state="finished", saved_step=1000, *, id="b1-0", units=(), **more):
    members = {unit: UnitStatus(f"{unit}-co/m", f"{unit}-co-1") for unit in units}
    return RunStatus(id, name, state, saved_step, 1000, "broker-1", members, batch=id.split("-")[0], **more)
