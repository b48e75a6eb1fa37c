"""Each key that a broker has certified or seen in use. It is part of the directory."""

from collections.abc import Iterable

from convoy.wire.trust.revocation import Key, Replaced

KeyRecord = Key | Replaced


class KeyRecords:
    """A few for each party and year."""

    def __init__(self) -> None:
        self.of_brokers: dict[str, Key] = {}  # by name: the one that it uses now
        self._of_members: dict[tuple[str, str], set[Key]] = {}  # by company and name
        self.heirs: dict[str, str] = {}  # by replaced key. The first heir stands
        self.in_order: list[KeyRecord] = []  # of members

    def add(self, record: KeyRecord) -> None:
        if isinstance(record, Key) and record.role == "broker":
            self.of_brokers[record.name] = record
        elif not self.has(record):
            self.in_order.append(record)
            if isinstance(record, Key):
                self._of_members.setdefault((record.company, record.name), set()).add(record)
            else:
                self.heirs[record.sha256] = record.heir_sha256

    def has(self, record: KeyRecord) -> bool:
        """Whether adding it would change nothing."""
        if isinstance(record, Replaced):
            heir = self.heirs.get(record.sha256)
            return bool(heir) or heir == record.heir_sha256
        return record == self.of_brokers.get(record.name) or record in self.of(record.company, record.name)

    def of(self, company: str, name: str) -> set[Key]:
        return self._of_members.get((company, name), set())

    def oldest_intermediate(self, brokers: Iterable[str]) -> int:
        """The lowest number that one of these still holds. All before it are void."""
        held = (self.of_brokers[name].intermediate if name in self.of_brokers else 0 for name in brokers)
        return min(held, default=0)
