"""One copy on a host, from Start until it is released or lost."""

import errno
import os
import signal
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Literal, Protocol
from zlib import crc32

from msgspec.structs import replace

from convoy.fmi.package.model import Model
from convoy.fmi.package.symbols import UNBOUND_STATUS
from convoy.fmi.run import leave
from convoy.fmi.run.scout_process import PATIENCE_TIMES
from convoy.fmi.sandbox import trouble
from convoy.host.admission.turns import Gate, Turns
from convoy.host.base.io_interface import DISK_FULL, Shell
from convoy.host.base.worker_messages import (
    Broke,
    Create,
    FromWorker,
    Housed,
    Initialised,
    Opened,
    Restore,
    Saved,
    ToWorker,
    WarningText,
)
from convoy.host.load.host_load import ANSWER_CPU_S, PASSED_CPU_S, Meter
from convoy.host.load.shared_replay_cost import SharedReplays
from convoy.host.models.library import Library
from convoy.host.models.offering import REACHES_OUT
from convoy.host.owner.config import HostConfig
from convoy.host.snapshots.keeping import Keeping
from convoy.host.snapshots.late_restore import LateRestore
from convoy.host.snapshots.restores import Restores
from convoy.host.snapshots.schedule import Snapshotting
from convoy.host.unit_clocks import UnitClocks
from convoy.host.workers.init_transcript import Transcript
from convoy.host.workers.pending_replies import PendingReplies
from convoy.host.workers.stuck_worker import StuckWatch
from convoy.scenario.model.interface import SCOUT_DIFFERS
from convoy.scenario.model.plan import GroupSpec, UnitSpec
from convoy.wire.formats import warned_steps
from convoy.wire.messages.hosting import Message, Stuck
from convoy.wire.messages.stepping import (
    Attach,
    Attached,
    Exchange,
    Guess,
    Inputs,
    Kept,
    LossCause,
    Lost,
    Outlook,
    Outputs,
    Reading,
    Reserve,
    Resume,
    Resumed,
    Scouted,
    Start,
    fingerprint,
)

_LEAST_WINDOW_STEPS = 4
_OUTLOOK_S = 5.0
_HELD_UP_PATIENCE = 10  # times as long for a worker that the kernel keeps waiting
_SILENT_S = 60.0  # a worker that owes an answer and calls no model for so long is stopped or blocked
_IDLE_S = 10.0
_SETTLING_S = 10.0
_WAKING_S = 40e-6  # what a cold runner's answer takes beyond its steps; see journal/cold-runners.md
_LIMITS: dict[int, LossCause] = {
    errno.EMFILE: "open_files",
    errno.ENFILE: "open_files",
    errno.EFBIG: "file_size",
    errno.ENOMEM: "memory",
}
_FROM_OUTSIDE = (-signal.SIGKILL, -signal.SIGTERM)

_FromMaster = Inputs | Guess | Exchange | Attach | Resume


class HostingAgent(Protocol):
    """What a hosted copy needs of its agent."""

    config: HostConfig
    library: Library
    meter: Meter
    restores: Restores
    shell: Shell
    turns: Turns
    unlike_scouts: set[str]
    disk_hangs: bool
    copies: dict[str, "HostedCopy"]

    def trusts_snapshots(self, spec: GroupSpec, are_images: bool) -> bool: ...

    def note_loaded(self, place: Reserve) -> None: ...

    def note_memory(self, place: Reserve, taken_bytes: int) -> None: ...

    def evict(self, hosted: "HostedCopy") -> None: ...


