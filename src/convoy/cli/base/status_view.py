"""Runs as people read them."""

from collections.abc import Sequence

from convoy.cli.base.output import say, table
from convoy.client.base.wording import count, duration, moment, size, warned
from convoy.client.progress.overview import overview, times_left_s
from convoy.wire.messages.requests import Unlisted
from convoy.wire.messages.status import ENDED, LoopStatus, RunStatus

_LISTED_RUNS = 25
_URGENCY = {"failed": 0, "stalled": 1, "running": 2, "queued": 3, "cancelled": 4, "finished": 5}


def headline(runs: Sequence[RunStatus], unlisted: Unlisted | None = None) -> str:
    """One line, such as `12 running, 388 finished; 97% done; about 40 s left`."""
    whole = overview(runs, unlisted=unlisted)
    parts = [", ".join(f"{number:,} {state}" for state, number in whole.states.items())]
    if not ENDED.issuperset(whole.states):
        parts.append(f"{int(whole.done * 100)}% done")
    if whole.remaining_s is not None:
        parts.append(f"about {duration(max(whole.remaining_s, 1))} left")
    if whole.waiting_for:
        lacking = (f"{name} ({count(number, 'run')})" for name, number in whole.waiting_for.items())
        parts.append(f"waiting for {', '.join(lacking)}")
    if held_up := sum(bool(run.held_up) for run in runs):
        parts.append(f"{count(held_up, 'run')} held up")
    if with_warnings := sum(bool(run.warnings) for run in runs) + (unlisted.warned if unlisted else 0):
        parts.append(f"{count(with_warnings, 'run')} with warnings")
    if coupled := sum(bool(run.coupling) for run in runs):
        parts.append("not exact" if coupled == len(runs) else f"{count(coupled, 'run')} not exact")
    if whole.recoveries and not unlisted:
        parts.append(count(whole.recoveries, "recovery", "recoveries"))
    return "; ".join(parts)


def share_saved(run: RunStatus) -> float:
    return max(run.reached_step or 0, 0) / max(run.steps, 1)


def by_urgency(runs: Sequence[RunStatus]) -> list[RunStatus]:
    return sorted(
        runs,
        key=lambda run: (
            _URGENCY[run.state],
            not run.held_up,
            not run.warnings,
            share_saved(run),
            -len(run.recoveries),
        ),
    )


def remark(run: RunStatus) -> str:
    """The one thing that most needs saying about a run."""
    if run.error:
        return run.error
    if run.cancelled_by:
        return _cancelled(run)
    if run.stopped_by:
        return "; ".join(filter(None, (warned(run.warnings), run.stopped_by)))
    if run.waiting_for:
        return f"waiting for {', '.join(run.waiting_for)}"
    if run.held_up:
        return run.held_up
    if run.is_repeating:
        return f"computing again, at step {run.repeated_step or 0:,}"
    if run.state in ("stalled", "queued") and run.notes:
        return run.notes[-1]
    if run.warnings:
        return warned(run.warnings)
    if run.recoveries:
        return f"recovered {', '.join(dict.fromkeys(r.unit for r in run.recoveries))}"
    origin = f"from {run.start_from.run} at {run.start_from.at:.12g} s" if run.start_from else ""
    return "; ".join(filter(None, ["not exact" if run.coupling else "", origin]))


def show_runs(runs: Sequence[RunStatus], everything: bool = False, unlisted: Sequence[Unlisted] = ()) -> None:
    """Batch by batch. Of a large batch, only the runs that most need a look."""
    batches: dict[str, list[RunStatus]] = {}
    for run in runs:
        batches.setdefault(run.batch, []).append(run)
    for index, (batch, members) in enumerate(batches.items()):
        if index:
            say()
        counted = next((each for each in unlisted if each.batch == batch), None)
        say(f"batch {batch}{_submitted(members[0])}: {headline(members, counted)}", bold=True)
        shown = members
        if not everything and len(members) > _LISTED_RUNS:
            troubled = sum(run.state in ("failed", "stalled") for run in members)
            shown = by_urgency(members)[: min(max(troubled, 10), _LISTED_RUNS)]
        lefts_s = dict(zip((run.id for run in members), times_left_s(members), strict=True))
        table(
            ["run", "name", "state", ">saved step", ">of", ">steps/s", ">took", ">left", "remark"],
            (_row(run, lefts_s[run.id]) for run in shown),
            indent="  ",
        )
        if more := len(members) - len(shown) + (sum(counted.counts.values()) if counted else 0):
            say(f"  and {more:,} more; --all lists every run")
        if counted and counted.waits_for:
            say(f"  The next queued run: {counted.waits_for}")


