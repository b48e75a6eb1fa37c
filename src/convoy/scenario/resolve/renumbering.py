"""A plan of edition 0 has only numbers, where its scenario may have named items or set single elements.

They hold for another build of a model only if that has the same items and start values.
"""

from convoy.errors import Refused
from convoy.scenario.model import elements
from convoy.scenario.model.definition import Scenario
from convoy.scenario.model.interface import Variable
from convoy.scenario.resolve.inputs.catalogue import Catalogue, Entry
from convoy.text import quoted


def require_same_numbers(scenario: Scenario, name: str, catalogue: Catalogue) -> None:
    unit = scenario.units[name]
    if unit.numbered_for is None or (now := catalogue.find(unit)).interface.sha256 == unit.numbered_for:
        return
    before = catalogue.build(unit.model, unit.numbered_for)
    used = [("parameter", key) for key in unit.parameters]
    for wire in scenario.connections:
        for kind, end in (("output", wire.source), ("input", wire.target)) if wire.map else ():
            owner, _, key = end.partition(".")
            used += [(kind, key)] * (owner == name)
    for kind, key in used:
        new, old = _find(now, kind, key), before and _find(before, kind, key)
        has_defaults = new and kind == "parameter" and elements.has_start(new)
        if new and (
            (new.items and not (old and set(old.items) <= set(new.items)))
            or (has_defaults and not (old and old.start == new.start and not new.private))
        ):
            raise Refused(
                f"an earlier release saved {quoted(key)} only as numbers, which may mean something else to "
                f"today's {unit.model}; submit the scenario's file again"
            )


def _find(entry: Entry, kind: str, key: str) -> Variable | None:
    try:
        return entry.part("", kind, key).whole
    except Refused:
        return None
