"""Writes the inputs that each unit is given, after conversions and events, as CSV files that FMPy takes."""

import math
import struct
from collections.abc import Sequence
from pathlib import Path

import msgspec

from convoy.fmi.package.cell_layout import TEXT_TYPES
from convoy.fmi.package.model import Model
from convoy.fmi.run.assemble import feeds_alone
from convoy.fmi.run.group import Group, Rows
from convoy.fmi.run.homes import ThisProcess
from convoy.fmi.run.unit_process import Remote, UnitProcesses
from convoy.scenario.model.elements import with_starts
from convoy.scenario.model.interface import CELL_BYTES
from convoy.scenario.model.plan import GroupSpec
from convoy.scenario.model.sized_variables import settable
from convoy.scenario.semantics.initialisation import Care

_FORMS = {"Float64": "<d", "Float32": "<f4x", "UInt64": "<Q"}


class RecordingProcesses(UnitProcesses):
    """For a SplitGroup. A line is written before its step, so that a crash does not lose it."""

    def __init__(self, target: Path) -> None:
        super().__init__()
        self._target = target

    def alone(
        self,
        spec: GroupSpec,
        models: Sequence[Model],
        folder: Path,
        progress_fd: int,
        care: Care,
        index: int = 0,
    ) -> Group | Remote:
        (unit,), (model,) = spec.units, models
        loop, inputs = feeds_alone(spec, model, ThisProcess(folder))
        numbers = [(variable, cell) for variable, cell in inputs if variable.type not in TEXT_TYPES]
        path = self._target / f"{unit.instance_name}.csv"
        given = (each for each in settable(model) if each.name in unit.parameters)
        values = {each.name: with_starts(unit.parameters[each.name], each) for each in given}
        path.with_suffix(".json").write_bytes(msgspec.json.encode(unit.parameters | values))
        file = path.open("w", buffering=1)
        print('"time"', *(f'"{variable.name}"' for variable, _ in numbers), sep=",", file=file)
        group = super().alone(spec, models, folder, progress_fd, care, index)
        advance = group.advance

        def write_and_advance(inputs: Rows, count: int, budget_s: float) -> tuple[int, bytes]:
            loop.advance(inputs, count, math.inf)
            if loop.step % unit.stride == 0:
                staged, fields = loop.last_staged(), []
                for variable, cell in numbers:
                    cells = staged[cell * CELL_BYTES : (cell + variable.cells) * CELL_BYTES]
                    values = struct.iter_unpack(_FORMS.get(variable.type, "<q"), cells)
                    fields.append(" ".join(repr(value) for (value,) in values))
                time = model.own_time(unit.start_s) + (loop.step - unit.stride) * model.own_time(spec.step_s)
                print(repr(time), *fields, sep=",", file=file)
            return advance(inputs, count, budget_s)

        group.advance = write_and_advance  # type: ignore[method-assign]
        return group
