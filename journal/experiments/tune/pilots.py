# Runs at commit e58d9716, as src/convoy/client/tuning/pilots.py.
"""Runs that are submitted only to be measured, and are cancelled and deleted afterwards."""

import secrets
import tempfile
import time
import zlib
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from typing import Self

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from convoy.client.api import Client
from convoy.client.api.following import JOBS_AT_ONCE, PATIENCE_S
from convoy.client.base.parallel import in_parallel
from convoy.client.results import columns
from convoy.client.tuning.errors import Rows, Values, length
from convoy.errors import ConvoyError, Unavailable
from convoy.scenario.model.definition import Scenario
from convoy.scenario.model.plan import Plan
from convoy.wire.messages.requests import PILOT_KEY, Submitted
from convoy.wire.messages.status import ENDED, RunStatus
from convoy.wire.messages.verdicts import Judgement

_MOST_VALUES = 25_000_000  # of one pilot, in memory. Only the last comparison reads more.
_POLL_S = 0.5
_BATCHES_SEARCHED = 20


class Pilot:
    """One run, with its last status while it was under way, and the rows that have been read of it."""

    def __init__(self, client: Client, scenario: Scenario, status: RunStatus) -> None:
        self.scenario = scenario
        self.status = self.live = status
        self._client = client
        self._rows: Rows = {}
        self._began_s: float | None = None
        self.steps_per_s = 0.0
        self.steps_per_round = [1.0]  # of each loop
        self.stops: dict[str, float] = {}  # by signal: the share of rounds whose proofs stopped there

    @property
    def step(self) -> int:
        return self.status.served_step or 0

    @property
    def is_done(self) -> bool:
        """It will save no more rows."""
        return self.status.state in ENDED or self.is_whole

    @property
    def is_whole(self) -> bool:
        return self.status.state == "finished" or self.status.saved_step == self.status.steps

    def step_in(self, time_s: float) -> float:
        return self.step + self.steps_per_s * time_s * (not self.is_done)

    def note(self, status: RunStatus, now_s: float) -> None:
        """Its pace counts from when it was first seen to have left the queue, so start-up is in it."""
        if status.saved_step is None:
            return
        was_done, self.status = self.is_done, status
        if was_done:
            return
        if status.state != "cancelled":
            self.live = status
            self.stops = dict(pair for loop in status.loops for pair in loop.stops.items()) or self.stops
            if paces := [loop.steps_per_round for loop in status.loops if loop.steps_per_round]:
                self.steps_per_round = paces
        if status.state == "finished" and status.started_at and status.ended_at:
            self.steps_per_s = self.step / max(status.ended_at - status.started_at, 1e-3)
        elif status.state != "queued":
            self._began_s = self._began_s or now_s - _POLL_S
            self.steps_per_s = self.step / (now_s - self._began_s)

    def rows(self, plan: Plan) -> Rows:
        """All that it had saved at its last status."""
        most, have = _MOST_VALUES // max(plan.row_cells, 1), length(self._rows)
        if self.step > 0 and have <= min(self.step, most):
            step_s = self.scenario.step_s
            result = self._client.result(
                self.status, start_s=have * step_s, stop_s=min(self.step, most) * step_s, partial=True
            )
            table = pa.Table.from_batches(result.batches(), result.schema).combine_chunks()
            for name in table.column_names[1:] if len(table) else ():
                values = _numbers(table[name].chunk(0))
                self._rows[name] = np.vstack([self._rows[name], values]) if have else values
        return dict(self._rows)

    def read_to_end(self, plan: Plan) -> None:
        """Makes `rows` give all of a whole run. If they are too many for memory, they lie in a file."""
        count = self.step + 1
        if not self.is_whole or length(first := self.rows(plan)) in (0, count):
            return
        starts, cells = {}, 0  # each output's rows lie together
        for name, values in first.items():
            starts[name], cells = cells, cells + count * values.shape[1]
        ends = dict(starts)
        try:
            with tempfile.TemporaryFile() as file:
                for batch in self._client.result(self.status, partial=True).batches():
                    for name in first:
                        values = _numbers(batch[name])
                        file.seek(ends[name] * values.itemsize)
                        file.write(values.tobytes())
                        ends[name] += values.size
                file.flush()
                mapped = np.asarray(np.memmap(file, np.float64, "r"))
        except OSError as error:
            raise ConvoyError(f"a pilot's rows cannot be kept in TMPDIR: {error.strerror}") from None
        self._rows = {
            name: mapped[starts[name] : ends[name]].reshape(count, values.shape[1])
            for name, values in first.items()
        }

    def judged(self, last_step: int) -> Judgement:
        """Its checks and figures, as if it ended there."""
        if not self.scenario.rules:
            return Judgement()
        cut = replace(self.status, saved_step=last_step, confirmed_step=None)
        judgement = self._client.judge([cut])[cut.id]
        if judgement.error:
            raise ConvoyError(f"the pilot {cut.name} could not be judged: {judgement.error}")
        return judgement


