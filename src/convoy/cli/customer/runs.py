"""`convoy submit`, `status`, `pause`, `resume`, `cancel`, `keep` and `delete`."""

import contextlib
import sys
from collections.abc import Iterator, Sequence
from typing import Annotated

import typer

from convoy.cli.base import options
from convoy.cli.base.deadline import deadline, seconds
from convoy.cli.base.output import complain, print_json, say, show_notes
from convoy.cli.base.progress import follow
from convoy.cli.base.status_view import headline, show_run, show_runs
from convoy.client.api import Client, load_scenarios
from convoy.client.api.following import Target
from convoy.client.base.wording import count
from convoy.client.reports.report import Report
from convoy.client.reports.verdict import RunReport
from convoy.errors import ConvoyError, Refused, Unavailable
from convoy.wire.messages.requests import Submitted, Unlisted
from convoy.wire.messages.status import ENDED, RunStatus

BatchId = Annotated[str, typer.Argument(metavar="BATCH", help="Its id.")]
NotMine = Annotated[bool, typer.Option("--not-mine", help="Even if a colleague submitted it.")]


def submit(
    files: options.Files,
    overlays: options.Overlays = None,
    wait: options.Wait = False,
    timeout: options.Timeout = None,
    no_scouts: options.NoScouts = False,
    cold: Annotated[
        bool, typer.Option("--cold", help="Guess nothing from earlier runs of the same names.")
    ] = False,
    priority: options.Priority = 0,
    key: Annotated[
        str | None,
        typer.Option(help="Any text of yours. Submitting with it again gives the same batch back."),
    ] = None,
    name: Annotated[
        str | None, typer.Option(help="Name the batch. A name stands for your company's newest so named.")
    ] = None,
    only_id: Annotated[bool, typer.Option("--id", help="Print only the batch's id, for scripts.")] = False,
    as_json: options.Json = False,
    profile: options.Profile = None,
) -> None:
    """Submit scenarios as one batch: all are accepted, or none.

    With --wait, the exit status is 1 unless every run finished and passed its checks. Interrupting the wait
    leaves the runs going, but those with a model of your own stall until `convoy status --wait`.
    """
    if only_id and as_json:
        raise Refused("give either --id or --json")
    if key == "":
        raise Refused("--key is empty, as from a variable that is not set; give a text, or leave it out")
    timeout_s = seconds(timeout)
    with Client(profile) as client:
        scenarios = load_scenarios(files, set=overlays or ())
        accepted = client.submit(
            scenarios, priority=priority, scouts=not no_scouts, key=key, cold=cold, name=name
        )
        if only_id:
            say(accepted.batch)
        with contextlib.redirect_stdout(sys.stderr) if only_id else contextlib.nullcontext():
            _report_batch(client, accepted, wait, timeout_s, as_json)


def rerun(
    target: options.Target,
    current_models: Annotated[
        bool, typer.Option("--current-models", help="Use what suppliers offer today, not the same builds.")
    ] = False,
    failed: Annotated[
        bool,
        typer.Option(
            "--failed",
            help="Only runs that failed or were cancelled; on current models, also those that broke a limit.",
        ),
    ] = False,
    wait: options.Wait = False,
    timeout: options.Timeout = None,
    no_scouts: options.NoScouts = False,
    priority: options.Priority = 0,
    as_json: options.Json = False,
    profile: options.Profile = None,
) -> None:
    """Submit a run or a batch again, with the same tables, model builds and platforms: the same bits."""
    timeout_s = seconds(timeout)
    with Client(profile) as client:
        runs = client.reached(client.status(target, brief=failed))
        going = [run for run in runs if run.state not in ENDED]
        if going and (failed or not current_models):
            why = "any run may yet fail" if failed else "a rerun needs all its rows"
            say(f"Nothing is submitted until {target} has ended, as {why}.", err=True)
            with deadline(timeout_s):
                client.wait(*going)
        if failed:  # by its id, as `last` may mean another by now
            runs = client.failed(runs[0].id if len(runs) == 1 else runs[0].batch, limits=current_models)
        if not runs:
            hint = "" if current_models else " A run that broke a limit would give the same bits again."
            say(f"Nothing was submitted, as no run of {target} failed or was cancelled.{hint}", err=as_json)
            if as_json:
                print_json({"batch": None, "runs": [], "notes": []})
            return
        accepted = client.rerun(runs, current_models=current_models, priority=priority, scouts=not no_scouts)
        _report_batch(client, accepted, wait, timeout_s, as_json)


