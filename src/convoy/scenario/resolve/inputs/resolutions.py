"""The `[resolutions]` of a scenario, which give many connections a resolution by their inputs' names."""

from msgspec.structs import replace

from convoy.scenario.model import patterns
from convoy.scenario.model.interface import FLOATS
from convoy.scenario.resolve.inputs.wiring import Coupling


def applied(resolutions: dict[str, float], couplings: dict[str, Coupling]) -> dict[str, Coupling]:
    """A connection keeps its own resolution, or else gets that of the last pattern that fits its input."""
    if not resolutions:
        return couplings
    floats = {each.wire.target: None for each in couplings.values() if each.input.type in FLOATS}
    fitting = patterns.select_each(list(resolutions), list(floats), "connected floating-point input")
    chosen = {target: resolutions[pattern] for pattern, targets in fitting for target in targets}
    return couplings | {
        key: coupling._replace(wire=replace(coupling.wire, resolution=chosen[coupling.wire.target]))
        for key, coupling in couplings.items()
        if coupling.wire.target in chosen and coupling.wire.resolution is None
    }