def _numbers(column: pa.Array) -> Values:
    values = columns.flat(column)
    if columns.is_text(values):
        numbers = np.array([zlib.crc32(each) for each in values.cast(pa.binary()).to_pylist()])
    else:
        numbers = columns.numbers(values)
    return numbers.astype(np.float64).reshape(len(column), len(values) // len(column))


def _is_answered(call: Callable[[], None]) -> bool:
    try:
        call()
    except ConvoyError as error:
        return not isinstance(error, Unavailable)
    return True


class Pilots:
    """All those of one tuning, on a clock that starts with it."""

    def __init__(
        self, client: Client, priority: int = 0, say: Callable[[str], object] = lambda _: None
    ) -> None:
        self._say = say
        self._client = client
        self._priority = priority
        self._began_s = time.monotonic()
        self._open: list[Pilot] = []
        self._batches: list[str] = []
        self._unanswered: Callable[[], Submitted] | None = None  # a submission, with its key
        self.count = 0

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        """Waits out an outage, as pilots that are left would hold their seats for the whole of their runs."""
        deadline_s = time.monotonic() + PATIENCE_S
        if self._remove_all():
            return
        self._say(f"The cluster does not answer. Still trying to remove the pilots: {self._left()}.")
        while not self._remove_all():
            if time.monotonic() >= deadline_s:
                self._say(f"Pilots are left, and may be running. Cancel and delete {self._left()}.")
                return
            time.sleep(_POLL_S)

    def _left(self) -> str:
        return ", ".join(self._batches + ["any newer batch of runs named tune-…"] * bool(self._unanswered))

    def _remove_all(self) -> bool:
        """False if another try could remove more."""

        def remove(batch: str) -> None:
            self._client.cancel(batch)
            self._client.wait(batch, patience_s=0)
            self._client.delete(batch)

        submit = self._unanswered  # it may yet make a batch, which only its key can name
        if submit and _is_answered(lambda: self._batches.append(submit().batch)):
            self._unanswered = None
        done = in_parallel(_is_answered, [partial(remove, b) for b in self._batches], at_once=JOBS_AT_ONCE)
        self._batches = [batch for batch, is_done in zip(self._batches, done, strict=True) if not is_done]
        return not (self._batches or self._unanswered)

    @property
    def now_s(self) -> float:
        return time.monotonic() - self._began_s

    def earlier(self, scenarios: Sequence[Scenario], plans: Sequence[Plan]) -> dict[str, Pilot]:
        """By name, the company's finished runs of just these plans. They are only read."""
        wanted = {plan.name: (each, plan) for each, plan in zip(scenarios, plans, strict=True)}
        found: dict[str, Pilot] = {}
        for batch in reversed(self._client.batches()[-_BATCHES_SEARCHED:]):
            with suppress(ConvoyError):
                for run in self._client.status(batch.id, brief=True) if len(found) < len(wanted) else ():
                    if run.state == "finished" and run.name in wanted and run.name not in found:
                        scenario, plan = wanted[run.name]
                        if replace(self._client.job(run.id).plan, date=plan.date) == plan:
                            (pilot := Pilot(self._client, scenario, run)).rows(plan)
                            found[run.name] = pilot
        return found

    def start(self, role: str, scenarios: Sequence[Scenario], scouts: bool = True) -> list[Pilot]:
        """They are cold, as an earlier pilot's rows would make them seem faster than a new run is."""
        named = [replace(each, name=f"tune-{role}-{n}") for n, each in enumerate(scenarios, 1)]
        self._unanswered = partial(
            self._client.submit,
            named,
            priority=self._priority,
            scouts=scouts,
            cold=True,
            key=PILOT_KEY + secrets.token_hex(16),
        )
        self._batches.append(batch := self._unanswered().batch)
        self._unanswered = None
        runs = {run.name: run for run in self._client.status(batch)}
        started = [
            Pilot(self._client, own, runs[each.name]) for own, each in zip(scenarios, named, strict=True)
        ]
        self._open += started
        self.count += len(started)
        return started

    def wait(self, until_s: float, is_enough: Callable[[], bool]) -> None:
        while True:
            time.sleep(_POLL_S)
            self._look()
            if is_enough() or self.now_s >= until_s:
                return

    def end(self, pilots: Iterable[Pilot] | None = None) -> None:
        """By default all. Their rows can still be read."""
        for pilot in list(self._open if pilots is None else pilots):
            if pilot in self._open:
                self._open.remove(pilot)
                self._client.cancel(pilot.status.id)

    def _look(self) -> None:
        if self._open:
            runs = {
                run.id: run for run in self._client.statuses([each.status.id for each in self._open]).runs
            }
            for pilot in self._open:
                pilot.note(runs[pilot.status.id], self.now_s)
            self._open = [each for each in self._open if each.status.state not in ENDED]
