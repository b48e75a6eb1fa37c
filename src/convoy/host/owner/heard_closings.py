"""What a host has heard of its supplier's closings, which it brings along when it moves to a new cluster.

That cluster may have been recovered from a backup that lacks them, and their host may never move.
"""

from collections.abc import Iterable

from msgspec import Struct

from convoy.wire.messages.access_policy import Position, Shared


class Heard(Struct, frozen=True):
    """It is stored."""

    cluster: str
    position: Position = (0, 0)  # in that cluster's directory
    shared: tuple[Shared, ...] = ()
    brought: tuple[Shared, ...] = ()  # from other clusters, until this one has saved them


def at_start(cluster: str, stored: Iterable[Heard | None]) -> Heard:
    """`stored` has each copy, and any of them may be lost or old."""
    copies = list(filter(None, stored))
    own = [each for each in copies if each.cluster == cluster]
    newest = max(own, key=lambda each: each.position, default=Heard(cluster))
    others = [each.shared for each in copies if each not in own]
    brought = (closing for each in (*others, *(copy.brought for copy in copies)) for closing in each)
    return Heard(cluster, newest.position, newest.shared, tuple(dict.fromkeys(brought)))
