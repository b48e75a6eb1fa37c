"""What a broker reports of the runs whose logs it holds, when one of the brokers asks."""

import msgspec

from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.directory_log import confirmed
from convoy.broker.runs.local_runs import LocalRuns
from convoy.broker.runs.status import pause_note
from convoy.text import listed
from convoy.wire.messages.peers import Findings, Survey
from convoy.wire.messages.status import RunStatus

_REPORTS_A_SLICE = 200
_FINDINGS_BYTES = 4 << 20


class Reporter:
    """Gives a run's status only from its saved end, or as its proven master."""

    def __init__(self, cluster: Cluster, held: LocalRuns) -> None:
        self._held = held
        self._cluster = cluster
        self._name = cluster.name
        self._logs = cluster.logs
        self._masters = cluster.masters
        self._directory = cluster.directory
        self._directory_log = cluster.directory_log
        self._tasks = cluster.tasks

    async def survey(self, question: Survey) -> Findings:
        await self._directory_log.reach(question.version, 0.5)
        runs = [run for run in question.runs if self._logs.holds(run)]
        await self._held.looked_at(runs)
        if question.cancel:
            await self._held.cancel([run for run in runs if run in self._held.led])
        ours = [run for run in runs if run in self._held.led or self._waits_to_be_led(run)]
        proven = await confirmed(self._logs, ours)
        findings = Findings({}, {})
        if question.cancel:
            proven.clear()  # only an END will do

        room_bytes = _FINDINGS_BYTES

        def report(run: str) -> None:
            nonlocal room_bytes
            if room_bytes < 0:
                findings.more = True
            elif end := self._logs.end(run):
                findings.statuses[run] = end.data
            elif run in proven and (status := self._status(run, question.brief)):
                if status.waiting_for:
                    self._own_up(status)
                findings.statuses[run] = msgspec.msgpack.encode(status)
            elif self._logs.holds(run):
                lacking = self._held.awaited_for_tables(run) or self._logs.waiting_for(run)
                findings.unsure[run] = (self._logs.members(run), lacking)
            room_bytes -= len(findings.statuses.get(run, b""))

        await self._tasks.sliced(runs, _REPORTS_A_SLICE, report)
        return findings

    def _waits_to_be_led(self, run: str) -> bool:
        held = self._held
        return run in held.room.waiting or run in held.branches.waiting or run in held.confirming

    def _status(self, run: str, brief: bool) -> RunStatus | None:
        if not self._waits_to_be_led(run):
            return self._masters.status(run, brief)
        if not (status := self._held.saved_status(run)):
            return None
        status.master, status.units = self._name, {} if brief else status.units
        if (silent := self._held.confirming.get(run)) is not None:
            status.state = "stalled" if silent else "queued"
            status.waiting_for = sorted({model.partition("/")[0] for model in silent})
            status.notes += [f"It waits for a host of {m} to say if its build is current." for m in silent]
            return status
        if not (claim := self._held.room.waiting.get(run)):
            self._held.branches.describe(status)
            if act := self._directory.pauses.get(status.batch):
                status.state, status.waiting_for, status.notes = "queued", [], [pause_note(act, status.batch)]
            return status
        status.state = "queued" if claim.is_new or self._held.is_placeless(run) else "stalled"
        rest, waits = self._held.room.rests.get(run), []
        if rest and rest.is_paused:
            status.state = "queued"
            if act := self._directory.pauses.get(status.batch):
                waits = [pause_note(act, status.batch)]
            elif brokers := self._held.awaited_for_disks(run):
                status.state, status.waiting_for = "stalled", brokers
                waits = [
                    f"It needs more disk than it was admitted with, and waits for room on {listed(brokers)}. "
                    "Other runs' ends may free some, and `convoy delete` does."
                ]
        elif rest:
            if rest.suppliers:
                status.state, status.waiting_for = "stalled", sorted(rest.suppliers)
            waits = [*rest.notes, f"Meanwhile it leaves its memory on {self._name} to other runs."]
        else:
            waits = [f"It waits for {claim.size_bytes / 1e6:,.0f} MB of memory on {self._name}."]
        status.notes = list(dict.fromkeys(waits + status.notes))
        return status

    def _own_up(self, status: RunStatus) -> None:
        """A supplier that other brokers hear is not what the run waits for. Its master's link is."""
        unheard = self._cluster.unheard_suppliers().intersection(status.waiting_for)
        if unheard := {supplier for supplier in unheard if self._masters.hosts.is_long_silent(supplier)}:
            status.waiting_for = sorted({*status.waiting_for, self._name}.difference(unheard))
            status.notes.append(
                f"{self._name} is cut off from {', '.join(sorted(unheard))}, which other brokers hear. "
                "It hands the run to one that hears all its suppliers."
            )
