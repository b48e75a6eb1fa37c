# Runs at commit e58d9716, as src/convoy/cli/customer/tune.py.
"""`convoy tune`."""

import shlex
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from convoy.cli.base import options
from convoy.cli.base.output import print_json, say, table
from convoy.client.api import Client, load_scenarios
from convoy.client.api.submitting import files_of
from convoy.client.base.wording import count, duration
from convoy.client.tuning import files, scatter, search
from convoy.client.tuning.errors import FIGURE_SHARE, in_words, percent
from convoy.client.tuning.findings import Checked, Findings, Pace
from convoy.errors import Refused
from convoy.text import listed

_REFUSED, _SCATTER = "refused", "within-scatter"  # folders in DIR, which `convoy submit DIR` passes over
_SHOWN_ERRORS = 8


def tune(
    sources: options.Files,
    output: Annotated[Path, typer.Option("--output", "-o", metavar="DIR", help="For the tuned files.")],
    tolerance: Annotated[
        str, typer.Option(metavar="SHARE", help="Of each kept output's range, as RMS: 0.01 or 1%.")
    ] = "0.01",
    excepted: Annotated[
        list[str] | None,
        typer.Option(
            "--except",
            metavar="NAME",
            help="An output, a pattern, a figure or a check that may move further. Repeatable.",
        ),
    ] = None,
    minutes: Annotated[float, typer.Option(min=0.1, max=1440, help="The most that it takes.")] = 15,
    priority: options.Priority = 0,
    as_json: options.Json = False,
    profile: options.Profile = None,
) -> None:
    """Run pilots, and write the files again with declarations that make them faster within an error.

    The files are one family. It exits with 0 only if it has measured that error over whole runs.
    """
    try:
        share = float(tolerance.removesuffix("%")) / (100 if tolerance.endswith("%") else 1)
    except ValueError:
        raise Refused(f"--tolerance: must be a share, such as 0.01 or 1%, not {tolerance}") from None
    paths = list(dict.fromkeys(path for source in sources for path in files_of(source)))
    # A pilot differs from its parent from the start, and nothing starts from a pilot.
    scenarios = [replace(each, start_from=None, save_at=()) for each in load_scenarios(paths)]
    for folder in output, output / _REFUSED, output / _SCATTER:
        files.require_writable(paths, folder)
    texts = list(map(files.read, paths))
    with Client(profile) as client:
        found = search.tune(
            client,
            scenarios,
            tolerance=share,
            excepted=excepted or (),
            time_s=60 * minutes,
            priority=priority,
            say=lambda line: say(f"{time.strftime('%H:%M:%S')} {line}", err=True),
        )
    if found.problem:
        output /= _SCATTER if found.is_within_scatter else _REFUSED
    if found.tuning:
        ending = files.table(found.tuning, list(_comments(found, excepted or [])))
        tables = {name for each in scenarios for name in each.tables}
        found.files = [
            str(files.write(*pair, output, tables, ending)) for pair in zip(paths, texts, strict=True)
        ]
    if as_json:
        print_json(found)
    else:
        _show(found, output)
    if not found.is_confirmed:
        raise typer.Exit(1)


def _comments(found: Findings, excepted: list[str]) -> Iterator[str]:
    chosen = "".join(f" --except {shlex.quote(name)}" for name in excepted)
    yield f"By convoy tune --tolerance {found.tolerance:g}{chosen}. Tune again if models or wiring change."
    yield from _outcome(found)
    for run in found.runs:
        yield f"{run.name}, over {_stretch(run)}: at worst {_worst(run, 'output') or 'no output moved'}"
    for is_scatter, label in (False, "Too far"), (True, "Within scatter"):
        yield from (f"{label}: {each}" for each in scatter.each_once(found.excesses, is_scatter))


def _outcome(found: Findings) -> Iterator[str]:
    partial = [run for run in found.runs if not run.is_whole]
    if found.problem:
        yield f"{'ONLY WITHIN SCATTER' if found.is_within_scatter else 'REFUSED'}: {found.problem}."
    if found.is_confirmed:
        yield f"The tolerance held over the whole of {count(len(found.runs), 'run')}."
    elif partial:
        short = min(partial, key=lambda run: run.exact_s / run.stop_s)
        yield (
            f"NOT CONFIRMED: whole runs may exceed the tolerance. Only {short.exact_s:g} of "
            f"{short.stop_s:g} s of {short.name} were held against the untuned run."
        )
    if found.unchecked_runs:
        yield f"Nothing was measured of the family's {count(found.unchecked_runs, 'other run')}."


