"""Reads what Convoy's solver needs of a model-exchange FMU. Problems raise ValueError."""

import math
import sys
from array import array
from contextlib import suppress

from convoy.fmi.package.model import Exchange
from convoy.scenario.model.description import Declared, Description, Element, is_true


def read(description: Description, interface: Element, discrete: tuple[str, ...]) -> Exchange:
    """`interface` is its ModelExchange element."""
    root = description.root
    try:
        indicators = int(root.get("numberOfEventIndicators") or 0)
        if not 0 <= indicators < 1 << 31:
            raise ValueError("numberOfEventIndicators is out of range")
        # FMI 2.0 says "Derivative", and FMI 3.0 "Derivatives".
        has_directions = any(is_true(interface.get(f"providesDirectionalDerivative{s}")) for s in ("", "s"))
        references = (
            [each.reference for each in _states_and_derivatives(description)] if has_directions else []
        )
    except (ValueError, LookupError) as error:
        raise ValueError(
            f"its states or event indicators are malformed ({error}); export it again"
        ) from error
    states = len(root.findall("ModelStructure/Derivatives/Unknown"))
    declared: list[float] = []
    with suppress(ValueError, LookupError, OverflowError):  # the solver can do without
        both = _states_and_derivatives(description)
        declared = [number for state in both[: len(both) // 2] for number in _declared(description, state)]
    counts = [states, indicators, len(references) // 2, len(declared) // 4]
    return Exchange(
        array("I", counts).tobytes() + array("d", declared).tobytes() + array("I", references).tobytes(),
        discrete,
        all(description.can(flag, interface) for flag in ("canGetAndSetFMUState", "canSerializeFMUState")),
    )


def _declared(description: Description, state: Declared) -> tuple[float, float, float, float]:
    """Its number of elements, nominal, min and max."""
    sizes = [each if isinstance(each, int) else int(each.get("start")) for each in description.sizes(state)]
    nominal = abs(_number(state, "nominal", 1))
    least, most = _number(state, "min", -math.inf), _number(state, "max", math.inf)
    return (
        float(max(math.prod(sizes), 0)),
        nominal if sys.float_info.min <= nominal < math.inf else 1,
        *((least, most) if least < most else (-math.inf, math.inf)),
    )


def _number(state: Declared, attribute: str, default: float) -> float:
    try:
        return float(state.get(attribute))
    except ValueError:
        return default


def _states_and_derivatives(description: Description) -> list[Declared]:
    """The states, and then their derivatives. FMI 2.0 names a variable by its position."""
    root = description.root
    if description.fmi_version.startswith("2."):
        key, listed = "index", root.findall("ModelStructure/Derivatives/Unknown")
        variables = dict(enumerate(description.variables, 1))
    else:
        key, listed = "valueReference", root.findall("ModelStructure/ContinuousStateDerivative")
        variables = {each.reference: each for each in description.variables}
    derivatives = [variables[int(each.get(key, ""))] for each in listed]
    states = [variables[int(each.get("derivative"))] for each in derivatives]
    return [*states, *derivatives]
