"""`convoy reference`."""

import os
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec.structs import replace

from convoy.cli.base import model_access, options
from convoy.errors import ConvoyError, Refused
from convoy.reference.process import HANG_TIMEOUT_S
from convoy.scenario.model import own_models

if TYPE_CHECKING:
    from convoy.client.base.files import Written
    from convoy.client.results.result import Result


def reference(
    files: options.Files,
    output: options.Output,
    models: Annotated[
        Path | None,
        typer.Option(metavar="DIR", help="Holds SUPPLIER/MODEL.fmu [default: models, beside or above FILE]."),
    ] = None,
    overlays: options.Overlays = None,
    inputs: options.Inputs = False,
    signals: options.Signals = None,
    start_s: options.Start = None,
    stop_s: options.Stop = None,
    every: options.Every = 1,
    format: options.FolderFormat = None,
    jobs: Annotated[int | None, typer.Option(min=1, help="Scenarios at once [default: one a core].")] = None,
    hang_timeout_s: Annotated[
        float,
        typer.Option(
            "--hang-timeout", min=0.1, metavar="SECONDS", help="The longest that one step may take."
        ),
    ] = HANG_TIMEOUT_S,
    once: Annotated[bool, typer.Option("--once", help="Do not check that models repeat themselves.")] = False,
    date: Annotated[
        datetime | None,
        typer.Option(
            "--date",
            formats=["%Y-%m-%d", "%Y-%m-%dT%H:%M:%S", "%Y-%m-%dT%H:%M:%S%z"],
            metavar="DATE",
            help="What models' clocks show at the start, as a result's manifest has it [default: now].",
        ),
    ] = None,
    shared: model_access.SharedPaths = None,
    forward: model_access.Forward = None,
    absent: model_access.Absent = None,
    network: model_access.WhoseNetwork = None,
    as_json: options.Json = False,
) -> None:
    """Run scenarios in a plain loop on this machine, with no cluster. It needs all their FMUs.

    On the same platform, a cluster's result has the same bits and the same digest.
    """
    from convoy.cli.base.output import show_notes
    from convoy.cli.base.progress import RowCounter
    from convoy.cli.customer.results import report_written
    from convoy.client.api import load_scenarios
    from convoy.client.base.files import Written, is_one_table
    from convoy.client.base.parallel import in_parallel
    from convoy.client.batches.folder import Owner, destinations, set_aside
    from convoy.client.results.selection import Selection
    from convoy.reference.results import reference_results

    selection = Selection(tuple(signals or ()), start_s, stop_s, every, inputs)
    scenarios = load_scenarios(files, set=overlays or ())
    has_suppliers = any(not own_models.is_path(u.model) for each in scenarios for u in each.units.values())
    one_table = is_one_table(output, len(scenarios), format)
    paths = [] if one_table else destinations(output, [Owner(each.name) for each in scenarios], format)

    def write(result: "Result", path: Path) -> Written:
        try:
            return result.write(path)
        except Refused:
            raise
        except ConvoyError as error:
            failure = Written(result.plan.name, None, error=str(error))
            if path != output:
                set_aside(path, [], failure)
            return failure

    with (
        RowCounter(sum(round(each.stop_s / each.step_s) + 1 for each in scenarios)) as counter,
        reference_results(
            scenarios,
            models or (_models_near(files[0]) if has_suppliers else Path()),
            selection,
            hang_timeout_s,
            jobs,
            replace(model_access.from_options(shared, forward, absent, network), images=not once),
            _seconds(date) if date else None,
            counter.add,
        ) as results,
    ):
        show_notes([*dict.fromkeys(said for result in results for said in result.plan.stated.remarks)])
        show_notes([*dict.fromkeys(r.plan.coupled.within.label for r in results if r.plan.coupled)])
        at_once = jobs or len(os.sched_getaffinity(0))
        if one_table:
            written = _write_table(results, output, at_once)
            if all(each.error for each in written):
                set_aside(output, [], written[-1])
        else:
            written = in_parallel(write, results, paths, at_once=at_once)
    report_written(written, output, as_json)


def _seconds(date: datetime) -> int:
    """Since 1970. A date that names no zone is in UTC."""
    if (seconds := int(date.replace(tzinfo=date.tzinfo or UTC).timestamp())) <= 0 or date.year > 9000:
        raise Refused(f"--date: {date:%Y-%m-%d} is out of range; give a date between 1970-01-02 and 9000")
    return seconds


def _write_table(results: list["Result"], output: Path, at_once: int) -> list["Written"]:
    """Of the runs that finish. A failure shows only as rows are computed, and the table starts over."""
    from convoy.client.base.files import Written
    from convoy.client.base.parallel import in_parallel
    from convoy.client.batches.batch_table import BatchTable

    def failure(result: "Result") -> Written | None:
        try:
            for _ in result.batches():
                pass
        except ConvoyError as error:
            return Written(result.plan.name, None, error=str(error))
        return None

    try:
        return BatchTable(results).write(output)
    except Refused:
        raise
    except ConvoyError:
        failures = in_parallel(failure, results, at_once=at_once)
    sound = [result for result, failed in zip(results, failures, strict=True) if not failed]
    done = iter(BatchTable(sound).write(output) if sound else ())
    return [failed or next(done) for failed in failures]


def _models_near(path: Path) -> Path:
    folder = path.resolve() if path.is_dir() else path.resolve().parent
    for place in (folder, folder.parent):
        if (place / "models").is_dir():
            return place / "models"
    raise Refused(f"{path}: no folder called models lies beside or above it; name one with --models")
