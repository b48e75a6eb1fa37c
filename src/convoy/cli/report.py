"""`convoy report`."""

from pathlib import Path
from typing import Annotated

import typer

from convoy.cli import options
from convoy.cli.output import print_json, say, table
from convoy.client import report_columns
from convoy.client.api import Client
from convoy.client.report import Report
from convoy.client.report_files import writer_of
from convoy.client.verdict import headline, number

_SHOWN_PARAMETERS = 6


def report(
    target: options.Target = "last",
    outputs: Annotated[
        list[Path] | None,
        typer.Option(
            "--output",
            "-o",
            metavar="FILE",
            help="A .xml (JUnit), .html, .csv, .parquet or .json. Repeatable.",
        ),
    ] = None,
    checks: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="Judge by this file's checks and figures, not the submitted ones."),
    ] = None,
    as_json: options.Json = False,
    profile: options.Profile = None,
) -> None:
    """Give a row for each run, with its parameters, figures and verdict.

    The exit status is 1 unless every run finished and passed its checks.
    """
    for path in outputs or ():
        writer_of(path)
    with Client(profile) as client:
        plots = any(path.suffix.lower() == ".html" for path in outputs or ())
        found = client.report(target, checks=checks, plots=plots)
    for path in outputs or ():
        found.write(path)
    if as_json:
        print_json(found)
    else:
        (_show_run if len(found.runs) == 1 else _show_runs)(found)
        for path in outputs or ():
            say(f"Wrote {path}")
    if not found.passed:
        raise typer.Exit(1)


def _show_runs(found: Report) -> None:
    """Those that did not pass come last, where a terminal still shows them."""
    parameters = report_columns.parameters(found.runs)
    columns = [*parameters[:_SHOWN_PARAMETERS], *report_columns.figures(found.runs)]
    table(
        ["name", "verdict", *(f">{column.heading}" for column in columns), "reason"],
        [
            [
                run.name,
                run.verdict,
                *(number(column.values[index]) for column in columns),
                run.reason or run.stopped_by,
            ]
            for index, run in sorted(enumerate(found.runs), key=lambda pair: not pair[1].passed)
        ],
    )
    if len(parameters) > _SHOWN_PARAMETERS:
        say(f"The runs differ in {len(parameters):,} parameters; --json and the files have them all.")
    _show_headline(found)


def _show_run(found: Report) -> None:
    (run,) = found.runs
    words = {True: "passed", False: "broken", None: "open"}
    table(
        ["check", "result", "signal", ">min", ">max", ">worst", "unit", ">at step", ">outside from step"],
        [
            [
                *(c.name, words[c.passed], c.signal, number(c.min), number(c.max), number(c.worst)),
                *(c.unit, c.worst_step, c.first_step),
            ]
            for c in run.checks
        ],
    )
    table(["figure", ">value", "unit"], [[f.name, number(f.value) or "none", f.unit] for f in run.figures])
    for remark in filter(None, (run.stopped_by, run.reason)):
        say(f"{run.name}: {remark}")
    _show_headline(found)


def _show_headline(found: Report) -> None:
    note = ". There are no checks, so that only means finished." if found.is_unchecked else ""
    say(headline(found.runs) + note, colour="green" if found.passed else "red", bold=True)
