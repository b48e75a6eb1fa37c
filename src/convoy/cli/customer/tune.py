"""`convoy tune`."""

import time
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import typer

from convoy.cli.base import options
from convoy.cli.base.output import print_json, say, table
from convoy.client.api import Client, load_scenarios
from convoy.client.api.submitting import files_of
from convoy.client.base.wording import count, duration
from convoy.client.tuning import files, search
from convoy.client.tuning.errors import FIGURE_SHARE, in_words, percent
from convoy.client.tuning.findings import (
    SHOWN_ERRORS,
    Checked,
    Findings,
    Pace,
    about_noise,
    except_options,
    too_far,
)
from convoy.errors import Refused
from convoy.text import listed

_REFUSED = "refused"  # a folder in DIR, which `convoy submit DIR` passes over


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
            help="An output, a pattern or a figure that may move further. Repeatable.",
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
    scenarios = load_scenarios(paths)
    for folder in output, output / _REFUSED:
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
    output = output / _REFUSED if found.problem else output
    if found.tuning:
        ending = files.table(found.tuning, list(_comments(found, excepted or [])))
        tables = {name for each in scenarios for name in each.tables}
        found.files = [
            str(files.write(*pair, output, tables, ending)) for pair in zip(paths, texts, strict=True)
        ]
    if as_json:
        print_json(found)
    else:
        _show(found, output, excepted or [])
    if not found.is_confirmed:
        raise typer.Exit(1)


def _comments(found: Findings, excepted: list[str]) -> Iterator[str]:
    chosen = f" {except_options(excepted)}".rstrip()
    yield f"By convoy tune --tolerance {found.tolerance:g}{chosen}. Tune again if models or wiring change."
    yield from _outcome(found)
    for run in found.runs:
        yield f"{run.name}, over {_stretch(run)}: at worst {_worst(run, 'output') or 'no output moved'}"


def _outcome(found: Findings) -> Iterator[str]:
    if found.problem:
        yield f"REFUSED: {found.problem}."
    elif found.is_confirmed:
        yield f"The tolerance held over the whole of {count(len(found.runs), 'run')}."
    else:
        short = min((run for run in found.runs if not run.is_whole), key=lambda run: run.exact_s / run.stop_s)
        yield (
            f"NOT CONFIRMED: whole runs may exceed the tolerance. Only {short.exact_s:g} of "
            f"{short.stop_s:g} s of {short.name} were held against the untuned run."
        )
    if found.unchecked_runs:
        yield f"Nothing was measured of the family's {count(found.unchecked_runs, 'other run')}."


def _show(found: Findings, folder: Path, excepted: list[str]) -> None:
    if found.problem:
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
    for line in (*_remarks(found), *_advice(found, excepted)):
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


def _advice(found: Findings, excepted: list[str]) -> Iterator[str]:
    noise = [each for run in found.runs for each in run.noise]
    if unkeepable := too_far(noise, found.tolerance):
        yield ""
        yield f"With no tuning, {about_noise(unkeepable, excepted)}"
    outside = too_far((each for run in found.runs for each in run.errors), found.tolerance)
    if others := [each for each in outside if each.name not in {own.name for own in unkeepable}]:
        options = except_options(excepted, [*unkeepable, *others])
        yield ""
        yield f"Too far with this tuning: {listed(map(in_words, others), SHOWN_ERRORS)}."
        names = {each.name for each in others}
        if shaky := too_far((each for each in noise if each.name in names), found.tolerance / 10):
            yield f"Of those, last bits alone move {listed(map(in_words, shaky), SHOWN_ERRORS)}."
        yield "To allow that, give a larger --tolerance" + f", or {options}" * bool(options)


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