def _report_batch(
    client: Client, accepted: Submitted, wait: bool, timeout_s: float | None, as_json: bool
) -> None:
    """Say what was accepted and, if asked, follow it to its end."""
    document: dict[str, object] = {"batch": accepted.batch, "runs": accepted.runs, "notes": accepted.notes}
    what = f"run {accepted.runs[0].id}" if len(accepted.runs) == 1 else count(len(accepted.runs), "run")
    say(f"Submitted batch {accepted.batch}: {what}.", err=as_json)
    show_notes(accepted.notes)
    if not (wait or timeout_s):
        if client.own_host.is_hosting:
            complain(f"Nothing hosts your own models until you run: convoy status {accepted.batch} --wait")
        if as_json:
            print_json(document)
        else:
            say(f"Follow it with: convoy status {accepted.batch} --wait")
        return
    try:
        runs, verdicts = _wait(client, [accepted], timeout_s)
    except (ConvoyError, KeyboardInterrupt) as error:
        reason = str(error) or "interrupted"
        complain(f"Stopped waiting for batch {accepted.batch}, which is not cancelled: {reason}")
        if as_json:
            print_json(document | {"error": reason})
        raise typer.Exit(1 if isinstance(error, ConvoyError) else 130) from None
    if as_json:
        print_json(document | {"runs": runs})
    else:
        show_runs(runs)
    _require_passed(runs, verdicts)


def _wait(
    client: Client, targets: Sequence[Target], timeout_s: float | None
) -> tuple[list[RunStatus], Report]:
    """The runs once all have ended, and the verdicts on those that finished.

    Each is judged as it finishes, since it may be deleted before the others end.
    """
    verdicts: dict[str, RunReport] = {}

    def judge(runs: list[RunStatus]) -> None:
        if new := [run for run in runs if run.state == "finished" and run.id not in verdicts]:
            verdicts.update((each.id, each) for each in client.verdicts(new).runs)

    def updates() -> Iterator[list[RunStatus]]:
        for runs in client.watch(*targets):
            with contextlib.suppress(Unavailable):  # the next update tries again
                judge(runs)
            yield runs

    with deadline(timeout_s):
        judge(runs := follow(updates()))
    return runs, Report([verdicts[run.id] for run in runs if run.state == "finished"])


def _require_passed(runs: Sequence[RunStatus], verdicts: Report) -> None:
    all_runs = count(len(runs), "run")
    if others := [run for run in runs if run.state != "finished"]:
        first = f"{others[0].name}: {others[0].error or others[0].state}"
        say(f"{len(others):,} of {all_runs} did not finish. {first}", err=True, colour="red")
    if broken := [run for run in verdicts.runs if not run.passed]:
        say(
            f"{len(broken):,} of {all_runs} did not pass. {broken[0].name}: {broken[0].reason}",
            err=True,
            colour="red",
        )
        say(f"See them with: convoy report {broken[0].id.partition('-')[0]}", err=True)
    if others or broken:
        raise typer.Exit(1)


