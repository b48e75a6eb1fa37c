"""When one copy takes a snapshot: once replaying since the last would take too long."""

from collections.abc import Callable
from pathlib import Path

from convoy.host.pipe import Save, Saved
from convoy.host.shell import Shell
from convoy.scenario.interface import CELL_BYTES
from convoy.wire.stepping import SNAPSHOT_MARGIN_STEPS, Reserve

_BROKER_S = 1e-6  # what a replayed step costs the master
_CPU_SHARE = 0.02  # of the time, at most, goes into writing snapshots
_RETRY_S = 10.0  # after the vault has failed


class Snapshotting:
    def __init__(
        self, place: Reserve, shell: Shell, link_bytes_s: float, send: Callable[[Save], None]
    ) -> None:
        self._place = place
        self._shell = shell
        self._send = send
        row_bytes = CELL_BYTES * (place.spec.input_cells + place.spec.output_cells)
        self._overhead_s = _BROKER_S + row_bytes / link_bytes_s
        self._replay_s = 0.0  # from the copy's start
        self._covered_s = 0.0  # the part of it that the newest stored snapshot saves
        self._transfer_s = 0.0  # of the last state written
        self._size_bytes = 0
        self.stored_bytes = 0
        self._not_before_s = 0.0
        self._file: Path | None = None
        self._written: tuple[int, float] | None = None  # step and replay time, until that step is saved
        self.writing = False
        self._storing = False

    def recovery_s(self, transfer_s: float) -> float:
        """Given how long fetching all the host's snapshots takes, as they would all be wanted at once."""
        return (transfer_s if self.stored_bytes else 0.0) + self._replay_s - self._covered_s

    def note_steps(self, count: int, cpu_s: float) -> None:
        self._replay_s += cpu_s + count * self._overhead_s

    def take_if_due(self, budget_s: float) -> None:
        # No snapshot is worth having while a replay from step 0 is quicker than fetching it.
        due = self._replay_s - self._covered_s > budget_s and self._replay_s > self._transfer_s
        if due and not self._file and not self._storing and self._shell.now_s() >= self._not_before_s:
            self._file, self.writing = self._shell.new_file(), True
            self._send(Save(str(self._file)))

    def note_written(self, saved: Saved) -> None:
        self.writing = False
        self._not_before_s = self._shell.now_s() + saved.took_s / _CPU_SHARE
        if saved.step is None:
            self._not_before_s += _RETRY_S
        self._size_bytes, self._transfer_s = saved.size_bytes, self._shell.transfer_s(saved.size_bytes)
        if saved.step is not None and self._replay_s > self._transfer_s:
            self._written = saved.step, self._replay_s
        else:
            self.close()

    def note_saved(self, saved_step: int) -> None:
        """Only a saved step's state goes to the vault: an unsaved one may rest on a scout's mistake."""
        if not (self._written and self._file) or self._written[0] + SNAPSHOT_MARGIN_STEPS > saved_step:
            return
        (step, replay_s), file = self._written, self._file
        self._written, self._file, self._storing = None, None, True

        def stored(in_vault: bool) -> None:
            self._storing = False
            if in_vault:
                self._covered_s, self.stored_bytes = replay_s, self._size_bytes
            else:
                self._not_before_s = self._shell.now_s() + _RETRY_S

        self._shell.store(self._place.run, self._place.group, step, file, stored)

    def close(self) -> None:
        if self._file:
            self._shell.discard(self._file)
        self._file = self._written = None
