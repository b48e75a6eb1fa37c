"""The promises, judged from what is saved, what clients are told, and what models are given.

Expectations come from the scenario and the manual's plain loop. Of the product it uses only formats.
"""

import struct
from collections import Counter, defaultdict

import zstandard
from msgspec import msgpack, structs
from support import banded, toys

from convoy.log.model import DIRECTORY, FIRST_USER_KIND
from convoy.wire.formats import blocks
from convoy.wire.formats.records import Job, Kind
from convoy.wire.messages.status import ENDED, RunStatus
from sim import checker
from sim.checker import require
from sim.system.models import FAILURES, loop_of


class Oracle:
    """What lockstep makes of one scenario."""

    def __init__(self, scenario):
        self.scenario = scenario
        self.accepted = banded.accepted(scenario)
        self.rows = toys.lockstep(scenario, self.accepted)
        require(
            not banded.outside_bands(scenario, self.accepted, self.rows), "an input lies outside its band"
        )
        self.wires = {tuple(wire.target.split(".")): wire for wire in scenario.connections}
        failures = [
            (step, name)
            for name, unit in scenario.units.items()
            for key, step in unit.parameters.items()
            if key in FAILURES
        ]
        self.last_step = min([step for step, _ in failures], default=len(self.rows)) - 1
        self.culprits = [name for step, name in failures if step == self.last_step + 1]
        self.misled = set()  # units in a loop with a scout that has lied, or with scouts and a bad snapshot
        self.has_erred = False  # a copy from step 0 has given a wrong row, which any unit may have read


class Run:
    """What the log of one run has saved, and what clients have been told of it."""

    def __init__(self):
        self.oracle = self.columns = self.end = None
        self.saved_step = self.shown_step = self.drafted_step = -1
        self.redrafted_step = -1  # of the newest draft, which may lie before an older one if a host erred
        self.shown_ended = self.cancelled = False


