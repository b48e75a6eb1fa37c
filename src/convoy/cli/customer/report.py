"""`convoy report`."""

from pathlib import Path
from typing import Annotated

import typer

from convoy.cli.base import options
from convoy.cli.base.output import print_json, say, table
from convoy.client.api import Client
from convoy.client.reports import report_columns
from convoy.client.reports.report import Report
from convoy.client.reports.report_files import writer_of
from convoy.client.reports.verdict import as_written, headline, number, subject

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
                run.label,
                *(number(column.values[index]) for column in columns),
                "; ".join(run.remarks),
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
                *(c.name, words[c.passed], subject(c), number(c.min), number(c.max), number(c.worst)),
                *(c.unit, c.worst_step, c.first_step),
            ]
            for c in map(as_written, run.checks)
        ],
    )
    table(["figure", ">value", "unit"], [[f.name, number(f.value) or "none", f.unit] for f in run.figures])
    for remark in run.remarks:
        say(f"{run.name}: {remark}")
    _show_headline(found)


def _show_headline(found: Report) -> None:
    is_sure = not any(run.is_unchecked or run.warnings for run in found.runs)
    say(
        headline(found.runs),
        colour="red" if not found.passed else "green" if is_sure else "yellow",
        bold=True,
    )