def status(
    targets: Annotated[
        list[str] | None,
        typer.Argument(
            metavar="[RUN|BATCH]...", help="Ids, names, or your `last` [default: the newest batches]."
        ),
    ] = None,
    everything: Annotated[bool, typer.Option("--all", help="List every run of a large batch.")] = False,
    wait: options.Wait = False,
    timeout: options.Timeout = None,
    as_json: options.Json = False,
    profile: options.Profile = None,
) -> None:
    """Show how runs are doing: batches at a glance, or one run with its units, loops and recoveries.

    With --wait, the exit status is 1 unless every run finished and passed its checks.
    """
    older_runs, stale, verdicts, timeout_s = 0, False, None, seconds(timeout)
    summary, unlisted = not (as_json or everything), list[Unlisted]()
    with Client(profile) as client:
        if wait or timeout_s:
            runs, verdicts = _wait(client, targets or (), timeout_s)
        else:
            ask = client.statuses_of if targets else client.statuses
            reply = ask(targets or (), brief=not as_json, summary=summary)
            runs, older_runs, stale, unlisted = reply.runs, reply.older_runs, reply.stale, reply.unlisted
            if stale:
                caveat = "this may be out of date" if targets else "the newest batches may be missing"
                complain(f"The broker that answered has no majority, so {caveat}.")
    if as_json:
        remarks = {"older_runs": older_runs, "stale": stale}
        print_json({"runs": runs} | {key: value for key, value in remarks.items() if value})
    elif not runs:
        say("There are no runs. Start some with: convoy submit FILE...")
    elif targets and len(runs) == 1 and not unlisted:
        show_run(runs[0])
    else:
        show_runs(runs, everything, unlisted)
        if older_runs:
            say(f"Not shown: {count(older_runs, 'older run')}. `convoy batches` lists every batch.")
    if verdicts:
        _require_passed(runs, verdicts)


def pause(batch: BatchId, not_mine: NotMine = False, profile: options.Profile = None) -> None:
    """Hold a batch's runs until `convoy resume`. They keep their saved steps, and free hosts and seats."""
    with Client(profile) as client:
        say(client.pause(batch, not_mine=not_mine))


def resume(batch: BatchId, not_mine: NotMine = False, profile: options.Profile = None) -> None:
    """Let a paused batch's runs start again."""
    with Client(profile) as client:
        say(client.resume(batch, not_mine=not_mine))


def cancel(
    target: options.Id,
    not_mine: NotMine = False,
    as_json: options.Json = False,
    profile: options.Profile = None,
) -> None:
    """End a run, or all of a batch, and free their places. Saved rows stay, for `results --partial`."""
    with Client(profile) as client:
        runs = client.cancel(target, not_mine=not_mine)
    if as_json:
        print_json({"runs": runs})
    else:
        say(f"{target}: {headline(runs)}")
    if archived := sum(run.awaits_archive for run in runs):
        say(f"{count(archived, 'run')} had ended already; the archive cannot be read now", err=True)
    going = [run for run in runs if run.state not in ENDED and not run.awaits_archive]
    if led := sum(run.saved_step is not None for run in going):
        say(f"{count(led, 'run')} will end once the steps so far have been computed a second time", err=True)
    if left := len(going) - led:
        say(f"{count(left, 'run')} will be cancelled once enough brokers are back", err=True)
        raise typer.Exit(1)


def keep(
    batch: BatchId,
    off: Annotated[bool, typer.Option("--off", help="Let the retention apply again.")] = False,
    not_mine: NotMine = False,
    profile: options.Profile = None,
) -> None:
    """Exempt a batch from the operator's retention. `convoy delete` still deletes it."""
    with Client(profile) as client:
        say(client.keep(batch, off=off, not_mine=not_mine))


def delete(
    target: options.Id,
    not_mine: NotMine = False,
    as_json: options.Json = False,
    profile: options.Profile = None,
) -> None:
    """Delete an ended run, or a batch of ended runs, with the results, for good."""
    with Client(profile) as client:
        text = client.delete(target, not_mine=not_mine)
    if as_json:
        print_json({"deleted": target})
    else:
        say(text or f"Deleted {target}.")
