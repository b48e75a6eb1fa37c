"""Keeps one copy's states at the steps that its run has asked for, if its owner allows that."""

from collections.abc import Sequence
from pathlib import Path

from convoy.host.base.io_interface import Shell, StateName
from convoy.wire.messages.stepping import Kept, Reserve


class Keeping:
    """Its worker writes each to a file as it passes the step, and says so with Kept."""

    def __init__(self, place: Reserve, shell: Shell, steps: Sequence[int], unasked: Sequence[int]) -> None:
        self._place, self._shell, self._unasked = place, shell, unasked
        self.files: dict[int, Path] = {step: shell.new_file() for step in steps}  # that are yet to come
        self.told: list[Kept] = []

    def note_written(self, kept: Kept) -> None:
        """The upload outlives the copy, since a run may end at that very step."""
        name = StateName(self._place.customer, kept.copy, kept.step, kept.step not in self._unasked)
        self._shell.keep(name, self.files.pop(kept.step), {unit.model for unit in self._place.spec.units})
        self.told.append(kept)

    def close(self) -> None:
        for file in self.files.values():
            self._shell.discard(file)
