"""When a host's copies take snapshots, how a new copy gets one, and how long rebuilding each would take.

A large copy also keeps its *origin*: its state at step 0. Every copy of a group starts from the same one,
so whatever a snapshot has in common with it need not be fetched.
"""

from collections.abc import Callable, Sequence
from pathlib import Path

from convoy.host.config import HostConfig
from convoy.host.crowd import Crowd
from convoy.host.pipe import Save, Saved
from convoy.host.shell import Shell
from convoy.scenario.interface import CELL_BYTES
from convoy.vault.series import WHOLE_BYTES
from convoy.wire.stepping import SNAPSHOT_MARGIN_STEPS, Reserve

_BROKER_S = 1e-6  # what a replayed step costs the master
_CPU_SHARE = 0.02  # of the time, at most, goes into writing snapshots
_RETRY_S = 2.0  # after the vault or the disk has failed
_REPLAY_SHARE = 0.1  # of the recovery target; most of it goes on noticing the loss, starting and restoring
_LEAST_REPLAY_S = 0.05  # that a snapshot must save, as storing and fetching it take CPU too
_ORIGIN_FROM_BYTES = 16 << 20  # of a copy's memory
_TURN_S = 10.0  # a large snapshot holds up the host's others for so long while its step is not saved
_WRITES_A_RESTORE = 4  # in time: writing the origin, hashing it, copying from it, and loading the snapshot


