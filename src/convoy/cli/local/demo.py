"""`convoy demo`: a short night from start to finish, through the loss of a host and a broker."""

import tempfile
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Annotated

import typer

from convoy.cli.base.output import say, table
from convoy.cli.base.progress import follow
from convoy.cli.base.status_view import show_runs
from convoy.client.api import Client, load_scenarios
from convoy.client.base.parallel import in_parallel
from convoy.client.base.wording import count, duration
from convoy.client.progress.overview import overview
from convoy.client.results.result import Result
from convoy.client.results.selection import Selection
from convoy.errors import ConvoyError
from convoy.examples.write import write
from convoy.fleet.fleet import Fleet
from convoy.reference.results import reference_results
from convoy.wire.messages.status import RunStatus

_STEPS = 6000  # runs of the example's own length can end between two saves, before anything is killed
_KILL_BROKER_AT = 0.3  # of the night's steps. The host dies at the first saved one.
_STANDSTILL_S = 120.0
_SHOWN = ("pack.voltage", "pack.temperature", "body.speed")  # at their last values


def demo(
    folder: Annotated[
        Path | None, typer.Option("--dir", metavar="DIR", help="Keep the models, fleet and results here.")
    ] = None,
    runs: Annotated[int | None, typer.Option(metavar="N", help="How many vehicles.")] = None,
    steps: Annotated[int, typer.Option(metavar="N", help="The steps of each.")] = _STEPS,
    faults: Annotated[bool, typer.Option(help="Kill a host and a broker on the way.")] = True,
) -> None:
    """Start a fleet on this machine, run a short night on it, check every result, and stop the fleet."""
    began_s = time.monotonic()
    with ExitStack() as stack:
        home = folder or Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="convoy-demo-")))
        say("1. Building the suppliers' models into FMUs", bold=True)
        files = write("demo", home, runs, steps)
        say("2. Starting brokers and hosts", bold=True)
        fleet = stack.enter_context(Fleet.up(home / "fleet.toml", home / "fleet"))
        client = stack.enter_context(Client(fleet.profile))
        _introduce(fleet, client)
        say(f"3. Running {count(len(files), 'vehicle')}", bold=True)
        updates = _unless_stuck(client.watch(client.submit(files).batch))
        ended = follow(_with_faults(updates, fleet) if faults else updates)
        show_runs(ended)
        if unfinished := [run.name for run in ended if run.state != "finished"]:
            raise ConvoyError(f"these runs did not finish: {', '.join(unfinished)}")
        say("4. Checking each result against a plain loop over the same FMUs", bold=True)
        _check([client.result(run) for run in ended], files, home)
    say(f"Every result is bit-identical to the reference. It took {duration(time.monotonic() - began_s)}.")
    if folder:
        say(f"The fleet is stopped, and the results are in {folder / 'results'}.")
    else:
        say("The fleet is stopped and its files are gone. To try one yourself: convoy example demo DIR")


def _introduce(fleet: Fleet, client: Client) -> None:
    hosts = client.hosts()
    brokers = sum(node.role == "broker" for node in fleet.status())
    suppliers = sorted({host.supplier for host in hosts})
    say(f"   {count(brokers, 'broker')}, and {count(len(hosts), 'host')} at {', '.join(suppliers)}")


def _unless_stuck(updates: Iterable[list[RunStatus]]) -> Iterator[list[RunStatus]]:
    """Nobody will come to repair a demo, so it does not wait for ever."""
    best, moved_s = 0.0, time.monotonic()
    for runs in updates:
        if (done := overview(runs).done) > best:
            best, moved_s = done, time.monotonic()
        elif time.monotonic() - moved_s > _STANDSTILL_S:
            show_runs(runs)
            raise ConvoyError(
                f"no step was saved for {duration(_STANDSTILL_S)}; with --dir, the logs are kept"
            )
        yield runs


def _with_faults(updates: Iterable[list[RunStatus]], fleet: Fleet) -> Iterator[list[RunStatus]]:
    host = broker = None
    for runs in updates:
        done = overview(runs).done
        going = (run for run in runs if run.state == "running" and run.saved_step)
        if slowest := min(going, key=lambda run: run.saved_step or 0, default=None):
            name, unit = next(iter(slowest.units.items()))
            if not host and (host := unit.host):
                fleet.kill(host)
                say(f"   Killed {host}, the host of {name} in {slowest.name}", colour="yellow", err=True)
            elif not broker and done >= _KILL_BROKER_AT and (broker := slowest.master):
                fleet.kill(broker)
                say(f"   Killed {broker}, the master of {slowest.name}", colour="yellow", err=True)
        yield runs
    if not broker:
        spared = "a broker" if host else "a host or a broker"
        say(f"   The runs ended before {spared} could be killed; try more --steps", colour="yellow", err=True)


def _check(results: Sequence[Result], files: Sequence[Path], home: Path) -> None:
    with reference_results(load_scenarios(files), home / "models", Selection()) as references:
        expected = in_parallel(lambda reference: reference.manifest().digest, references)
    rows, wrong = [], []
    for result, digest in zip(results, expected, strict=True):
        written = result.write(home / "results" / f"{result.plan.name}.parquet")
        verdict = "identical" if written.digest == digest else "DIFFERENT"
        size = len(result.plan.units), len(result.columns), f"{written.rows:,}"
        rows.append([written.name, *size, *_last_values(result), digest[:19], verdict])
        if written.digest != digest:
            wrong.append(written.name)
    table(["name", ">units", ">signals", ">rows", *(f">{s}" for s in _SHOWN), "digest", "result"], rows, "  ")
    if wrong:
        raise ConvoyError(f"these results differ from the reference: {', '.join(wrong)}")


def _last_values(result: Result) -> list[str | None]:
    values = result.table()
    units = {column.name: column.variable.unit or "" for column in result.columns}
    return [f"{values[name][-1].as_py():.2f} {units[name]}" if name in units else None for name in _SHOWN]
