"""`convoy results`."""

from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import typer

from convoy.cli.base import options
from convoy.cli.base.output import complain, print_json, say
from convoy.client.api import Client
from convoy.client.base.files import Written
from convoy.client.base.wording import count, unfinished, warned


def results(
    target: options.Target,
    output: options.Output,
    partial: Annotated[
        bool, typer.Option("--partial", help="Write the saved rows of unfinished runs.")
    ] = False,
    units: Annotated[
        bool, typer.Option("--units", help="End a CSV file's headings in their units: pack.voltage [V].")
    ] = False,
    inputs: options.Inputs = False,
    signals: options.Signals = None,
    start_s: options.Start = None,
    stop_s: options.Stop = None,
    every: options.Every = 1,
    format: options.FolderFormat = None,
    as_json: options.Json = False,
    profile: options.Profile = None,
) -> None:
    """Write a run's result to a file, or a batch's into a folder, or into one .parquet or .csv table.

    Of a batch, every result that can be had is written, and the exit status is 1 if any is missing.
    """
    with Client(profile) as client:
        written = client.export(
            target,
            output,
            format=format,
            signals=signals or (),
            start_s=start_s,
            stop_s=stop_s,
            every=every,
            partial=partial,
            inputs=inputs,
            units=units,
        )
    report_written(written, output, as_json)


def report_written(written: Sequence[Written], output: Path, as_json: bool) -> None:
    done = [each for each in written if each.error is None]
    if as_json:
        print_json({"results": written})
    elif len(written) == 1 and done:
        say(f"Wrote {done[0].file}: {count(done[0].rows, 'row')}, {done[0].digest}")
    elif done:
        say(f"Wrote {count(len(done), 'result')} to {output}: {sum(each.rows for each in done):,} rows.")
    for each in written:
        if each.error is not None:
            complain(each.error)
        elif each.partial and each.state:
            caveat = f"{each.name} ({each.run}) {unfinished(each.state)}, so its result is partial."
            say(caveat, err=True, colour="yellow")
    if warning := [each for each in done if each.warnings]:
        more = f" Units warned in {count(len(warning) - 1, 'other run')} too." if warning[1:] else ""
        say(f"{warning[0].name}: {warned(warning[0].warnings)}.{more}", err=True, colour="yellow")
    if len(done) < len(written):
        raise typer.Exit(1)
