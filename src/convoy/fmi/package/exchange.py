"""Reads what Convoy's solver needs of a model-exchange FMU. Problems raise ValueError."""

from array import array

from convoy.fmi.package.description import Description, Element, is_true
from convoy.fmi.package.model import Exchange


def read(description: Description, interface: Element, discrete: tuple[str, ...]) -> Exchange:
    """`interface` is its ModelExchange element."""
    root = description.root
    try:
        indicators = int(root.get("numberOfEventIndicators") or 0)
        if not 0 <= indicators < 1 << 31:
            raise ValueError("numberOfEventIndicators is out of range")
        # FMI 2.0 says "Derivative", and FMI 3.0 "Derivatives".
        has_directions = any(is_true(interface.get(f"providesDirectionalDerivative{s}")) for s in ("", "s"))
        references = _references(description) if has_directions else []
    except (ValueError, LookupError) as error:
        raise ValueError(
            f"its states or event indicators are malformed ({error}); export it again"
        ) from error
    states = len(root.findall("ModelStructure/Derivatives/Unknown"))
    return Exchange(
        array("I", [states, indicators, len(references) // 2, *references]).tobytes(),
        discrete,
        all(description.can(flag, interface) for flag in ("canGetAndSetFMUState", "canSerializeFMUState")),
    )


def _references(description: Description) -> list[int]:
    """Those of the states, and then those of their derivatives. FMI 2.0 names a variable by its position."""
    root = description.root
    if description.fmi_version.startswith("2."):
        key, listed = "index", root.findall("ModelStructure/Derivatives/Unknown")
        variables = dict(enumerate(description.variables, 1))
    else:
        key, listed = "valueReference", root.findall("ModelStructure/ContinuousStateDerivative")
        variables = {each.reference: each for each in description.variables}
    derivatives = [variables[int(each.get(key, ""))] for each in listed]
    states = [variables[int(each.get("derivative"))] for each in derivatives]
    return [each.reference for each in (*states, *derivatives)]
