"""A model's variables as one unit has them: arrays in the sizes that its parameters give."""

import math
from collections.abc import Mapping, Sequence
from typing import Protocol, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model.interface import Value, Variable
from convoy.text import quoted, suggestion

MOST_CELLS = 1 << 22  # of one variable
MOST_TEXT_BYTES = 65_536  # of one String or Binary value of a signal

ENDED = Variable("(ended)", "Boolean")
"""One more output of a unit that may end its run. So its wish is saved and checked like any value."""

_TEXT_CELLS = 33  # of each text, in an array that starts out empty


class HasVariables(Protocol):
    """Anything that lists inputs, outputs, parameters and local variables."""

    @property
    def inputs(self) -> tuple[Variable, ...]: ...
    @property
    def outputs(self) -> tuple[Variable, ...]: ...
    @property
    def parameters(self) -> tuple[Variable, ...]: ...
    @property
    def locals(self) -> tuple[Variable, ...]: ...


M = TypeVar("M", bound=HasVariables)


def inlets(model: HasVariables) -> tuple[Variable, ...]:
    """All that a connection can feed: inputs, then tunable parameters."""
    return (*model.inputs, *(each for each in model.parameters if each.tunable))


def settable(model: HasVariables) -> tuple[Variable, ...]:
    """All that a unit's `parameters` can give a value."""
    return (*model.parameters, *model.inputs)


def size_names(model: HasVariables) -> set[str]:
    """The parameters that give an array's size."""
    return {name for each in (*settable(model), *model.outputs) for name in each.sized_by if name}


def text_cells(model: HasVariables) -> int:
    """The room that its owner gives each value of a String or Binary signal. 0 if it has none."""
    texts = filter(holds_text, (*inlets(model), *model.outputs))
    return next((each.cells // math.prod(each.shape) for each in texts), 0)


def holds_text(variable: Variable) -> bool:
    return variable.type in ("String", "Binary") and variable.cells > 0


def with_locals(model: M, names: Sequence[str]) -> M:
    """With these of its `locals` after its outputs. Raises Refused for one that it does not have."""
    if not names:
        return model
    known = {each.name: each for each in model.locals}
    for name in names:
        if name not in known:
            hint = suggestion(name, known) or "; its supplier can list it in `locals`"
            raise Refused(f"locals: its model publishes no local variable {quoted(name)}{hint}")
    assert isinstance(model, Struct)
    return replace(model, outputs=(*model.outputs, *(known[name] for name in dict.fromkeys(names))))


def fitted(model: M, parameters: Mapping[str, Value], may_end: bool = False, text_cells: int = 0) -> M:
    """`model` is an Interface, or a host's Model. The values need not have been checked.

    With `text_cells`, texts have that room, as they had when a run was planned.
    """

    def each(variables: tuple[Variable, ...]) -> tuple[Variable, ...]:
        if text_cells:
            variables = tuple(
                replace(one, cells=text_cells * math.prod(one.shape)) if holds_text(one) else one
                for one in variables
            )
        return tuple(_sized(one, parameters) if one.sized_by else one for one in variables)

    assert isinstance(model, Struct)
    outputs = each(model.outputs) + (ENDED,) * may_end
    return replace(model, inputs=each(model.inputs), outputs=outputs, parameters=each(model.parameters))


def _sized(variable: Variable, parameters: Mapping[str, Value]) -> Variable:
    shape = tuple(
        parameters.get(name, length) if name else length
        for name, length in zip(variable.sized_by, variable.shape, strict=False)
    )
    if shape == variable.shape:
        return replace(variable, sized_by=())
    if not all(type(length) is int and length >= 0 for length in shape):
        raise Refused(f"the size of {quoted(variable.name)} must be a whole number, and not below 0")
    cells = 1
    if variable.type in ("String", "Binary"):
        cells = variable.cells // math.prod(variable.shape) if variable.cells else _TEXT_CELLS
    if (cells := cells * math.prod(shape)) > MOST_CELLS:
        raise Refused(
            f"{quoted(variable.name)} would have over {MOST_CELLS:,} values; give it a smaller size"
        )
    return replace(variable, shape=shape, cells=cells, start=None, private=False, sized_by=())
