"""One copy on a host, from Start until it is released or lost."""

from __future__ import annotations

import signal
from pathlib import Path
from typing import TYPE_CHECKING, Literal

from msgspec.structs import replace

from convoy.fmi.model import Model
from convoy.host.config import chosen
from convoy.host.meter import ANSWER_CPU_S
from convoy.host.pipe import Broke, Create, FromWorker, Saved, ToWorker
from convoy.host.snapshotting import Snapshotting
from convoy.wire.hosting import Message
from convoy.wire.stepping import (
    Attach,
    Exchange,
    Guess,
    Inputs,
    Lost,
    Outlook,
    Outputs,
    Reserve,
    Scouted,
    Start,
)

if TYPE_CHECKING:
    from convoy.host.agent import Agent

_LEAST_WINDOW_STEPS = 4
_OUTLOOK_S = 5.0
_SILENT_S = 60.0  # a worker that owes an answer and calls no model for so long is stopped or blocked
_FROM_OUTSIDE = (-signal.SIGKILL, -signal.SIGTERM)


class Tenant:
    def __init__(self, agent: Agent, place: Reserve, models: list[Model], start: Start, master: str) -> None:
        self._agent = agent
        self._shell = shell = agent.shell
        self.place = place
        self.master: str | None = master
        self.epoch = place.epoch
        config, names = agent.config, [unit.model for unit in place.spec.units]
        self._may_scout = all(chosen(config.scouts, name) for name in names)
        self.has_snapshots = start.snapshots and all(chosen(config.exact_state, name) for name in names)
        self._worker = shell.start_worker(self)
        self.snapshotting = Snapshotting(place, shell, config.link_mbit_s * 125_000, self._worker.send)
        self._held: list[ToWorker] | None = []  # until the worker has been created
        self._restoring: Path | None = None
        self._gone = False
        self._asked_s: float | None = None
        self._answered_s, self._given_step, self._done_step, self._backlog = 0.0, 0, 0, False
        self._guessed_s = 0.0  # when the last Guess came
        self._calls, self._stuck_s = 0, 0.0
        self._answered, self._silent_s = False, 0.0
        self._outlook_s, self._cpu_s = shell.now_s(), 0.0  # when its master last heard its cost, and since
        self._reference: str | None = None
        if self.has_snapshots and start.snapshot_step > 0:
            file = self._restoring = shell.new_file()

            def fetched(found: bool) -> None:
                self._create(start, models, file if found else None)

            shell.fetch(place.run, place.group, start.snapshot_step, file, fetched)
        else:
            self._create(start, models, None)

    def _create(self, start: Start, models: list[Model], snapshot: Path | None) -> None:
        held, self._held = self._held or [], None
        if not self._gone:
            self._worker.send(Create(start, self.place.spec, models, str(snapshot) if snapshot else None))
            for message in held:
                self._worker.send(message)
        elif snapshot:
            self._shell.discard(snapshot)

    def _tell(self, message: Message) -> None:
        if self.master:
            self._shell.send(self.master, message)

    def record(self, event: str, **fields: object) -> str:
        units = self.place.spec.units
        names, models = [unit.name for unit in units], [unit.model for unit in units]
        who = {"customer": self.place.customer, "run": self.place.run}
        return self._shell.record(event, **who, units=names, models=models, **fields)

    def receive(self, message: Inputs | Guess | Exchange | Attach) -> None:
        if type(message) is Inputs:
            self.snapshotting.note_saved(message.saved_step)
            if not message.count:
                return
            self._given_step = message.first_step + message.count - 1
        elif type(message) is Attach:
            self._given_step, self._backlog, self._answered = 0, False, False
        elif type(message) is Guess and message.count:
            self._guessed_s = self._shell.now_s()
            message.share = share = self._agent.meter.scout_share
            if not self._may_scout or share * message.count < min(message.count / 2, _LEAST_WINDOW_STEPS):
                off = "the CPU that it allows scouts is used up" if self._may_scout else "not switched on"
                self._tell(Scouted(message.copy, message.turn, 0, b"", 0.0, off))
                return
        elif type(message) is Guess and self._held is None:
            self._worker.send(message)  # it has no answer to time
            return
        if self._held is not None:
            self._held.append(message)
            return
        if self._asked_s is None:
            self._asked_s = self._shell.now_s()
        self._worker.send(message)

    def answered(self, messages: list[FromWorker]) -> None:
        meter, cpu_s = self._agent.meter, 0.0
        for message in messages:
            if type(message) is Outputs:
                self._done_step = message.first_step + message.count - 1
                meter.step_cpu_s += message.cpu_s
                cpu_s += message.cpu_s
                if message.cpu_s:
                    self.snapshotting.note_steps(message.count, message.cpu_s)
            elif type(message) is Scouted:
                message.held_s = self._shell.now_s() - self._guessed_s
                meter.scout_cpu_s += message.cpu_s
                cpu_s += message.cpu_s
            elif type(message) is Saved:
                self.snapshotting.note_written(message)
                continue
            elif type(message) is Broke:
                step, detail = message.failed.step, message.detail
                self._reference = self._reference or self._record_failure(step, detail)
                self._tell(replace(message.failed, reference=self._reference))
                continue
            self._tell(message)
        now_s = self._shell.now_s()
        if cpu_s and self._backlog:  # it has had work ever since its last answer
            starved_s = max(now_s - self._answered_s - cpu_s, 0.0)
            meter.starved_s += starved_s
            self._cpu_s += starved_s
        elif cpu_s and self._asked_s is not None:
            meter.note_answer(now_s - self._asked_s, cpu_s)
        self._asked_s, self._answered_s = None, now_s
        self._backlog = self._done_step < self._given_step
        self._answered, self._silent_s = True, 0.0
        self._cpu_s += cpu_s + ANSWER_CPU_S
        if self._restoring:
            self._discard_restored()

    def _discard_restored(self) -> None:
        if self._restoring and self._held is None:
            self._shell.discard(self._restoring)
            self._restoring = None

    def _record_failure(self, step: int, detail: str) -> str:
        return self.record("failed", step=step, detail=detail, log=self._worker.output())

    def ended(self, exit_code: int | None) -> None:
        if exit_code is None:
            self._lose("unknown", "the workers' parent process died, or could not start another")
        elif exit_code < 0:
            cause: Literal["killed", "crashed"] = "killed" if exit_code in _FROM_OUTSIDE else "crashed"
            self._lose(cause, f"the worker ended on signal {-exit_code} ({signal.strsignal(-exit_code)})")
        else:
            self._lose("crashed", f"the worker exited with status {exit_code}")

    def _lose(self, cause: Literal["unknown", "killed", "crashed", "hung"], detail: str) -> None:
        unit, step, _ = self._worker.progress()
        lost = Lost(self.place.copy, cause, unit, step, self._record_failure(step, detail))
        if self.snapshotting.writing and cause in ("crashed", "hung"):
            lost.cause = "saving"
        self._tell(lost)
        self._agent.evict(self)

    def tick(self, elapsed_s: float, replay_budget_s: float, transfer_s: float) -> None:
        unit, step, calls = self._worker.progress()
        if self._gives_up(elapsed_s, unit, calls) or step <= 0:
            return
        if self.has_snapshots:
            self.snapshotting.take_if_due(replay_budget_s)
        if (span_s := self._shell.now_s() - self._outlook_s) >= _OUTLOOK_S:
            recovery_s = round(self.snapshotting.recovery_s(transfer_s), 2)
            self._tell(Outlook(self.place.copy, recovery_s, self._cpu_s / span_s))
            self._outlook_s, self._cpu_s = self._outlook_s + span_s, 0.0

    def _gives_up(self, elapsed_s: float, unit: int, calls: int) -> bool:
        """Loses a worker that has been too long in one call of a model, or silent between calls."""
        still, self._calls = calls == self._calls, calls
        owes = not self._answered or (not self._reference and (self._asked_s is not None or self._backlog))
        silent = still and unit < 0 and owes and self._held is None
        self._stuck_s = self._stuck_s + elapsed_s if still and unit >= 0 else 0.0
        self._silent_s = self._silent_s + elapsed_s if silent else 0.0
        units, library = self.place.spec.units, self._agent.library
        if self._silent_s >= _SILENT_S:
            cause: Literal["hung", "unknown"] = "hung" if self.snapshotting.writing else "unknown"
            self._lose(cause, f"the worker did not answer within {_SILENT_S:.0f} s")
        elif self._stuck_s and self._stuck_s >= library.hang_timeout_s(units[unit % len(units)].model):
            self._lose("hung", f"a call did not return within {self._stuck_s:.0f} s")
        return self._gone

    def close(self) -> None:
        self._gone = True
        self._worker.stop()
        self.snapshotting.close()
        self._discard_restored()
