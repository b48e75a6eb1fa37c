"""A live run as `convoy status` shows it."""

from __future__ import annotations

from typing import TYPE_CHECKING

from convoy.master.context import Context
from convoy.master.crew import Crew, expected_recovery_s
from convoy.master.graph import Stage
from convoy.wire.records import Job
from convoy.wire.status import LoopStatus, RunStatus, State, UnitStatus

if TYPE_CHECKING:
    from convoy.master.run import Run


def outline(job: Job, master: str) -> RunStatus:
    """What is known of a run without its log."""
    result = _heading(job, master)
    result.units = _units(job)
    return result


def _heading(job: Job, master: str) -> RunStatus:
    result = RunStatus(job.id, job.plan.name, "stalled", None, job.plan.steps, master, {})
    result.batch, result.priority, result.submitted_at = job.batch, job.priority, job.submitted_at
    return result


def _units(job: Job) -> dict[str, UnitStatus]:
    models = {u.name: f"{group.supplier}/{u.model}" for group in job.plan.groups for u in group.spec.units}
    return {name: UnitStatus(models[name], recovers_by=None) for name in job.plan.units}


def _is_queued(run: Run) -> bool:
    return not isinstance(run.phase, Crew) and run.phase.phase in ("waiting", "reserving")


def status(run: Run, context: Context, end: State | None, error: str | None) -> RunStatus:
    result, queued = summary(run, context, end), _is_queued(run)
    result.units, result.moves, result.error = _units(run.job), run.record.moves, error
    result.loops = [_loop(stage, end is not None) for stage in run.flow.stages if stage.scouting]
    for node in run.flow.nodes:
        copy = None if queued else node.copy
        restorable = node.group.exact_state and node.index not in run.record.unfaithful_groups
        for name in node.units:
            unit = result.units[name]
            if copy:
                unit.host = copy.host.name
                unit.expected_recovery_s = expected_recovery_s(copy)
            unit.step_cost_s = node.cpu_s / node.timed_steps if node.timed_steps else None
            unit.recovers_by = "snapshot" if restorable else "replay"
    return result


def summary(run: Run, context: Context, end: State | None = None) -> RunStatus:
    """Without units, loops and moves."""
    flow, phase, record = run.flow, run.phase, run.record
    result, queued = _heading(run.job, context.broker), _is_queued(run)
    lacking = [] if end else phase.lacking()
    result.state = end or ("stalled" if lacking else "queued" if queued else "running")
    result.saved_step = flow.saved_step
    result.waiting_for = sorted({node.group.supplier for node in lacking})
    result.recoveries, result.started_at = record.recoveries, record.started_at
    result.steps_per_s = round(run.saver.steps_per_s, 2)
    if run.prospect and result.state == "running":
        result.expected_steps_per_s, result.uncrowded_steps_per_s = run.prospect.paces
    for node in flow.nodes if queued and not end else ():
        if node.copy and context.seating.lacks_seats(node.group.supplier, node.copy.name):
            result.notes.append(
                f"{', '.join(node.units)}: waiting for seats, as {node.group.supplier} limits how many"
                " instances run at once."
            )
    for node in lacking:
        if context.hosts.reachable(node.group.supplier):
            result.notes.append(
                f"No host of {node.group.supplier} will take {', '.join(node.units)}: each is draining,"
                " has no seat free, or lacks the model version or platform that this run pinned."
            )
    if not isinstance(phase, Crew) and phase.finds_no_packing:
        result.notes.append(
            "No way has been found to fit its groups into the hosts' seats and memory, even with no other run"
            " there. A feedback loop's units of one supplier must share a host."
        )
    if not isinstance(phase, Crew) and phase.wants_admission and not lacking and not end:
        result.notes.append(f"It waits for its turn on {context.broker}, which starts runs as it has room.")
    for index in record.unfaithful_groups:
        units = ", ".join(flow.nodes[index].units)
        result.notes.append(f"{units}: a snapshot proved unfaithful, so it recovers by replay.")
    if isinstance(phase, Crew) and not phase.exchange.settled:
        result.notes.append("The initial values did not settle; the run went on from the last reading.")
    return result


def _loop(stage: Stage, ended: bool) -> LoopStatus:
    scouting = stage.scouting
    assert scouting
    return LoopStatus(
        stage.units,
        {n.group.supplier: round(n.copy.host.round_trip_s, 4) for n in stage.nodes if n.copy},
        round(scouting.steps_per_round_trip(lately=not ended), 2),
        scouting.window.steps,
        round(scouting.scouted_steps / len(stage.nodes) / max(stage.released - scouting.first_step, 1), 2),
        round(scouting.cpu_s, 3),
        scouting.size_bytes,
        scouting.window.off,
        round(scouting.held_share, 2),
        round(scouting.mean_window_steps),
    )
