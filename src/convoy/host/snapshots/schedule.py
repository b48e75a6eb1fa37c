"""When a host's copies take snapshots, and how a new copy gets one.

A large copy also keeps its *origin*: its state at step 0. Every copy of a group starts from the same one,
so whatever a snapshot has in common with it need not be fetched.
"""

import logging
from collections.abc import Callable, Sequence
from enum import Enum, auto
from pathlib import Path
from typing import NamedTuple
from zlib import crc32

from convoy.host.base.io_interface import Shell, StateName
from convoy.host.base.worker_messages import Save, Saved
from convoy.host.load.recovery_cost import RecoveryCost
from convoy.host.load.shared_replay_cost import SharedReplays
from convoy.host.owner.config import HostConfig
from convoy.wire.messages.stepping import SNAPSHOT_MARGIN_STEPS, FromKept, Reserve

logger = logging.getLogger(__name__)

LARGE_BYTES = 4 << 20
"""A larger snapshot takes seconds to upload whole. Those go one at a time, so the first is soon of use."""

_CPU_SHARE = 0.02  # of the time, at most, goes into writing snapshots
_RETRY_S = 2.0  # after the vault or the disk has failed
_LONGEST_RETRY_S = 60.0  # of a write, as each that fails has taken the disk's free room for a moment
_REPLAY_SHARE = 0.1  # of the recovery target; most of it goes on noticing the loss, starting and restoring
_LEAST_REPLAY_S = 0.05  # that a snapshot must save, as taking and storing it cost about 15 ms of CPU
# Crowding alone makes none due sooner. Each copy's bound is up to twice this, lest all take theirs at once.
_CROWDED_REPLAY_S = 0.07
_ORIGIN_FROM_BYTES = 16 << 20  # of a copy's memory
_HOLD_UP_S = 10.0  # a large snapshot holds up the host's others for so long while its step is not saved


def series_of(run: str, line: int) -> str:
    """The name under which the vault has the snapshots of one line of a run's groups."""
    return f"{run}/line/{line}" if line else run


class State(Enum):
    """A snapshot goes from IDLE through WRITING, UNSAVED and STORING back to IDLE."""

    IDLE = auto()
    ORIGIN = auto()  # the worker writes its state at step 0
    FETCHING = auto()  # until the worker has read what came from the vault
    WRITING = auto()
    UNSAVED = auto()  # the file waits for its step to be saved
    STORING = auto()


class _Written(NamedTuple):
    """The point in a copy's life at which it wrote a snapshot."""

    step: int = 0
    stepped_s: float = 0.0
    at_s: float = 0.0


