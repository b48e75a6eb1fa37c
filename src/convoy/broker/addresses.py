"""Which brokers this one dials.

Its own directory is not enough. After an empty or old disk it lacks the brokers that were added later, and
two such brokers must merge from each other before either is sent the directory again.
"""

from convoy.broker.directory import Directory
from convoy.log.logs import Logs


class Addresses:
    """The brokers in this one's directory, and those in its peers' that it has yet to hear of."""

    def __init__(self, directory: Directory, logs: Logs) -> None:
        self._logs = logs
        self._directory = directory
        self._heard: dict[str, dict[str, str]] = {}  # by the peer that lists them
        self._last: tuple[dict[str, str], set[str], bool] | None = None

    def own(self) -> dict[str, str]:
        return {name: site.address for name, site in self._directory.brokers.items()}

    def all(self) -> dict[str, str]:
        heard = {name: address for listed in self._heard.values() for name, address in listed.items()}
        removed = self.removed()
        return {name: at for name, at in (heard | self.own()).items() if name not in removed}

    def removed(self) -> set[str]:
        """A restore may have undone a removal that this broker's backup has. Then its peers list that one."""
        if self._logs.directory_may_be_undone:
            return self._directory.removed.difference(*self._heard.values())
        return self._directory.removed

    def hear(self, peer: str, listed: dict[str, str], settled_overrides: int) -> None:
        """A list from before this directory's last override is old, or of a history that was given up."""
        self._heard[peer] = listed if settled_overrides >= self._directory.settled_overrides else {}

    def have_changed(self) -> bool:
        """Since the last call."""
        before, self._last = self._last, (self.all(), {*self.removed()}, self._logs.directory_may_be_undone)
        return self._last != before
