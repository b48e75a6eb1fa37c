"""Groups and plans made from the test FMUs."""

import math
import struct
from collections.abc import Iterable
from pathlib import Path

import tomli_w
from support import fmus
from support.plain_fmpy import Link

from convoy.fmi.package.model import Model
from convoy.fmi.probe import describe
from convoy.fmi.run.group import Group
from convoy.scenario.model.interface import Interface
from convoy.scenario.model.plan import Feed, GroupSpec, Plan, UnitSpec
from convoy.scenario.read import file
from convoy.scenario.resolve import resolver

STEP_S = 0.01
DATE = 1_800_000_000  # of the runs in which tests put contained models
FROM_OUTSIDE = (Feed("u", 0),)


class Bench:
    """Builds and unpacks each model once, and makes groups of them."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._models: dict[tuple[str, int | None], Model] = {}

    def model(self, name: str, version: int | None = None) -> Model:
        if (name, version) not in self._models:
            fmu = fmus.build(name, self.folder, version, f"{name}{version or ''}")
            self._models[name, version] = describe.unpack(fmu, self.folder / fmu.stem)
        return self._models[name, version]

    def group(self, *members: tuple[Model, UnitSpec], input_cells: int = 1, **keywords) -> Group:
        """In initialisation mode."""
        cells = sum(v.cells for model, spec in members for v in model.outputs if v.name in spec.outputs)
        spec = GroupSpec(STEP_S, tuple(spec for _, spec in members), input_cells, cells)
        return Group(spec, [model for model, _ in members], self.folder, **keywords)

    def lag(self, name: str, version: int | None = None, **parameters) -> Group:
        """One started unit, whose input row is `u` and whose output row is `y`."""
        return started(self.group(unit(self.model(name, version), **parameters)))


def unit(
    model: Model,
    name: str = "a",
    feeds: Iterable[Feed] = FROM_OUTSIDE,
    outputs: Iterable[str] = ("y",),
    **parameters,
) -> tuple[Model, UnitSpec]:
    return model, UnitSpec(name, model.name, model.sha256, "", parameters, tuple(feeds), tuple(outputs))


def started(group: Group) -> Group:
    group.read()
    group.start()
    return group


def first_row(bench: Bench, model: Model) -> list[float]:
    return take(started(bench.group(unit(model))), [0])


def interface(model: Model, supplier: str) -> Interface:
    return Interface(
        supplier,
        model.name,
        model.sha256,
        "",
        model.fmi_version,
        model.inputs,
        model.outputs,
        model.parameters,
        timing=model.timing,
        is_large=model.is_large,
    )


def pack(values: Iterable[float]) -> bytes:
    return b"".join(struct.pack("<d", value) for value in values)


def floats(rows: bytes) -> list[float]:
    return list(memoryview(rows).cast("d"))


def take(group: Group, inputs: list[float]) -> list[float]:
    """Steps a group that has one input and only Float64 outputs."""
    return floats(group.advance(pack(inputs), len(inputs), math.inf)[1])


def lag(inputs: list[float], gain: float = 1.0) -> list[float]:
    """What the plain test model gives, to the bit."""
    y, rows = 0.0, []
    for step, u in enumerate(inputs):
        y += STEP_S * (gain * u - y + math.sin(step * STEP_S))
        rows.append(y)
    return rows


def plan_of(
    folder: Path, units: dict[str, tuple[str, Model, dict]], links: list[Link], steps: int, step_s=STEP_S
) -> Plan:
    """`units` has each one's supplier, model and parameters."""
    connections = []
    for link in links:
        connections.append({"from": link.source, "to": link.target})
        connections[-1] |= {"delay_steps": link.delay_steps, "sample_steps": link.sample_steps}
        if link.factor is not None:
            connections[-1] |= {"factor": link.factor, "offset": link.offset}
    tables = {
        name: {"model": f"{supplier}/{model.name}", "parameters": parameters}
        for name, (supplier, model, parameters) in units.items()
    }
    path = folder / "scenario.toml"
    path.write_text(
        tomli_w.dumps({"step": step_s, "stop": steps * step_s, "units": tables, "connections": connections})
    )
    (scenario,) = file.load(path)
    return resolver.resolve(scenario, [interface(model, supplier) for supplier, model, _ in units.values()])


def values_of(plan: Plan, blocks: Iterable[bytes]) -> list[dict]:
    """Saved rows, in the form that plain_fmpy gives."""
    data = b"".join(blocks)

    def value(kind: str, at: int):
        if kind in ("String", "Binary"):
            return data[at + 8 : at + 8 + struct.unpack_from("<Q", data, at)[0]]
        return struct.unpack_from(
            {"Float64": "<d", "Float32": "<f", "UInt64": "<Q"}.get(kind, "<q"), data, at
        )[0]

    def whole(variable, at: int):
        if not variable.shape:
            return value(variable.type, at)
        return [value(variable.type, at + 8 * cell) for cell in range(variable.cells)]

    return [
        {column.name: whole(column.variable, row + 8 * column.cell) for column in plan.columns}
        for row in range(0, len(data), 8 * plan.row_cells)
    ]


def bits(rows: list[dict]) -> list[dict]:
    """Makes rows comparable bit for bit, whether a text is str or bytes."""
    exact = {float: float.hex, str: str.encode, type(None): lambda _: b""}
    return [
        {name: exact.get(type(value), lambda same: same)(value) for name, value in row.items()}
        for row in rows
    ]
