"""What the brokers have told a host of the builds that unfinished runs pin."""

from collections.abc import Collection

from convoy.wire.messages.hosting import Pins

Key = tuple[str, str]  # a build: its model's name and its hash


class Pinned:
    """One broker's word shows that a build is pinned. It takes all of them to show that it is not."""

    def __init__(self) -> None:
        self.builds: set[Key] = set()
        self._brokers: set[str] = set()
        self._heard: dict[str, Pins] = {}  # by broker; it outlasts the link
        self._sure: set[str] = set()  # those whose list is complete, and whose link has held since

    def expect(self, brokers: Collection[str]) -> None:
        """These are all the cluster's brokers."""
        self._brokers = set(brokers)
        self._gather()

    def hear(self, broker: str, pins: Pins) -> None:
        before = self._heard.get(broker)
        if pins.complete:
            self._sure.add(broker)
        else:
            self._sure.discard(broker)
        if before and not pins.complete:  # a broker that has just started knows of none
            pins = Pins(list({*before.builds, *pins.builds}), complete=False)
        self._heard[broker] = pins
        self._gather()

    def lose(self, broker: str) -> None:
        self._sure.discard(broker)

    def _gather(self) -> None:
        self._heard = {broker: pins for broker, pins in self._heard.items() if broker in self._brokers}
        self.builds = {(pin.model, pin.sha256) for pins in self._heard.values() for pin in pins.builds}

    @property
    def is_complete(self) -> bool:
        """Whether it is known that no run pins any other build."""
        return bool(self._brokers) and self._brokers <= self._sure