def _row(run: RunStatus, left_s: float | None) -> list[object]:
    took_s = run.took_s()
    return [
        run.id,
        run.name,
        run.state,
        "?" if run.saved_step is None else "-" if run.saved_step < 0 else f"{run.saved_step:,}",
        f"{run.steps:,}",
        f"{run.steps_per_s:,.0f}" if run.state == "running" and run.steps_per_s else None,
        None if took_s is None else duration(took_s),
        None if left_s is None else duration(left_s),
        remark(run),
    ]


def _submitted(run: RunStatus) -> str:
    by = f" by {run.submitted_by}" if run.submitted_by else ""
    return f", submitted {moment(run.submitted_at)}{by}" if run.submitted_at else ""


def _cancelled(run: RunStatus) -> str:
    return f"cancelled {moment(run.cancelled_at)} by {run.cancelled_by}" if run.cancelled_at else ""


def show_run(run: RunStatus) -> None:
    say(f"{run.name} ({run.id}): {run.state}", bold=True)
    say(f"  batch {run.batch}{_submitted(run)}" + (f", master {run.master}" if run.master else ""))
    say(f"  {_progress(run)}")
    if run.coupling:
        say(f"  {run.coupling.label}")
    if run.start_from:
        say(f"  starts from {run.start_from.run} at {run.start_from.at:.12g} s")
    if run.cancelled_by:
        say(f"  {_cancelled(run)}")
    if run.stopped_by:
        say(f"  finished early: {run.stopped_by}")
    if run.error:
        say(f"  {run.error}", colour="red")
    if run.waiting_for:
        say(f"  waiting for {', '.join(run.waiting_for)}", colour="yellow")
    if run.warnings:
        say(f"  {warned(run.warnings)}. Suppliers find the text under this run's id.", colour="yellow")
    for note in run.notes:
        say(f"  note: {note}")
    say()
    table(
        ["unit", "model", "host", ">group's step", "recovers by", ">would take"],
        (
            [
                name,
                unit.model,
                unit.host,
                duration(unit.step_cost_s) if unit.step_cost_s else None,
                unit.recovers_by,
                duration(unit.expected_recovery_s) if unit.expected_recovery_s else None,
            ]
            for name, unit in run.units.items()
        ),
        indent="  ",
    )
    for loop in run.loops:
        _show_loop(loop, run.id)
    for heading, rebuilt in (("recovered", run.recoveries), ("moved", run.moves)):
        if rebuilt:
            say()
            rows = ([r.unit, f"{r.from_step:,}", f"{r.to_step:,}", duration(r.seconds)] for r in rebuilt)
            table([heading, ">from step", ">to step", ">in"], rows, indent="  ")


def _progress(run: RunStatus) -> str:
    if run.awaits_archive:
        return "the saved step is unknown until the archive can be read"
    if run.saved_step is None:
        return "the saved step is unknown until a majority of the run's brokers answers"
    if run.saved_step < 0:
        text = f"none of its {run.steps:,} steps is saved"
    else:
        text = f"step {run.saved_step:,} of {run.steps:,} saved"
    if run.state not in ENDED and (run.computed_step or 0) > max(2 * run.saved_step, 0):
        text += f", {run.computed_step:,} computed once"
    if run.confirmed_step is not None:
        text += f" (results end at step {run.confirmed_step:,}, the last that is confirmed)"
    if (left_s := times_left_s([run])[0]) is not None:
        caveat = " if its hosts stay as busy" if run.uncrowded_steps_per_s else ""
        return f"{text}, {run.steps_per_s:,.0f} steps a second, about {duration(left_s)} left{caveat}"
    return text if (took_s := run.took_s()) is None else f"{text} in {duration(took_s)}"


def _show_loop(loop: LoopStatus, run_id: str) -> None:
    say()
    say(f"  loop of {', '.join(loop.units)}", bold=True)
    trips = sorted(loop.round_trips_s.items(), key=lambda trip: -trip[1])
    say(f"    {loop.steps_per_round_trip:,.1f} steps a round trip")
    if trips:
        say(f"    round trips: {', '.join(f'{supplier} {duration(seconds)}' for supplier, seconds in trips)}")
    if loop.scout_cpu_s:
        say(f"    scouts: {duration(loop.scout_cpu_s)} of CPU, {size(loop.scout_bytes)} sent")
    if loop.reused_steps:
        say(f"    {loop.reused_steps:,} steps were guessed from an earlier run")
    if loop.scouts_off:
        say(f"    scouts are off: {loop.scouts_off}", colour="yellow")
    elif loop.limit:
        say(f"    `convoy explain {run_id}` says what limits it")
