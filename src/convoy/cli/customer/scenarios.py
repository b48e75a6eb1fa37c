"""`convoy check` and `convoy import`: getting a scenario right before it runs."""

from pathlib import Path
from typing import Annotated

import typer

from convoy.cli.base import options
from convoy.cli.base.output import print_json, say, show_notes
from convoy.client.api import Client, load_scenarios
from convoy.client.base.files import atomic
from convoy.client.base.wording import count, size
from convoy.errors import Refused
from convoy.scenario.resolve.loop_lags import loop_lags
from convoy.scenario.resolve.resolver import unconnected_inputs
from convoy.text import listed, quoted

_SHOWN_LOOPS = 10
_SHOWN_INPUTS = 30


def check(
    files: options.Files,
    overlays: options.Overlays = None,
    no_scouts: options.NoScouts = False,
    as_json: options.Json = False,
    profile: options.Profile = None,
) -> None:
    """Check all that submit would, against the models on offer. Nothing is stored or run."""
    with Client(profile) as client:
        checked = client.check(load_scenarios(files, set=overlays or ()), scouts=not no_scouts)
        plans = [job.plan for job in checked.jobs]
        loose = unconnected_inputs(plans, client.models().models)
    lags = loop_lags(plans)
    if as_json:
        runs = [
            {"name": p.name, "steps": p.steps, "units": len(p.units), "signals": len(p.columns)}
            for p in plans
        ]
        print_json(
            {
                "runs": runs,
                "result_bytes": checked.result_bytes,
                "unconnected_inputs": loose,
                "loops": [lag._asdict() for lag in lags],
                "notes": checked.notes,
            }
        )
        return
    units = sum(len(plan.units) for plan in plans)
    suppliers = {group.supplier for plan in plans for group in plan.groups}
    say(
        f"OK: {count(len(plans), 'scenario')} with {count(units, 'unit')} from "
        f"{count(len(suppliers), 'supplier')}, and {size(checked.result_bytes)} of results."
    )
    if loose:
        say(f"Not connected, so held at their start values: {listed(loose, _SHOWN_INPUTS)}.")
    if lags:
        say("Lags around the loops. A lag can make a stable loop diverge, and delay_steps = 0 shortens it:")
    for lag in lags[:_SHOWN_LOOPS]:
        say(f"  {lag.lag_s:g} s: {' → '.join((*lag.units, lag.units[0]))}")
    if len(lags) > _SHOWN_LOOPS:
        say(f"  and {len(lags) - _SHOWN_LOOPS:,} more, which --json lists")
    show_notes(checked.notes)


def import_(
    file: Annotated[Path, typer.Argument(help="An .ssp package or an .ssd file.")],
    output: Annotated[Path, typer.Option("--output", "-o", help="The scenario file to write.")],
    maps: Annotated[
        list[str] | None,
        typer.Option(
            "--map", metavar="NAME=SUPPLIER/MODEL", help="The model of a component or FMU. Repeatable."
        ),
    ] = None,
    supplier: Annotated[str | None, typer.Option(help="Look for the other models only here.")] = None,
    step_s: Annotated[float | None, typer.Option("--step", metavar="SECONDS", help="The step size.")] = None,
    stop_s: Annotated[float | None, typer.Option("--stop", metavar="SECONDS", help="The stop time.")] = None,
    parameters: Annotated[list[Path] | None, typer.Option(help="An .ssv file to apply. Repeatable.")] = None,
    variant: Annotated[str, typer.Option(help="Another .ssd in the package.", show_default=False)] = "",
    first_index: Annotated[
        int | None,
        typer.Option(
            min=0, max=1, help="That of an array's first element, if the connections do not show it."
        ),
    ] = None,
    offline: Annotated[bool, typer.Option("--offline", help="Do not ask what is on offer.")] = False,
    force: Annotated[bool, typer.Option("--force", help="Replace the scenario file if it exists.")] = False,
    as_json: options.Json = False,
    profile: options.Profile = None,
) -> None:
    """Make a scenario from an SSP system, with suppliers' models for its components. No FMU is uploaded."""
    from convoy.scenario.ssp.importer import import_ssp

    if output.exists() and not force:
        raise Refused(f"{output}: exists; choose another name, or pass --force to replace it")
    mapping = {}
    for entry in maps or ():
        name, _, model = entry.rpartition("=")
        if not name or "/" not in model:
            raise Refused(f"--map {quoted(entry)}: must look like NAME=SUPPLIER/MODEL")
        mapping[name] = model
    models = []
    if not offline:
        with Client(profile) as client:
            models = client.models().models
    imported = import_ssp(
        file,
        models,
        mapping=mapping,
        supplier=supplier,
        step_s=step_s,
        stop_s=stop_s,
        parameter_files=parameters or (),
        variant=variant,
        first_index=first_index,
    )
    with atomic(output) as scratch:
        scratch.write_text(imported.toml, encoding="utf-8")
    if as_json:
        print_json({"file": str(output), "notes": imported.notes})
    else:
        say(f"Wrote {output}.")
        show_notes(imported.notes)