class Checker(checker.Checker):
    def __init__(self, disks, least_copies):
        super().__init__(disks, least_copies)
        self.oracles = {}  # by the name of a scenario, or of any of its units
        self.runs = defaultdict(Run)
        self.started_runs = set()
        self.furthest_steps = Counter()  # that any real instance of a unit has taken
        self._takers = defaultdict(set)  # by unit and step: each instance, and its ancestor from step 0
        self._lines = {}  # by such an ancestor: the line that has snapshots of it
        self.shared_tables = set()  # their logs
        self._unopened = set()  # runs that had to wait, until the directory lets them start
        self._batches = set()
        self._copy_epochs = {}
        self._batch_names = {}  # by scenario: those submitted with it
        self._batch_ids = {}  # by those names; None if it was refused

    def submitting(self, scenarios):
        for scenario in scenarios:
            self.oracles |= dict.fromkeys([scenario.name, *scenario.units], Oracle(scenario))
            self._batch_names[scenario.name] = tuple(each.name for each in scenarios)

    # Hosts

    def attached(self, copy, epoch):
        newest = self._copy_epochs[copy] = max(self._copy_epochs.get(copy, 0), epoch)
        require(epoch == newest, f"{copy} served epoch {epoch} after {newest}")

    def scout_lied(self, unit):
        oracle = self.oracles[unit]
        if unit not in oracle.misled:
            oracle.misled |= loop_of(oracle.scenario, unit)

    def may_err(self, unit):
        """Once in a run. Drafts and inputs may then be wrong, but nothing that is saved or served."""
        oracle = self.oracles[unit]
        is_first, oracle.has_erred = not oracle.has_erred, True
        oracle.misled |= set(oracle.scenario.units)
        return is_first

    def unit_steps(self, unit, step, inputs, taker):
        """Returns whether the inputs are lockstep's, as they must be unless the unit was misled."""
        oracle = self.oracles[unit]
        self.furthest_steps[unit] = max(self.furthest_steps[unit], step)
        require(step < len(oracle.rows), f"{unit} took step {step}, after the last")
        for name, value in inputs.items():
            right = toys.carried(oracle.scenario, oracle.wires[unit, name], oracle.rows, step)
            right = oracle.accepted.get((f"{unit}.{name}", step), right)
            if value != right:
                require(unit in oracle.misled, f"{unit} took step {step} on {name} = {value}, not {right}")
                return False
        self._takers[unit, step].add(taker)
        return True

    def snapshot_stored(self, name, step, line, ancestor):
        run = self.runs[name]
        in_log = step <= max(run.saved_step, run.drafted_step)
        require(in_log, f"the vault got a snapshot of {name} at step {step}, which its log lacks")
        require(self._lines.setdefault(ancestor, line) == line, f"two lines of {name} share an ancestor")

    def _check_takers(self, name, steps, is_finished=False):
        for unit in self.runs[name].oracle.scenario.units:
            for step in steps:
                takers = self._takers[unit, step]
                require(step == 0 or len(takers) > 1, f"{name} saved step {step} of only one copy of {unit}")
                ancestors = {ancestor for _, ancestor in takers}
                require(not is_finished or len(ancestors) > 1, f"{name} finished with one line of {unit}")

    # Logs

    def claimed(self, broker, log, indexes):
        """Judges what a broker counts as saved by what was written to its disk, however damaged since."""
        records = self.truth[log].records
        for index in indexes:
            record = broker.disk.as_written(log, index)
            require(record, f"{broker.name} counts {index} of {log} as saved, and has not written it")
            shown = record if record.kind >= FIRST_USER_KIND else None
            if index not in records and shown:
                self._newly_saved(log, shown)
            before = records.setdefault(index, shown)
            require(
                before == shown, f"{broker.name} holds {shown} at {index} of {log}, but {before} was saved"
            )

    def _newly_saved(self, log, record):
        super()._newly_saved(log, record)
        is_part = record.data.startswith(zstandard.FRAME_HEADER)
        if record.kind == Kind.JOB and (is_part or isinstance(msgpack.decode(record.data), list)):
            self.shared_tables.add(log)
        if log == DIRECTORY:
            self._note_openings(msgpack.decode(record.data))
        if log == DIRECTORY or log in self.shared_tables:
            return
        run = self.runs[log]
        require(record.kind == Kind.JOB or log not in self._unopened, f"{log} began before it was opened")
        require(run.end is None, f"{log} saved a record after its end")
        if record.kind == Kind.JOB:
            job = msgpack.decode(record.data, type=Job)
            require(job.id == log and (record.mark or not run.oracle), f"{log} got another's job, or two")
            run.oracle, run.columns = self.oracles[job.plan.name], job.plan.columns
        elif record.kind == Kind.ROWS:
            first, last = self._compare(log, record.data)
            require(first == run.saved_step + 1, f"{log} saved step {first} after {run.saved_step}")
            run.saved_step = last
            self._check_takers(log, range(first, last + 1))
        elif record.kind == Kind.DRAFT_ROWS and run.oracle.has_erred:
            run.redrafted_step = blocks.steps(record.data)[-1]
            run.drafted_step = max(run.drafted_step, run.redrafted_step)
        elif record.kind == Kind.DRAFT_ROWS:
            _, run.drafted_step = self._compare(log, record.data)
        elif record.kind == Kind.END:
            run.end = msgpack.decode(record.data, type=RunStatus)
            self._check_end(log, run)

    def _note_openings(self, entry):
        if (batch := entry.get("effect") or {}).get("type") == "Batch" and batch["id"] not in self._batches:
            self._batches.add(batch["id"])  # an entry may be saved twice
            self._unopened |= {f"{batch['id']}-{batch['runs'] - back}" for back in range(batch["later"])}
        for batch, (_, opened, _) in entry["moves"].items() if entry["type"] == "Admitted" else ():
            self._unopened -= {f"{batch}-{index + 1}" for index in opened}

    def _is_dropped(self, name):
        """Whether it may be called ended with no log. If it ever gets one, that is after its end."""
        return name in self._unopened and self.runs[name].cancelled and not self.runs[name].oracle

    def _compare(self, name, data):
        run, (first, count, cells, rows) = self.runs[name], blocks.unpack(data)
        last = first + count - 1
        require(last <= run.oracle.last_step, f"{name} has a row {last}, which lockstep never reaches")
        for step, row in enumerate(struct.iter_unpack(f"<{cells}q", rows), first):
            given = {column.name: row[column.cell] for column in run.columns}
            require(given == run.oracle.rows[step], f"row {step} of {name} is not lockstep's")
        return first, last

    def _check_end(self, name, run):
        end, oracle = run.end, run.oracle
        told = f"{name} ({end.name}) {end.state} at step {end.saved_step} ({end.error})"
        require(end.saved_step == run.saved_step, f"{told}, but {run.saved_step} is saved")
        require(end.confirmed_step is None, f"{told}, with rows unconfirmed")
        if end.state == "cancelled":
            require(run.cancelled, f"{told}, which nobody asked for")
            return
        state = "failed" if oracle.culprits else "finished"
        right = (end.state, end.saved_step) == (state, oracle.last_step)
        require(right, f"{told}, but should have {state} at {oracle.last_step}")
        self._check_takers(name, range(1, end.saved_step + 1), state == "finished")
        if oracle.culprits:
            words = end.error.replace(",", " ").replace(".", " ")
            named = any(f'"{unit}"' in words for unit in oracle.culprits)
            require(
                named and f"step {oracle.last_step + 1} " in words, f"{told} blames the wrong unit or step"
            )
            require("secret" not in words, f"{told} quotes the model")

    # Clients

    def accepted(self, batch, names):
        """A client was told that the batch has the runs of these scenarios."""
        names = tuple(names)
        require(names == self._batch_names[names[0]], f"batch {batch} has only {names}")
        require(
            self._batch_ids.setdefault(names, batch) == batch, f"{names} were accepted twice, or refused too"
        )

    def refused(self, names):
        require(self._batch_ids.setdefault(tuple(names), None) is None, f"{names} were accepted and refused")

    def asking(self):
        """Notes what clients know now, and returns the check of a status that is asked for after this."""
        known = {name: (run.shown_step, run.shown_ended) for name, run in self.runs.items()}

        def check(status):
            name, run = status.id, self.runs[status.id]
            shown_step, shown_ended = known.get(name, (-1, False))
            if status.saved_step is None:
                require(status.state == "stalled", f"{name} is {status.state} without a saved step")
                return
            require(status.saved_step >= shown_step, f"{name} went from {shown_step} to {status.saved_step}")
            require(
                run.end or status.state not in ("finished", "failed"),
                f"{name} shows what is not its saved end",
            )
            require(status.saved_step <= run.saved_step, f"{name} shows unsaved step {status.saved_step}")
            if shown_ended or status.state in ENDED:
                logged = structs.replace(status, submitted_by=None, cancelled_by=None, cancelled_at=None)
                if not run.end and status.state == "cancelled" and self._is_dropped(name):
                    run.end = logged
                require(logged == run.end, f"{name} is shown as {status.state}, which is not its saved end")
                run.shown_ended = True
            run.shown_step = max(run.shown_step, status.saved_step)
            require(status.confirmed_step is None, f"{name} withholds the rows after {status.confirmed_step}")
            require(status.computed_step >= status.saved_step, f"{name} has saved more than it computed")

        return check

    def reading(self, name, first_step):
        """As `asking`, for a page of rows."""
        run = self.runs[name]
        shown_step = run.shown_step

        def check(page):
            step = first_step
            for data in page.blocks:
                first, last = self._compare(name, data)
                require(first <= step <= last <= run.saved_step, f"{name} gave rows {first} to {last}")
                step = last + 1
            require(page.next_step == step, f"{name} goes on at {page.next_step}, not {step}")
            require(
                page.blocks or first_step > shown_step, f"{name} lacks step {first_step}, which was shown"
            )
            has_end = run.end or self._is_dropped(name)
            require(not page.ended or (has_end and step > run.saved_step), f"{name} ends early, at {step}")

        return check


def leftovers(machines, hosts, deleted_runs):
    """The tables that are not empty, of those that must be once every run has ended."""
    tables = {}
    for machine in machines:
        masters, held = machine.broker.cluster.masters, machine.broker.held
        tables[machine.name] = {
            "runs": masters._runs, "leaderships": masters._leaderships, "copies": masters._copies,
            "led runs": held.led, "arriving jobs": held._arriving, "awaited tables": held._awaiting,
            "promised bytes": machine.broker.disk_budget.promised_bytes, "memory": held.room.held_bytes,
            "waiting for memory": held.room.waiting,
            "deleted runs": machine.runs() & deleted_runs,
        }  # fmt: skip
    for host in hosts:
        agent, places = host.agent, host.agent.places
        tables[host.name] = {
            "copies": agent.copies, "runs": agent._by_run, "reservations": agent._reservations,
            "queue": places._queue, "grants": places._told, "units": agent.units,
            "cores": places.started.cores + places.queued_cores, "memory": places.started.memory_bytes,
            "workers": [worker for worker in host.workers if worker.events], "files": host.files,
        }  # fmt: skip
    return [f"{name}: {what}" for name, own in tables.items() for what, table in own.items() if table]
