"""The `[resolutions]` of a scenario, which give many connections a resolution by their inputs' names."""

from msgspec.structs import replace

from convoy.scenario.model import patterns
from convoy.scenario.model.interface import FLOATS
from convoy.scenario.resolve.wiring import Coupling


def applied(resolutions: dict[str, float], couplings: dict[str, Coupling]) -> dict[str, Coupling]:
    """A connection keeps its own resolution, or else gets that of the last pattern that fits its input."""
    if not resolutions:
        return couplings
    floats = [target for target, coupling in couplings.items() if coupling.input.type in FLOATS]
    fitting = patterns.select_each(list(resolutions), floats, "connected floating-point input")
    chosen = {target: resolutions[pattern] for pattern, targets in fitting for target in targets}
    return couplings | {
        target: coupling._replace(wire=replace(coupling.wire, resolution=resolution))
        for target, resolution in chosen.items()
        if (coupling := couplings[target]).wire.resolution is None
    }
