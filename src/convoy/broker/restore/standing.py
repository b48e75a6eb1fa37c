"""Whether the other brokers have removed this one.

Its own directory cannot say so, since the others no longer talk to it. It would go on giving
callers stale answers, where they should try another broker.
"""

from collections.abc import Iterable

from convoy.wire.link.dialer import Dialer


def dismissal(broker: str) -> str:
    """The words with which the others refuse it."""
    return f"{broker} was removed from the cluster; stop it for good"


class Standing:
    """Whether this broker must turn its callers away."""

    def __init__(self, broker: str) -> None:
        self.dismissal = dismissal(broker)
        self._dismissed_by: set[str] = set()

    @property
    def dismissed(self) -> bool:
        return bool(self._dismissed_by)

    def review(self, dialers: Iterable[Dialer]) -> None:
        """A peer's refusal stands until that peer takes a link again. Silence does not lift it."""
        self._dismissed_by = {
            dialer.name
            for dialer in dialers
            if dialer.problem and (dialer.name in self._dismissed_by or self.dismissal in str(dialer.problem))
        }
