"""`convoy fleet chaos`, and its parts for separate machines: record, watch, inspect and verify."""

import gc
import signal
import time
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from convoy.cli.base import options
from convoy.cli.base.output import print_json, say, table
from convoy.errors import Refused

app = typer.Typer()

Folder = Annotated[Path, typer.Option("--dir", help="A new or empty folder.")]
Seconds = Annotated[float, typer.Option(min=0, help="How long customers submit and faults come.")]
Seed = Annotated[int, typer.Option(help="Draws the scenarios, the requests and the faults.")]
Replicas = Annotated[int, typer.Option(min=1, help="Of each log.")]
OpenRuns = Annotated[int, typer.Option(min=1, help="Customers submit while fewer runs are under way.")]
Seats = Annotated[int | None, typer.Option(min=1, help="The limit on each model's instances.")]
Scoutless = Annotated[float, typer.Option(min=0, max=1, help="The share of batches without scouts.")]
Models = Annotated[Path, typer.Option(exists=True, file_okay=False, help="Holds SUPPLIER/MODEL.fmu.")]
_SHOWN_FINDINGS = 5


@app.command()
def chaos(
    folder: Folder,
    example: Annotated[str, typer.Option(help="As for `convoy example`.")] = "demo",
    runs: Annotated[int, typer.Option(help="How many different scenarios.")] = 4,
    steps: int = 2000,
    seed: Seed = 1,
    seconds: Seconds = 60,
    gap: Annotated[float, typer.Option(min=0.1, help="The mean seconds between short faults.")] = 2,
    brokers: int = 3,
    sites: Annotated[int, typer.Option(min=1, help="With several, whole sites fail too.")] = 1,
    replicas: Replicas = 3,
    witness: bool = True,
    mixed: Annotated[
        bool, typer.Option(help="Add units' own steps, same-step wires, means and events.")
    ] = False,
    coupled: Annotated[bool, typer.Option(help="Couple the scenarios within a band.")] = False,
    images: Annotated[bool, typer.Option(help="Without, models' own saved states are used.")] = True,
    open_runs: OpenRuns = 6,
    seats: Seats = None,
    scoutless: Scoutless = 0.15,
    as_json: options.Json = False,
) -> None:
    """Make random faults on a new fleet under load, and check what clients saw against the promises."""
    from convoy.fleet import chaos

    for number in signal.SIGTERM, signal.SIGHUP:  # so that no fleet is left behind
        signal.signal(number, signal.default_int_handler)
    say(f"Faults for {seconds:g} s; then the runs finish, and are checked. All is kept in {folder}", err=True)
    chosen = chaos.Options(
        example, runs, steps, seed, brokers, replicas, witness, open_runs, seats, scoutless=scoutless,
        sites=sites, mixed=mixed, coupled=coupled, images=images,
    )  # fmt: skip
    verify(chaos.run(folder, chosen, seconds, gap), as_json)


@app.command()
def record(
    files: Annotated[list[Path], typer.Argument(metavar="FILE...", exists=True, dir_okay=False)],
    folder: Folder,
    profile: Annotated[Path, typer.Option(envvar="CONVOY_PROFILE", help="A customer's.")],
    models: Models,
    seconds: Seconds = 60,
    seed: Seed = 1,
    replicas: Replicas = 3,
    open_runs: OpenRuns = 6,
    seats: Seats = None,
    scoutless: Scoutless = 0.15,
) -> None:
    """Load any cluster with these scenarios while you make the faults, and record it for `verify`."""
    from convoy.fleet.chaos_clients import Customers, Workload

    customers = Customers(folder, profile, files, models, Workload(seed, open_runs, scoutless))
    customers.describe(replicas, all_faults_recorded=False, seats=seats, start_s={})
    with customers.at_work():
        say(f"Recording. Heal every fault within {seconds:g} s.", err=True)
        time.sleep(seconds)
    customers.writer.finish()
    say(f"Next: convoy fleet verify {folder}", err=True)


@app.command()
def watch(
    config: Annotated[Path, typer.Argument(help="A broker.toml or a host.toml.")],
    output: Annotated[Path, typer.Option("--output", "-o", help="Lines for a record are added to it.")],
) -> None:
    """Run a broker or a host, and note its exit and a host's sockets for `verify`."""
    from convoy.fleet import chaos_watch

    raise typer.Exit(chaos_watch.watch(config, output))


@app.command()
def inspect(
    models: Models,
    broker_data: Annotated[
        list[Path] | None, typer.Option(exists=True, help="A stopped broker's data.")
    ] = None,
    vault: Annotated[list[Path] | None, typer.Option(exists=True, help="A copy of a vault in use.")] = None,
    host_pid: Annotated[list[int] | None, typer.Option(help="A running host agent.")] = None,
    log: Annotated[list[Path] | None, typer.Option(exists=True, dir_okay=False, help="A node's log.")] = None,
) -> None:
    """Look at nodes on this machine, and print lines to add to a record. Each option is repeatable."""
    import psutil

    from convoy.checker import machines
    from convoy.fleet.chaos_watch import family

    secrets = machines.Secrets(models)
    for folder in vault or ():
        secrets.add_snapshots(folder)
    try:
        sockets = machines.listening(lambda: [member for pid in host_pid or () for member in family(pid)])
        looks = [
            secrets.search(broker_data or ()),
            secrets.snapshots(),
            sockets,
            machines.logged_bugs(log or ()),
        ]
    except (psutil.Error, OSError) as error:
        raise Refused(f"cannot inspect: {error}") from None
    for look in looks:
        typer.echo(msgspec.json.encode(look))
    if any(look.findings for look in looks):
        raise typer.Exit(1)


@app.command()
def verify(folder: Annotated[Path, typer.Argument(metavar="RECORD")], as_json: options.Json = False) -> None:
    """Check a record against the promises. The exit status is 1 if any is broken."""
    from convoy.checker.record import Record
    from convoy.checker.verdict import judge

    gc.disable()  # a record is millions of objects, none of them in a cycle
    try:
        verdict = judge(Record.read(folder))
    except (ValueError, OSError) as error:
        raise Refused(str(error)) from None
    if as_json:
        print_json(verdict)
    else:
        table(["seen", ">count"], verdict.seen.items())
        for rule, findings in verdict.broken.items():
            outcome = f"BROKEN ({len(findings)})" if findings else "kept"
            say(f"{outcome}: {rule}", colour="red" if findings else "green")
            for finding in findings[:_SHOWN_FINDINGS]:
                say(f"  {finding}")
        for rule in verdict.unchecked:
            say(f"not checked: {rule}", colour="yellow")
    if not verdict.passed:
        raise typer.Exit(1)