class HostedCopy:
    """Passes one copy's messages between its master and its worker, and watches the worker."""

    def __init__(
        self,
        agent: HostingAgent,
        place: Reserve,
        models: list[Model],
        clocks: UnitClocks,
        start: Start,
        master: str,
    ) -> None:
        self._agent = agent
        self._shell = shell = agent.shell
        self.place = place
        self._master: str | None = master
        self.epoch = place.epoch
        self.number = crc32(place.copy.encode())  # spreads a host's chores evenly
        self.unwatched_s = 0.0  # since its last tick
        config = agent.config
        is_barred = any(map(leave.runner_obstacle, models))  # their probes may be older than that
        self.fits_runner = not is_barred and all(model.is_contained for model in models)
        self.leaves = list(map(leave.of, place.spec.units, models))
        inputs = leave.path_inputs(place.run, place.spec.units, models)
        self._grants = leave.grants(place.run, models) + inputs
        self._needs = leave.needs(place.run, models) + tuple((each,) for each in inputs)
        models, self._clocks = clocks.models, clocks.given
        self.has_images = all(model.is_contained for model in models)
        self._in_runners = [u.name for u, m in zip(place.spec.units, models, strict=True) if m.is_contained]
        # A runner lets no signal out, and a model that may share a process imports nothing that sends one.
        self._can_kill_itself = not self.has_images and any(model.own_process for model in models)
        self.has_snapshots = start.snapshots and agent.trusts_snapshots(place.spec, self.has_images)
        self.has_snapshots &= not clocks.overrules_policy  # any would hold an image
        self._worker = shell.start_worker(self)
        self._gate = Gate(agent.turns, place, lambda message: self._worker.send(message))
        self._awaited_step = 0 if start.moving else start.held_step  # its run waits until it has taken this
        self._hurry()
        self._pending = PendingReplies(agent.meter)
        self.stuck_watch = StuckWatch(self._worker)
        self.snapshotting = Snapshotting(
            place, shell, config, self.has_snapshots, self._ask, start.held_step, start.line
        )
        self._held: list[ToWorker] | None = None  # while its snapshot is fetched
        self._unsaved_steps = max(start.held_step - start.snapshot_step, 0)
        if self.has_images:  # no later one could be checked against the log
            checked_step = start.input_sum[0] if start.input_sum else 0
            start.snapshot_step = min(start.snapshot_step, checked_step)
        if not (self.has_images and self.has_snapshots and config.keeps_states):
            start.source, start.save_steps = None, ()
        self._keeping = Keeping(place, shell, start.save_steps, start.unasked_steps)
        self._restoring = self.has_snapshots and (start.snapshot_step > 0 or bool(start.source))
        self._start = start
        self._waits_for_link = self._is_loaded = self._is_restored = False
        self._late_restore: LateRestore | None = None
        self._calls, self._stuck_s, self._stuck_cpu_s = 0, 0.0, 0.0
        self._answered_s = shell.now_s()
        self._first_step_s: float | None = None
        self._guessed_s = 0.0  # when the latest guess came
        self._scout_patience_s = 0.0  # of that guess
        self._initialising_s = self._step_cpu_s = self._scout_cpu_s = 0.0
        self._unreported_cpu_s = 0.0  # of long calls, until the worker's next answer accounts for them
        self._call_cpu_s: float | None = (
            None  # the worker's CPU time when it was last seen in its present call
        )
        self._outlook_s = shell.now_s()  # when its master last heard its cost
        self.is_second = place.second  # it only computes rows again
        self._housing: dict[int, int] = {}
        self._reference: str | None = None
        self._builds = {unit.sha256 for unit in place.spec.units}
        self._transcript = None if start.beginning else Transcript(start.care, self._tell)
        self.follow_policy()
        create = Create(start, place.spec, models, self._restoring, place.run)
        create.keep_files = {step: str(file) for step, file in self._keeping.files.items()}
        self._is_pure = self.has_images and all(model.is_pure for model in models)
        if self._restoring:
            if self.has_images and not (start.needs_origin and start.snapshot_step):
                self.snapshotting.wants_origin = False
            is_bare = self.has_images and not self.snapshotting.wants_origin
            self._held = []
            if not is_bare:
                self._gate.send(create)
            self.snapshotting.fetch(
                start.snapshot_step, start.source, partial(self._note_fetched, create if is_bare else None)
            )
        else:
            self._ask(create)

    @property
    def master(self) -> str | None:
        return self._master

    @master.setter
    def master(self, broker: str | None) -> None:
        self._master = broker
        self._worker.let_pass(None)

    def follow_policy(self) -> None:
        config, units = self._agent.config, self.place.spec.units
        policies = [config.policy_of(unit.model) for unit in units]
        self._unheard = {at for at, policy in enumerate(policies) if policy.warnings is False}
        self._reaches_out = any(policy.access().reaches_out for policy in policies)
        self._may_scout = not self._reaches_out and all(config.may_scout(unit.model) for unit in units)

    def is_idle(self, now_s: float) -> bool:
        """Whether it has long had nothing to do, as when its run is stalled."""
        return not self._pending.owed and self._held is None and now_s - self._answered_s >= _IDLE_S

    def is_steady(self, now_s: float) -> bool:
        """Whether it has long been taking steps, and the host's meter has heard of their CPU."""
        has_settled = self._first_step_s is not None and now_s - self._first_step_s >= _SETTLING_S
        return has_settled and now_s - self._answered_s < _IDLE_S and not self._unreported_cpu_s

    def wait_for_link(self, waiting: bool) -> None:
        """Its master's link is full, or has room again. The wait is neither a hang nor a lack of CPU."""
        if waiting != self._waits_for_link:
            self._waits_for_link = waiting
            self._worker.listen(not waiting)
            self._pending.excuse(self._shell.now_s())

    def _ask(self, message: ToWorker) -> None:
        self._pending.note_sent(message, self._shell.now_s())
        self._gate.send(message)

    def _hurry(self) -> None:
        if self._awaited_step:
            self._gate.begin_recovery()

    def _note_fetched(self, create: Create | None, snapshot: Path | None) -> None:
        # Any that is not bare initialises its models, which may wait for a licence.
        if create and snapshot and self._awaited_step:
            self._agent.restores.add(
                self.place.copy, self._unsaved_steps, partial(self._restore, create, snapshot)
            )
        else:
            self._restore(create, snapshot)

    def _restore(self, create: Create | None, snapshot: Path | None) -> None:
        self._is_restored = bool(snapshot)
        self._hurry()
        if create:
            self._gate.send(replace(create, is_bare=bool(snapshot)))
        if not snapshot and self._start.second_chance:
            self._late_restore = LateRestore(
                self.place, self.snapshotting.series, self._start.snapshot_step, self._shell
            )
        held, self._held = self._held or [], None
        for message in Restore(str(snapshot) if snapshot else None), *held:
            self._ask(message)

    def _tell(self, message: Message) -> None:
        if self.master:
            self._shell.send(self.master, message)

    def record(self, event: str, **fields: object) -> str:
        about = self.usage() if event in ("ended", "failed") else self._identity()
        if event == "failed" and self.has_images:
            about["in_runner"] = True
        elif event == "failed" and self._in_runners:
            about["in_runners"] = self._in_runners
        return self._shell.record(event, **about, **fields)

    def _identity(self) -> dict[str, object]:
        place, units = self.place, self.place.spec.units
        return {
            "customer": place.customer,
            "run": place.run,
            "copy": place.copy,
            "units": [unit.name for unit in units],
            "models": [unit.model for unit in units],
            "sha256": [unit.sha256 for unit in units],
        }

    def usage(self) -> dict[str, object]:
        """Whose copy it is, and the CPU that it has used so far."""
        cpu_s = self._initialising_s + self._step_cpu_s + self._scout_cpu_s + self._unreported_cpu_s
        usage = self._identity() | {"cpu_s": round(cpu_s, 6), "scout_cpu_s": round(self._scout_cpu_s, 6)}
        return usage | {"cpu_shares": shares} if (shares := self._worker.cpu_shares()) else usage

    @property
    def stuck(self) -> Stuck | None:
        return self.stuck_watch.why

    def receive(self, message: _FromMaster) -> None:
        if isinstance(message, Exchange | Resume):
            self._initialise(message)
            return
        if type(message) is Attach:
            self.wait_for_link(False)  # it may have waited for an earlier master's
        if type(message) is Inputs:
            self.note_passed()
            if message.stored_step >= 0:  # the log then has the initial exchange, so no master will repeat it
                self._transcript = None
            elif self._transcript:
                self._transcript.is_complete = True
            self.snapshotting.note_saved(message.snapshot_step)
            if not message.count:
                return
            if message.first_step == 1 and self.snapshotting.allowed:
                self.snapshotting.keep_origin()
        elif type(message) is Guess and message.count:
            self._guessed_s = self._shell.now_s()
            message.share = self._agent.meter.scout_share
            message.gives_way &= not self._agent.turns.is_shared  # it would do so to other accounts too
            if message.patience_s:
                limit_s = max(
                    self._agent.library.hang_timeout_s(each.model) for each in self.place.spec.units
                )
                self._scout_patience_s = message.patience_s = min(message.patience_s, limit_s)
            if off := self._why_no_scout(message):
                self._tell(Scouted(message.copy, message.turn, 0, b"", 0.0, off, number=message.number))
                return
        elif type(message) is Guess:
            self._gate.send(message)  # it has no answer
            return
        elif type(message) is Attach:
            if self.is_second and not message.second:  # it stands in
                self._awaited_step = message.held_step + 1
                self._hurry()
            self.is_second = message.second
            for kept in self._keeping.told:
                self._tell(kept)
        if self._held is None:
            self._ask(message)
            self._worker.let_pass(None if self._transcript else self._master)
        else:
            self._held.append(message)

    def _initialise(self, message: Exchange | Resume) -> None:
        transcript = self._transcript
        made = transcript and (self.place.spec, transcript.care)
        if transcript and isinstance(message, Resume) and (message.spec, message.care) == made:
            self._tell(Resumed(message.copy, message.turn))
            transcript.resume()
        elif transcript and isinstance(message, Exchange) and transcript.allows(message):
            if not transcript.expected and message.steps:
                self.snapshotting.keep_origin(lambda: self._ask(message))
            elif not transcript.expected:
                self._ask(message)
            transcript.note_question(message)
        else:
            self._tell(Lost(self.place.copy))
            self._agent.evict(self)

    def _why_no_scout(self, guess: Guess) -> str | None:
        if not self._may_scout:
            return REACHES_OUT if self._reaches_out else "not switched on"
        if not self._agent.unlike_scouts.isdisjoint(self._builds):
            return SCOUT_DIFFERS
        count = guess.count - guess.exact_count
        if guess.share < 1 and guess.share * count < min(count / 2, _LEAST_WINDOW_STEPS):
            return "the CPU that it allows scouts is used up"
        return None

    def note_passed(self) -> bool:
        """Accounts for any steps that have passed this object by, as `receive` and `answered` would have."""
        if not (passed := self._worker.passed()):
            return False
        steps, last_step, answers, snapshot_step, cpu_s, waited_s = passed
        self._answered_s = now_s = self._shell.now_s()
        self._note_steps(last_step + 1 - steps, steps, cpu_s, min(answers * _WAKING_S, cpu_s / 2))
        self.snapshotting.note_saved(max(snapshot_step, self.snapshotting.cost.saved_step))
        self._agent.meter.note_answer(waited_s, cpu_s, answers)
        self._gate.note_use(cpu_s + answers * PASSED_CPU_S, now_s)
        return True

    def _note_steps(self, first_step: int, count: int, cpu_s: float, waking_s: float = 0.0) -> None:
        """Rows that are only sent again took no CPU. A replay would not need `waking_s` of it."""
        self._agent.meter.step_cpu_s += cpu_s
        self._step_cpu_s += cpu_s
        self._first_step_s = self._first_step_s or self._answered_s
        if first_step + count > self._awaited_step:
            self._gate.end_recovery()
        if cpu_s:
            self._unreported_cpu_s = 0.0
            self.snapshotting.cost.note_steps(first_step, count, cpu_s - waking_s)

    def answered(self, messages: list[FromWorker]) -> None:
        self.note_passed()
        meter, cpu_s, now_s = self._agent.meter, 0.0, self._shell.now_s()
        self._answered_s = now_s
        if not self._is_loaded:
            self._is_loaded = True
            self._agent.note_loaded(self.place)
        for message in messages:
            if self._unheard:
                self._drop_warnings(message)
            if type(message) is Attached:
                message.grants, message.needs, message.clocks = self._grants, self._needs, self._clocks
            elif type(message) is Reading:
                message.needs, message.clocks = self._needs, self._clocks
            if type(message) is Outputs:
                self._is_pure = message.is_pure
                self._note_steps(message.first_step, message.count, message.cpu_s)
                cpu_s += message.cpu_s
                if message.brief:
                    message.rows = fingerprint(message.rows)
            elif type(message) is Scouted:
                message.held_s = now_s - self._guessed_s
                meter.scout_cpu_s += message.cpu_s
                self._scout_cpu_s += message.cpu_s
                cpu_s += message.cpu_s
            elif type(message) is Saved:
                self.snapshotting.note_written(message)
                continue
            elif type(message) is Kept:
                self._keeping.note_written(message)
            elif type(message) is Opened:
                self._leave_runner(message)
                return
            elif type(message) is Initialised:
                self._initialising_s, self._unreported_cpu_s = message.cpu_s, 0.0
                self._agent.turns.use.add(self._gate.account, message.cpu_s)
                continue
            elif type(message) is Housed:
                self._housing = message.own_bytes
                self._measure_memory()
                continue
            elif type(message) is WarningText:
                name = self.place.spec.units[message.unit].name
                self.record("warned", unit=name, step=message.step, detail=message.detail)
                continue
            elif type(message) is Attached and self._restoring:
                self._restoring = False
                self.snapshotting.note_restored()
                if message.restored_step:
                    self.record("restored", step=message.restored_step)
            elif type(message) is Broke:
                step, detail = message.failed.step, message.detail
                self._reference = self._reference or self._record_failure(step, detail)
                failed = replace(message.failed, reference=self._reference)
                if failed.nan_outputs:
                    published = self._published_outputs(self.place.spec.units[failed.unit])
                    failed.nan_outputs = tuple(name for name in failed.nan_outputs if name in published)
                if self._transcript and self._transcript.owes_answer:
                    self._transcript.note_answer(failed)
                else:
                    self._tell(failed)
                continue
            elif type(message) is Reading and self._transcript:
                self._transcript.note_answer(message)
                continue
            self._tell(message)
        self._pending.note_answers(messages, cpu_s, now_s)
        self._gate.note_answer(messages, cpu_s + ANSWER_CPU_S, self._pending.owed, now_s)

    def _drop_warnings(self, message: FromWorker) -> None:
        """Those of the models whose owner keeps them at home. It says so, whether or not they have warned."""
        hidden = [warned_steps.HIDDEN + at for at in sorted(self._unheard)]
        if isinstance(message, Attached | Reading) and message.warned is not None:
            message.warned = (*(unit for unit in message.warned if unit not in self._unheard), *hidden)
        elif isinstance(message, Outputs):
            bits = warned_steps.unpack(message.warned, len(self.place.spec.units)) if message.warned else {}
            shown = {at: bits[at] for at in bits.keys() - self._unheard}
            message.warned = warned_steps.pack(shown | dict.fromkeys(hidden, (1 << message.count) - 1))

    def _published_outputs(self, unit: UnitSpec) -> set[str]:
        offered = (offer.interface for offer in self._agent.library.offers())
        own = (each for each in offered if (each.name, each.sha256) == (unit.model, unit.sha256))
        return {variable.name for interface in own for variable in interface.outputs + interface.locals}

    def _record_failure(self, step: int, detail: str) -> str:
        return self.record("failed", step=step, detail=detail, log=self._worker.output())

    def ended(self, exit_code: int | None) -> None:
        if exit_code is None:
            self._lose("unknown", "the workers' parent process died, or could not start another")
        elif exit_code == DISK_FULL:
            self._lose("disk_full", "the disk had no room for the worker's files")
        elif error := trouble.error_of(exit_code):
            detail = f"this machine failed a call of the worker: {os.strerror(error)}"
            self._lose(_LIMITS.get(error, "unknown"), detail)
        elif exit_code == UNBOUND_STATUS:
            self._lose("unbound", "the loader refused its model")
        elif exit_code < 0:
            cause: Literal["killed", "crashed"] = "killed" if exit_code in _FROM_OUTSIDE else "crashed"
            self._lose(cause, f"the worker ended on signal {-exit_code} ({signal.strsignal(-exit_code)})")
        else:
            self._lose("crashed", f"the worker exited with status {exit_code}")

    def _leave_runner(self, opened: Opened) -> None:
        where = "in a runner" if self._is_restored or opened.is_of_the_watch else "without images"
        self._lose("open", f"the group starts again {where}, as {opened.reason}", opened.is_of_the_watch)

    def _lose(self, cause: LossCause, detail: str, is_of_the_watch: bool = False) -> None:
        unit, step, calls = self._worker.progress()
        if not calls and cause == "crashed":
            cause = "unknown"  # it had not even loaded a model
        lost = Lost(self.place.copy, cause, unit, step, self._record_failure(step, detail))
        lost.is_restored, lost.is_of_the_watch = self._is_restored, is_of_the_watch
        if self.snapshotting.writing and cause in ("crashed", "hung"):
            lost.cause = "saving"
        elif cause == "killed":
            lost.is_from_outside = not (self._can_kill_itself or self._worker.may_have_lacked_memory())
        self._tell(lost)
        self._agent.evict(self)

    def tick(self, replays: SharedReplays, shifts: int) -> None:
        """It is one of so many shifts, and tells its master so much less often."""
        elapsed_s, self.unwatched_s = self.unwatched_s, 0.0
        unit, step, calls = self._worker.progress()
        if self._gives_up(elapsed_s, unit, calls):
            return
        if self._late_restore and self._late_restore.is_due(step, self._initialising_s):
            self._tell(Lost(self.place.copy))
            self._agent.evict(self)
        elif step > 0 and self._shell.now_s() - self._outlook_s >= shifts * _OUTLOOK_S:
            self._tell_outlook(replays)
            self._measure_memory()

    def _measure_memory(self) -> None:
        if self._housing:
            self._agent.note_memory(self.place, self._worker.memory_bytes(self._housing))

    def _tell_outlook(self, replays: SharedReplays) -> None:
        self._outlook_s, cost = self._shell.now_s(), self.snapshotting.cost
        recovery_s = round(self._initialising_s + cost.recovery_s, 2)
        crowded_s = round(replays.shared_s(cost.replay_s) - cost.replay_s, 2)
        move_s = recovery_s if self._is_pure else round(self._initialising_s + cost.from_step_0_s, 2)
        self._tell(
            Outlook(
                self.place.copy,
                recovery_s,
                crowded_s,
                move_s,
                needs_origin=cost.origin_saves_s > self._initialising_s,
            )
        )

    def _gives_up(self, elapsed_s: float, unit: int, calls: int) -> bool:
        """Loses a worker that has been too long in one call of a model, or silent between calls."""
        still, self._calls = calls == self._calls, calls
        owes = still and (self._pending.owed or self._worker.owes_rows())
        due = owes or (still and unit >= 0)
        cpu_s = self._worker.runnable_cpu_s() if due else None
        self._follow_call(still and unit >= 0 and not self.snapshotting.writing, cpu_s)
        self.stuck_watch.tick(
            elapsed_s, due and cpu_s is None and not self._waits_for_link, self._agent.disk_hangs
        )
        if due:  # a busy host is no hang
            if cpu_s is not None:
                elapsed_s, self._stuck_cpu_s = min(elapsed_s, max(cpu_s - self._stuck_cpu_s, 0.0)), cpu_s
            elif self._worker.is_held_up():
                elapsed_s /= _HELD_UP_PATIENCE
        self._stuck_s = self._stuck_s + elapsed_s if still and unit >= 0 else 0.0
        idle = owes and unit < 0 and not self._waits_for_link
        units, library = self.place.spec.units, self._agent.library
        patience_s = _SILENT_S + PATIENCE_TIMES * self._scout_patience_s * self._gate.awaits_scout
        if self.stuck_watch.why == "stopped":
            patience_s = max(library.hang_timeout_s(each.model) for each in units)
        if self._pending.silent_s(elapsed_s, idle) >= patience_s:
            cause: Literal["hung", "unknown"] = "hung" if self.snapshotting.writing else "unknown"
            self._lose(cause, f"the worker did not answer within {patience_s:.0f} s")
        elif self._stuck_s and self._stuck_s >= library.hang_timeout_s(units[unit % len(units)].model):
            self._lose("hung", f"a call did not return within {self._stuck_s:.0f} s")
        else:
            return False
        return True

    def _follow_call(self, is_same: bool, cpu_s: float | None) -> None:
        """One step, or an initialisation, may take a minute, and a kill must not lose all of that."""
        if not is_same:
            self._call_cpu_s = None
        elif cpu_s is not None:
            self._unreported_cpu_s += max(cpu_s - (self._call_cpu_s or cpu_s), 0.0)
            self._call_cpu_s = cpu_s

    def close(self, gone: Callable[[], None]) -> None:
        self.note_passed()
        self._gate.close()
        self._worker.stop(gone)
        self.snapshotting.close()
        self._keeping.close()
