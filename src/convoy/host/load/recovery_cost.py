"""How long another host would take to rebuild a copy, from what its steps and snapshots have cost."""

from collections.abc import Callable

from convoy.host.owner.config import HostConfig
from convoy.scenario.model.interface import CELL_BYTES
from convoy.scenario.model.plan import GroupSpec
from convoy.wire.messages.stepping import SNAPSHOT_MARGIN_STEPS

_BROKER_S = 1e-6  # what a replayed step costs the master
_WRITES_A_RESTORE = 4  # in time: writing the origin, hashing it, copying from it, and loading the snapshot


class RecoveryCost:
    """Of one copy."""

    def __init__(self, spec: GroupSpec, config: HostConfig, transfer_s: Callable[[int], float]) -> None:
        row_bytes = CELL_BYTES * (spec.input_cells + spec.output_cells)
        self._overhead_s = _BROKER_S + row_bytes / (config.link_mbit_s * 125_000)
        self._transfer_s = transfer_s
        self._vault_is_shared = config.shares_vault
        self.vault_failed = False  # at the last try
        self.step = self.saved_step = 0
        self._steps, self.stepped_s = 0, 0.0  # since the copy began, and what replaying them would take
        self._stored_step = 0
        self._covered_s = (
            0.0,
            0.0,
        )  # the part of that which the newest stored snapshot saves, and the one before
        self.size_bytes, self.write_s = 0, 0.0  # of the last state written
        self.fetch_bytes = 0  # of the newest stored snapshot, less what the origin has
        self.rival_bytes = 0  # the same for the host's snapshots, which would be wanted at the same time

    def note_steps(self, first_step: int, count: int, cpu_s: float) -> None:
        self.step = first_step + count - 1
        self._steps += count
        self.stepped_s += cpu_s + count * self._overhead_s

    def note_stored(self, step: int, stepped_s: float, fetch_bytes: int) -> None:
        self._stored_step, self._covered_s, self.fetch_bytes = (
            step,
            (stepped_s, self._covered_s[0]),
            fetch_bytes,
        )

    @property
    def uncovered_s(self) -> float:
        """The replay since the newest stored snapshot."""
        return self.stepped_s - self._covered_s[0]

    @property
    def from_step_0_s(self) -> float:
        return self.stepped_s * self.step / max(self._steps, 1)

    @property
    def _would_restore(self) -> bool:
        return bool(self.fetch_bytes) and self._vault_is_shared and not self.vault_failed

    @property
    def replay_s(self) -> float:
        """What another host would have to replay."""
        if not self._would_restore:
            return self.from_step_0_s
        newest_is_usable = self._stored_step + SNAPSHOT_MARGIN_STEPS <= self.saved_step
        return self.stepped_s - self._covered_s[0 if newest_is_usable else 1]

    @property
    def origin_saves_s(self) -> float:
        """At a restore, apart from initialising. Less than 0 if the snapshot has little in common with it."""
        fetch_s = self._transfer_s(self.size_bytes) - self._transfer_s(self.fetch_bytes)
        return fetch_s - _WRITES_A_RESTORE * self.write_s

    @property
    def recovery_s(self) -> float:
        """How long another host would take to bring a copy that it has initialised to the latest step."""
        restore_s = self._transfer_s(self.rival_bytes) + _WRITES_A_RESTORE * self.write_s
        return self.replay_s + (restore_s if self._would_restore else 0.0)
