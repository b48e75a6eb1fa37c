"""Each key that a broker has certified or seen in use. It is part of the directory."""

from collections.abc import Iterable

from convoy.wire.trust.revocation import Key


class KeyRecords:
    """A few for each party and year."""

    def __init__(self) -> None:
        self.of_brokers: dict[str, Key] = {}  # by name: the one that it uses now
        self._of_members: dict[tuple[str, str], set[Key]] = {}  # by company and name

    def add(self, key: Key) -> None:
        if key.role == "broker":
            self.of_brokers[key.name] = key
        else:
            self._of_members.setdefault((key.company, key.name), set()).add(key)

    def has(self, key: Key) -> bool:
        return key == self.of_brokers.get(key.name) or key in self.of(key.company, key.name)

    def of(self, company: str, name: str) -> set[Key]:
        return self._of_members.get((company, name), set())

    def certified_before(self, intermediate: int) -> list[Key]:
        """Of members."""
        return [key for keys in self._of_members.values() for key in keys if key.intermediate < intermediate]

    def oldest_intermediate(self, brokers: Iterable[str]) -> int:
        """The lowest number that one of these still holds. All before it are void."""
        held = (self.of_brokers[name].intermediate if name in self.of_brokers else 0 for name in brokers)
        return min(held, default=0)