class Snapshotting:
    """Of one copy."""

    def __init__(
        self,
        place: Reserve,
        shell: Shell,
        config: HostConfig,
        allowed: bool,
        send: Callable[[Save], None],
        held_step: int = 0,
    ) -> None:
        self._place = place
        self._shell = shell
        self._allowed = allowed
        self._send = send
        row_bytes = CELL_BYTES * (place.spec.input_cells + place.spec.output_cells)
        self._overhead_s = _BROKER_S + row_bytes / (config.link_mbit_s * 125_000)
        self._step = 0
        # The vault keeps two. They lie a margin apart, so that one of them can always be restored.
        self._not_before_step = held_step + SNAPSHOT_MARGIN_STEPS
        self._steps, self._replay_s = 0, 0.0  # from the copy's start
        self._covered_s = 0.0  # the part of it that the newest stored snapshot saves
        self._covered_before_s = 0.0  # the same for the one before
        self._stored_step = self._saved_step = 0
        self._size_bytes, self._write_s = 0, 0.0  # of the last state written
        self.fetch_bytes = 0  # of the newest stored snapshot, less what the origin has
        self.rival_bytes = 0  # the same for the host's snapshots, which would be wanted at the same time
        self._not_before_s = 0.0
        self._vault_is_shared = not config.vault.startswith(f"{config.data.absolute()}/")
        self._vault_failed = False  # at the last try
        self._wants_origin = allowed and place.memory_bytes >= _ORIGIN_FROM_BYTES
        self._origin: Path | None = None
        self._file: Path | None = None  # on its way to or from the vault
        self._on_written: Callable[[Saved], None] | None = None
        self._written: tuple[int, float] | None = None  # step and replay time, until that step is saved
        self._written_s = 0.0
        self._storing = False

    @property
    def writing(self) -> bool:
        return self._on_written is not None

    @property
    def is_large(self) -> bool:
        return self._size_bytes > WHOLE_BYTES

    @property
    def uncovered_s(self) -> float:
        return self._replay_s - self._covered_s

    @property
    def _heir_restores(self) -> bool:
        return bool(self.fetch_bytes) and self._vault_is_shared and not self._vault_failed

    @property
    def replay_s(self) -> float:
        """What another host would have to replay."""
        if self._heir_restores:
            usable = self._stored_step + SNAPSHOT_MARGIN_STEPS <= self._saved_step
            return self._replay_s - (self._covered_s if usable else self._covered_before_s)
        return self._replay_s * self._step / max(self._steps, 1)

    @property
    def recovery_s(self) -> float:
        """How long another host would take to bring a copy that it has initialised to the latest step."""
        restore_s = self._shell.transfer_s(self.rival_bytes) + _WRITES_A_RESTORE * self._write_s
        return self.replay_s + (restore_s if self._heir_restores else 0.0)

    def _is_worthwhile(self, crowd: Crowd) -> bool:
        """No snapshot is worth having while a replay from step 0 is quicker than fetching it."""
        if self.fetch_bytes or not self._size_bytes:
            return True
        return crowd.shared_s(self._replay_s) > self._shell.transfer_s(self.rival_bytes + self._size_bytes)

    def is_due(self, crowd: Crowd, budget_s: float, now_s: float) -> bool:
        free = not (self._file or self._storing or self.writing)
        rested = now_s >= self._not_before_s and self._step >= self._not_before_step
        behind = self.uncovered_s > _LEAST_REPLAY_S and crowd.shared_s(self.uncovered_s) > budget_s
        return self._allowed and free and rested and behind and self._is_worthwhile(crowd)

    def is_under_way(self, now_s: float) -> bool:
        waits = self._written is not None and now_s < self._written_s + _TURN_S
        return self._storing or waits or (self.writing and self._file is not None)

    def note_steps(self, first_step: int, count: int, cpu_s: float) -> None:
        self._step = first_step + count - 1
        self._steps += count
        self._replay_s += cpu_s + count * self._overhead_s

    def keep_origin(self, then: Callable[[], None] = lambda: None) -> None:
        """Call it before the copy's first step. Later calls do nothing but `then`."""
        if not self._wants_origin:
            then()
            return

        self._wants_origin, self._origin = False, self._shell.new_file()
        self._write(self._origin, lambda _: then())  # if that fails, more is fetched

    def fetch(self, at_most_step: int, done: Callable[[Path | None], None]) -> None:
        """Gives the newest snapshot, if there is one. Call `note_restored` once the worker has read it."""
        place = self._place

        def begin() -> None:
            file = self._file = self._shell.new_file()

            def fetched(size_bytes: int | None) -> None:
                if self._file:
                    self.fetch_bytes = size_bytes or 0
                    done(None if size_bytes is None else file)

            self._shell.fetch(place.run, place.group, at_most_step, file, self._origin, fetched)

        self.keep_origin(begin)

    def note_restored(self) -> None:
        self._discard()

    def take(self, crowd: Crowd) -> None:
        def written(saved: Saved) -> None:
            self._written_s = self._shell.now_s()
            self._not_before_s = self._written_s + saved.took_s / _CPU_SHARE
            if saved.step is None:
                self._not_before_s += _RETRY_S
            if saved.step is not None and self._is_worthwhile(crowd):
                self._written = saved.step, self._replay_s
            else:
                self._discard()

        self._file = self._shell.new_file()
        self._write(self._file, written)

    def _write(self, file: Path, then: Callable[[Saved], None]) -> None:
        self._on_written = then
        self._send(Save(str(file)))

    def note_written(self, saved: Saved) -> None:
        then, self._on_written = self._on_written, None
        assert then
        self._size_bytes, self._write_s = saved.size_bytes, saved.took_s
        then(saved)

    def note_saved(self, saved_step: int) -> None:
        """Only a saved step's state goes to the vault: an unsaved one may rest on a scout's mistake."""
        self._saved_step = saved_step
        if not (self._written and self._file) or self._written[0] > saved_step:
            return
        (step, replay_s), file = self._written, self._file
        self._written, self._file, self._storing = None, None, True

        def stored(fetch_bytes: int | None) -> None:
            self._storing, self._vault_failed = False, fetch_bytes is None
            if fetch_bytes is None:
                self._not_before_s = self._shell.now_s() + _RETRY_S
            else:
                self._covered_before_s, self._covered_s = self._covered_s, replay_s
                self.fetch_bytes = fetch_bytes
                self._stored_step, self._not_before_step = step, step + SNAPSHOT_MARGIN_STEPS

        self._shell.store(self._place.run, self._place.group, step, file, self._origin, stored)

    def _discard(self) -> None:
        if self._file:
            self._shell.discard(self._file)
        self._file = self._written = None

    def close(self) -> None:
        self._discard()
        if self._origin:
            self._shell.discard(self._origin)


def take_due(copies: Sequence[Snapshotting], crowd: Crowd, config: HostConfig, now_s: float) -> None:
    """Has a snapshot taken of each of a host's copies for which replaying since the last would take too long.

    Large ones are uploaded one at a time. Each is written only when its turn comes, or it would age waiting.
    """
    budget_s = _REPLAY_SHARE * config.recovery_target_s
    all_bytes = sum(copy.fetch_bytes for copy in copies)
    small_bytes = sum(copy.fetch_bytes for copy in copies if not copy.is_large)
    large = []
    for copy in copies:
        copy.rival_bytes = all_bytes if copy.is_large else small_bytes
        if copy.is_large:
            large.append(copy)
        elif copy.is_due(crowd, budget_s, now_s):
            copy.take(crowd)
    due = [copy for copy in large if copy.is_due(crowd, budget_s, now_s)]
    if due and not any(copy.is_under_way(now_s) for copy in large):
        max(due, key=lambda copy: copy.uncovered_s).take(crowd)