class Snapshotting:
    """Takes, stores and fetches one copy's snapshots."""

    def __init__(
        self,
        place: Reserve,
        shell: Shell,
        config: HostConfig,
        allowed: bool,
        send: Callable[[Save], None],
        held_step: int = 0,
        line: int = 0,
    ) -> None:
        self.cost = RecoveryCost(place.spec, config, shell.transfer_s)
        self.allowed = allowed
        self.series = series_of(place.run, line)
        self.has_stored = False  # it has sent one to the vault
        self.sends_deltas = False  # of its large snapshots, so they hold up no others
        self._place = place
        self._shell = shell
        self._send = send
        self._state = State.IDLE
        self._file: Path | None = None  # while FETCHING, WRITING or UNSAVED
        self._written = _Written()
        self._on_written: Callable[[Saved], None] = lambda saved: None
        self._has_warned = False
        self._retry_s = 0.0
        self._held_step = held_step
        self._crowded_replay_s = _CROWDED_REPLAY_S * (1 + crc32(place.copy.encode()) / (1 << 32))
        self.wants_origin = allowed and place.memory_bytes >= _ORIGIN_FROM_BYTES
        self._origin: Path | None = None
        # The vault keeps two. They lie a margin apart, so that one of them can always be restored.
        self._not_before_step, self._not_before_s = held_step + SNAPSHOT_MARGIN_STEPS, 0.0

    @property
    def writing(self) -> bool:
        return self._state in (State.ORIGIN, State.WRITING)

    @property
    def may_have_any(self) -> bool:
        """False if the group's steps so far were too cheap for any copy to have stored a snapshot."""
        cost = self.cost
        is_level = cost.step >= max(cost.saved_step, self._held_step, 1)
        return self.allowed and not (is_level and cost.from_step_0_s < _LEAST_REPLAY_S / 2)

    @property
    def is_large(self) -> bool:
        return self.cost.size_bytes > LARGE_BYTES

    def _is_worthwhile(self, replays: SharedReplays) -> bool:
        """No snapshot is worth having while a replay from step 0 is quicker than fetching it."""
        cost = self.cost
        if cost.fetch_bytes or not cost.size_bytes:
            return True
        return replays.shared_s(cost.stepped_s) > self._shell.transfer_s(cost.rival_bytes + cost.size_bytes)

    def is_due(self, replays: SharedReplays, budget_s: float, now_s: float) -> bool:
        uncovered_s = self.cost.uncovered_s
        rested = now_s >= self._not_before_s and self.cost.step >= self._not_before_step
        least_s = max(_LEAST_REPLAY_S, min(self._crowded_replay_s, budget_s))
        behind = uncovered_s > least_s and replays.shared_s(uncovered_s) > budget_s
        is_free = self.allowed and self._state is State.IDLE
        return is_free and rested and behind and self._is_worthwhile(replays)

    def is_under_way(self, now_s: float) -> bool:
        if self._state is State.UNSAVED:
            return now_s < self._written.at_s + _HOLD_UP_S
        return self._state in (State.WRITING, State.STORING)

    def keep_origin(self, then: Callable[[], None] = lambda: None) -> None:
        """Call it before the copy's first step. Later calls do nothing but `then`."""
        if not self.wants_origin:
            then()
            return
        self.wants_origin, self._origin = False, self._shell.new_file()
        self._write(State.ORIGIN, self._origin, lambda _: then())  # if that fails, more is fetched

    def fetch(self, at_most_step: int, source: FromKept | None, done: Callable[[Path | None], None]) -> None:
        """Gives the newest snapshot, or else the `source`. Call `note_restored` once the worker has it."""
        place = self._place

        def begin() -> None:
            def new_file() -> Path:
                self._discard()  # a fetch that found nothing may still be deleting it
                self._state, self._file = State.FETCHING, self._shell.new_file()
                return self._file

            def fetched(size_bytes: int | None, _: bool = False) -> None:
                if self._state is State.FETCHING:
                    self.cost.fetch_bytes = size_bytes or 0
                    done(None if size_bytes is None else self._file)

            def or_source(size_bytes: int | None, _: bool = False) -> None:
                if source and size_bytes is None and self._state is State.FETCHING:
                    name = StateName(place.customer, source.copy, source.step, source.is_asked_for)
                    self._shell.fetch_kept(name, source.patience_s, new_file(), fetched)
                else:
                    fetched(size_bytes)

            if source and at_most_step <= source.step:
                self._state = State.FETCHING
                or_source(None)
            else:
                self._shell.fetch(self.series, place.group, at_most_step, new_file(), self._origin, or_source)

        self.keep_origin(begin)

    def note_restored(self) -> None:
        self._discard()

    def take(self, replays: SharedReplays) -> None:
        def written(saved: Saved) -> None:
            now_s = self._shell.now_s()
            retry_s = min(2 * self._retry_s or _RETRY_S, _LONGEST_RETRY_S)
            self._retry_s = retry_s if saved.step is None else 0.0
            self._not_before_s = now_s + saved.took_s / _CPU_SHARE + self._retry_s
            if saved.step is not None and self._is_worthwhile(replays):
                self._state, self._written = State.UNSAVED, _Written(saved.step, self.cost.stepped_s, now_s)
            else:
                self._discard()

        self._file = self._shell.new_file()
        self._write(State.WRITING, self._file, written)

    def _write(self, state: State, file: Path, then: Callable[[Saved], None]) -> None:
        self._state, self._on_written = state, then
        self._send(Save(str(file)))

    def note_written(self, saved: Saved) -> None:
        assert self.writing
        if saved.problem and not self._has_warned:
            self._has_warned = True
            logger.warning("run %s: a snapshot could not be taken: %s", self._place.run, saved.problem)
        self._state, self.cost.size_bytes, self.cost.write_s = State.IDLE, saved.size_bytes, saved.took_s
        self._on_written(saved)

    def note_saved(self, saved_step: int) -> None:
        """Only the state of a step in the log goes to the vault: another may rest on a scout's mistake."""
        self.cost.saved_step, written, file = saved_step, self._written, self._file
        if self._state is not State.UNSAVED or written.step > saved_step:
            return
        assert file
        self._state, self._file = State.STORING, None

        def stored(fetch_bytes: int | None, is_delta: bool = False) -> None:
            self.sends_deltas = is_delta
            self._state, self.cost.vault_failed = State.IDLE, fetch_bytes is None
            if fetch_bytes is None:
                self._not_before_s = self._shell.now_s() + _RETRY_S
            else:
                self.cost.note_stored(written.step, written.stepped_s, fetch_bytes)
                self._not_before_step = written.step + SNAPSHOT_MARGIN_STEPS

        self.has_stored = True
        self._shell.store(self.series, self._place.group, written.step, file, self._origin, stored)

    def _discard(self) -> None:
        if self._file:
            self._shell.discard(self._file)
        self._state, self._file = State.IDLE, None

    def close(self) -> None:
        self._discard()
        if self._origin:
            self._shell.discard(self._origin)


def take_due(
    copies: Sequence[Snapshotting], replays: SharedReplays, config: HostConfig, now_s: float
) -> None:
    """Has a snapshot taken of each of a host's copies for which replaying since the last would take too long.

    Large ones that go whole are uploaded one at a time. Each is written only when it is next, lest it age.
    """
    budget_s = _REPLAY_SHARE * config.recovery_target_s
    all_bytes = sum(copy.cost.fetch_bytes for copy in copies)
    small_bytes = sum(copy.cost.fetch_bytes for copy in copies if not copy.is_large)
    large = []
    for copy in copies:
        copy.cost.rival_bytes = all_bytes if copy.is_large else small_bytes
        if copy.is_large and not copy.sends_deltas:
            large.append(copy)
        elif copy.is_due(replays, budget_s, now_s):
            copy.take(replays)
    due = [copy for copy in large if copy.is_due(replays, budget_s, now_s)]
    if due and not any(copy.is_under_way(now_s) for copy in large):
        max(due, key=lambda copy: copy.cost.uncovered_s).take(replays)
