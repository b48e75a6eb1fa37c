"""Which brokers this one dials.

Its own directory is not enough. After an empty or old disk it lacks the brokers that were added later, and
two such brokers must merge from each other before either is sent the directory again.
"""

from convoy.broker.directory import Directory


class Addresses:
    """The brokers in this one's directory, and those in its peers' that it has yet to hear of."""

    def __init__(self, directory: Directory) -> None:
        self._directory = directory
        self._heard: dict[str, dict[str, str]] = {}  # by the peer that lists them

    def own(self) -> dict[str, str]:
        return {name: site.address for name, site in self._directory.brokers.items()}

    def all(self) -> dict[str, str]:
        heard = {name: address for listed in self._heard.values() for name, address in listed.items()}
        return {name: at for name, at in (heard | self.own()).items() if name not in self._directory.removed}

    def hear(self, peer: str, listed: dict[str, str]) -> bool:
        """Whether that has changed `all`."""
        if self._heard.get(peer) == listed:
            return False
        before, self._heard[peer] = self.all(), listed
        return self.all() != before
