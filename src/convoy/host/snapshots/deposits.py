"""What this host's copies have left in the vault, so that it can be deleted once they are gone."""

from collections.abc import Callable, Container

from msgspec import Struct

from convoy.host.base.io_interface import Shell
from convoy.wire.messages.stepping import Reserve

_MOST = 10_000  # copies. The oldest's snapshots are left to the sweep for orphans


class Deposit(Struct, frozen=True):
    """One copy's. It is stored."""

    run: str
    group: int
    series: frozenset[str]
    imaged: tuple[str, ...]  # its models, if these may be images


class Deposits:
    """It does no I/O. Store `by_copy` whenever it changes."""

    def __init__(self, shell: Shell) -> None:
        self.by_copy: dict[str, Deposit] = {}
        self._shell = shell

    def note(self, place: Reserve, series: set[str], may_be_images: bool) -> None:
        if series and (place.copy not in self.by_copy or self.by_copy[place.copy].series != series):
            models = {unit.model for unit in place.spec.units if may_be_images}
            self.by_copy[place.copy] = Deposit(place.run, place.group, frozenset(series), (*sorted(models),))
            if len(self.by_copy) > _MOST:
                del self.by_copy[next(iter(self.by_copy))]

    def runs_besides(self, running: Container[str]) -> dict[str, str]:
        """By copy that has gone."""
        return {copy: each.run for copy, each in self.by_copy.items() if copy not in running}

    def delete(self, copy: str) -> None:
        if deposit := self.by_copy.pop(copy, None):
            for series in sorted(deposit.series):
                self._shell.forget(series, deposit.group)

    def delete_images(self, is_barred: Callable[[str], bool]) -> None:
        for copy, deposit in list(self.by_copy.items()):
            if any(map(is_barred, deposit.imaged)):
                self.delete(copy)
