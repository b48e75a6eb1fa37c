"""`convoy broker recover`: found a new cluster from what is left of an old one."""

import shlex
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from convoy.cli.base.options import Json
from convoy.cli.base.output import print_json, say
from convoy.client.base.wording import count
from convoy.text import listed

if TYPE_CHECKING:
    from convoy.broker.recover.recovery import Report


def recover(
    description: Annotated[Path, typer.Argument(metavar="SITES.toml", help="Describes the new cluster.")],
    out: Annotated[Path, typer.Option("--output", "-o", help="A new folder, as for `convoy deploy`.")],
    stores: Annotated[
        list[Path] | None,
        typer.Argument(
            metavar="[SOURCE]...", help="Brokers' data folders and backups, or folders above them."
        ),
    ] = None,
    archives: Annotated[
        list[str] | None,
        typer.Option(
            "--archive", help="An old archive: a folder, s3://BUCKET, or a broker.toml that names it."
        ),
    ] = None,
    clusters: Annotated[
        list[str] | None,
        typer.Option(
            "--cluster", metavar="ID", help="Whose folder to read there [default: the stores' cluster]."
        ),
    ] = None,
    mix: Annotated[
        bool, typer.Option("--mix", help="Take sources that nothing shows to be related.")
    ] = False,
    is_fleet: Annotated[bool, typer.Option("--fleet", help="The description is a fleet's.")] = False,
    as_json: Json = False,
) -> None:
    """Found a new cluster from an old one's stores, backups and archives. It changes none of them.

    It exits with 1 if something was not recovered. The new cluster can be used all the same.
    """
    from convoy.fleet import recovering

    def show_progress(done: int, batches: int) -> None:
        if sys.stderr.isatty():
            print(f"batch {done + 1:,} of {batches:,}", end="\r", file=sys.stderr)

    order = recovering.Order(description, out, is_fleet, stores or [], archives or [], clusters or [], mix)
    report = recovering.recover(order, show_progress)
    if as_json:
        print_json(report)
    else:
        _show(report)
        if is_fleet:
            say(f"Start it: convoy fleet up {shlex.join([str(description), '--dir', str(out)])}")
        else:
            _show_next_steps(report, out, out / recovering.STORES_FOLDER)
    if report.lost:
        raise typer.Exit(1)


def _show(report: "Report") -> None:
    for note in report.notes:
        say(note)
    states = ", ".join(f"{number:,} {state}" for state, number in sorted(report.runs.items()))
    say(f"Batches recovered: {report.batches:,}. Their runs: {states or 'none'}.", bold=True)
    if report.deleted_batches or report.deleted_runs:
        runs = count(report.deleted_runs, "run")
        say(f"Left out as deleted: {report.deleted_batches:,} of the batches, and {runs} of the others.")
    if report.cut_short:
        say(f"Damage has cost these runs some rows, which they compute again: {listed(report.cut_short)}")
    for reason, names in report.lost.items():
        say(f"NOT recovered ({reason}): {listed(names)}", colour="red")
    if report.lost:
        say("--json lists them all. With more sources, recover into another folder before anybody moves.")
    say("Whatever is newer than every source is missing too, and cannot be listed. The retention is off.")


def _show_next_steps(report: "Report", out: Path, stores: Path) -> None:
    say(f"Install {out / 'machines'} as for a new deployment, in empty folders.")
    say(f"Before a broker starts, copy {stores / 'NAME'} to its empty `data`. Then invite everybody again:")
    say(f"  export CONVOY_PROFILE={shlex.quote(str((out / 'operator.toml').absolute()))}")
    for customer in report.customers:
        say(f"  convoy invite customer {customer}    # for `convoy join --move TEXT`; it gets these results")
        if (profile := out / "customers" / f"{customer}.toml").exists():
            say(f"  # but whoever has the profile that `convoy deploy` wrote takes {profile} in its place")
    for supplier in report.suppliers:
        say(
            f"  convoy invite host {supplier} --uses HOSTS    # for `convoy host move TEXT`; runs wait for it"
        )
