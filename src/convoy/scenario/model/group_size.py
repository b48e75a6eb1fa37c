"""Whether a group fits into a host's loop. The resolver and the host both ask here."""

from collections.abc import Sequence

from convoy.scenario.model import elements, limits, sized_variables
from convoy.scenario.model.interface import Interface
from convoy.scenario.model.plan import UnitSpec
from convoy.scenario.model.schedule import Schedule


def require_fit(units: Sequence[UnitSpec], interfaces: Sequence[Interface]) -> None:
    """The interfaces are fitted to their units, whose feeds are sound. Raises Refused."""
    read, fed, held = [], [], 0
    for unit, interface in zip(units, interfaces, strict=True):
        inlets = {each.name: each for each in sized_variables.inlets(interface)}
        read.append(sum(each.cells for each in interface.outputs))
        fed.append(sum(inlets[name].cells for name in {feed.variable for feed in unit.feeds}))
        for feed in unit.feeds:
            if feed.inside and (depth := _ring_depth(feed.schedule(unit.stride))):
                held += depth * elements.part(inlets[feed.variable], feed.index).variable.cells
    # Units in processes of their own have a loop each, and share one history, which `HISTORY_CELLS` bounds.
    is_split = len(units) > 1 and any(each.own_process for each in interfaces)
    total, where = max if is_split else sum, f"in the group of {units[0].name}"
    for cells, kind in (read, "outputs"), (fed, "connected inputs"):
        limits.require(total(cells), limits.GROUP_CELLS, f"values of {kind} {where}", "use smaller arrays")
    what = f"values held back for the connections {where}"
    limits.require(0 if is_split else held, limits.GROUP_HISTORY_CELLS, what, "shorten their delays")


def _ring_depth(schedule: Schedule) -> int:
    """The samples that `add_feed` in fmi/native/assemble.c keeps for one connection."""
    lag = schedule.lag_steps + (schedule.stride - 1) * schedule.average
    if lag + schedule.sample_steps - 1 <= (schedule.delay_steps > 0):
        return 0
    return max(lag - 1, 0) // schedule.sample_steps + 2