def _show(found: Findings, folder: Path) -> None:
    if found.problem and not found.is_within_scatter:
        say(f"Found no tuning: {found.problem}.", bold=True)
        if found.files:
            say(f"The files with that refused tuning are in {folder}.")
    else:
        keys = {
            key: sum(bool(getattr(e, key)) for e in found.tuning.values())
            for key in ("resolution", "period", "step")
        }
        declared = ", ".join(count(number, key) for key, number in keys.items())
        say(f"Wrote {count(len(found.files), 'file')} to {folder}, with {declared}.", bold=True)
        say(" ".join(_outcome(found)), bold=not found.is_confirmed)
    say()
    table(
        ["run", "compared over", "worst output", "worst figure", "verdicts"],
        (
            [run.name, _stretch(run), _worst(run, "output") or "0", _worst(run, "figure"), _verdicts(run)]
            for run in found.runs
        ),
    )
    say()
    table(
        ["run", ">whole run", ">tuned", ">steps a round trip", ">tuned", ">models' CPU", ">tuned"],
        (
            [
                run.name,
                *(cell for pair in zip(_cells(run.untuned), _cells(run.tuned), strict=True) for cell in pair),
            ]
            for run in found.runs
        ),
    )
    say()
    for line in (*_remarks(found), *_advice(found, folder)):
        say(line)


def _remarks(found: Findings) -> Iterator[str]:
    tolerance = found.tolerance
    yield f"An output may move {percent(tolerance)}, and a figure {percent(tolerance * FIGURE_SHARE)}."
    chosen = [f"{run.chosen_by_s:g} s of {run.name}" for run in found.runs if run.chosen_by_s]
    yield f"It chose by the first {listed(chosen) or '0 s'}. All other rows only checked it."
    if exact_s := [run.exact_s for run in found.runs if run.exact_s < run.compared_s]:
        yield f"Untuned runs reached {min(exact_s):g} s. From there, finely rounded ones stood in for them."
    if any(run.compared_s < run.stop_s * (1 - 1e-9) for run in found.runs):
        yield "Later rows were not compared, so growing errors are carried on."
    if not (found.problem or found.is_confirmed):
        yield "To confirm a tuning, give more --minutes, best after these runs have once finished untuned."
    if others := [run.excepted[0] for run in found.runs if run.excepted]:
        yield f"Of the excepted outputs, it moves {in_words(max(others, key=lambda each: each.share))}."
    if half := found.half_step:
        yield (
            f"In the first {half.compared_s:g} s of {half.name}, halving the step moves "
            + in_words(half.error)
            + (f", and the tuning {in_words(half.tuned_error)}." if half.tuned_error else ".")
        )
    else:
        yield "The error of the step itself is unknown, as the scenario did not run at half of it."
    yield f"{count(found.pilots, 'pilot')} took {duration(found.took_s)}. A run that is alone may be faster."


def _advice(found: Findings, folder: Path) -> Iterator[str]:
    if near := scatter.each_once(found.excesses, is_scatter=True):
        yield ""
        for kind in "output", "figure", "check":
            if own := [str(each) for each in near if each.error.kind == kind]:
                yield f"Within scatter, {count(len(own), kind)}: {listed(own, _SHOWN_ERRORS)}."
    if far := scatter.each_once(found.excesses, is_scatter=False):
        yield ""
        yield f"Too far: {listed(map(str, far), _SHOWN_ERRORS)}."
    if found.files and (far or found.is_within_scatter) and not any(run.failure for run in found.runs):
        yield "All else kept to the tolerance, as far as it was compared. Each file lists what did not."
        yield f"To accept that: convoy submit {shlex.quote(str(folder))}"


def _stretch(run: Checked) -> str:
    return f"{run.compared_s:g} of {run.stop_s:g} s"


def _worst(run: Checked, kind: str) -> str | None:
    return next((in_words(each) for each in run.errors if each.kind == kind and each.share), None)


def _verdicts(run: Checked) -> str | None:
    shares = [each.share for each in run.errors if each.kind == "verdict"]
    return ("changed" if any(shares) else "the same") if shares else None


def _cells(pace: Pace) -> list[str | None]:
    trip = pace.steps_per_round_trip
    return [
        duration(pace.run_s) if pace.run_s else None,
        f"{trip:,.1f}" if trip else None,
        duration(pace.cpu_s) if pace.cpu_s else None,
    ]
