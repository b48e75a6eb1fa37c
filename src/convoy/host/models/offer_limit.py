"""Chooses the builds that a host's offer can hold, so that one which it cannot costs no other its place."""

from collections.abc import Callable, Mapping

from convoy.errors import Refused
from convoy.host.models.pins import Key
from convoy.scenario.model.interface import Interface
from convoy.wire.messages.hosting import Offered
from convoy.wire.messages.offers import OfferBudget, weigh


class OfferLimit:
    """Where room is short, builds that were on offer keep theirs, as runs may be using them."""

    def __init__(self) -> None:
        self.left_out: dict[str, str] = {}  # by model: why
        self._weighed: dict[Key, tuple[Interface, int]] = {}  # of the last offer

    def make(
        self, wanted: Mapping[Key, bool], offer: Callable[[str, str, bool], Offered]
    ) -> dict[Key, Offered]:
        """`wanted` says whether each build is current. `offer` may raise Refused."""
        before, budget, offers = self._weighed, OfferBudget(), {}
        self.left_out, self._weighed = {}, {}
        for key in sorted(wanted, key=lambda key: (key not in before, not wanted[key], key)):
            name, sha256 = key
            try:
                offered = offer(name, sha256, wanted[key])
                is_known = key in before and before[key][0] == offered.interface
                size_bytes = before[key][1] if is_known else weigh(offered.interface)
                budget.add(offered, size_bytes)
            except Refused as error:
                if wanted[key]:
                    self.left_out[name] = str(error)
                else:
                    self.left_out.setdefault(name, f"the replaced version {sha256[:12]}: {error}")
            else:
                offers[key], self._weighed[key] = offered, (offered.interface, size_bytes)
        return offers
