"""Places a group among a few hosts drawn by lot, so that the work does not grow with a supplier's hosts.

The emptiest of a few is nearly as empty as the emptiest of all, and masters who choose at once differ more.
"""

from collections.abc import Sequence

from convoy.master.placement.host import Host
from convoy.master.placement.hosts import Hosts
from convoy.scenario.model.plan import Group

_DRAWN_HOSTS, _DRAWN_HOMES = 8, 4


def draw(hosts: Hosts, group: Group, now_s: float, homes: Sequence[Host] = ()) -> list[Host]:
    """A few that have room for the group. Empty if all must be weighed: they are few, or many lack room."""
    if len(own := hosts.by_supplier[group.supplier]) <= 2 * _DRAWN_HOSTS:
        return []
    drawn = hosts.random.sample(own, _DRAWN_HOSTS)
    drawn += [each for each in hosts.random.sample(homes, min(len(homes), _DRAWN_HOMES)) if each not in drawn]
    fit = [h for h in drawn if h.takes(group) and not h.lacks_room(group) and h.slow_until_s <= now_s]
    return fit if 2 * len(fit) >= _DRAWN_HOSTS else []
