"""`convoy models`, `hosts` and `batches`: what there is."""

import statistics
import textwrap
from typing import Annotated

import typer

from convoy.cli.base import options
from convoy.cli.base.output import print_json, say, table
from convoy.client.api import Client
from convoy.client.base.wording import count, duration, moment
from convoy.errors import Refused
from convoy.scenario.model.interface import Interface, Variable
from convoy.text import quoted, suggestion
from convoy.wire.messages.requests import Act, Models
from convoy.wire.messages.status import HostStatus


def models(
    name: Annotated[str | None, typer.Argument(metavar="[SUPPLIER[/MODEL]]")] = None,
    as_json: options.Json = False,
    profile: options.Profile = None,
) -> None:
    """List the models that suppliers offer you, or describe one: its inputs, outputs and parameters."""
    with Client(profile) as client:
        offered = client.models()
    chosen = [model for model in offered.models if name in (None, model.model, model.supplier, model.name)]
    if name and not chosen:
        known = {each: 0 for model in offered.models for each in (model.model, model.supplier)}
        raise Refused(f"no model or supplier is called {quoted(name)}{suggestion(name, known)}")
    if as_json:
        names = {model.model for model in chosen}
        hosts = {model: number for model, number in offered.hosts.items() if model in names}
        print_json(
            {"models": chosen, "hosts": hosts, "older": [m for m in offered.older if m.model in names]}
        )
    elif not chosen:
        say("No supplier offers you a model yet.")
    elif len(chosen) == 1 and name not in (None, chosen[0].supplier):
        _describe(chosen[0], offered)
    else:
        table(
            [
                "model",
                "version",
                "FMI",
                ">in",
                ">out",
                ">hosts",
                ">a step",
                "scouts",
                "recovers by",
                "description",
            ],
            (_summary(model, offered) for model in chosen),
        )


def _summary(model: Interface, offered: Models) -> list[object]:
    cost_s = offered.step_costs_s.get(model.model)
    return [
        model.model,
        model.version or model.sha256[:12],
        model.fmi_version,
        len(model.inputs),
        len(model.outputs),
        offered.hosts.get(model.model, 0),
        duration(cost_s) if cost_s else None,
        "yes" if model.scouts else "impossible" if model.scouts_problem else "no",
        "snapshot" if model.exact_state else "replay",
        f"REFUSED: it {flaw}"
        if (flaw := _flaw(model))
        else textwrap.shorten(model.description, 60, placeholder=" …"),
    ]


def _flaw(model: Interface) -> str | None:
    if not model.loadable:
        return "cannot be loaded on this platform"
    return None if model.repeatable else "does not repeat itself"


def _describe(model: Interface, offered: Models) -> None:
    say(f"{model.model} {model.version}".strip(), bold=True)
    if model.description:
        say(f"  {model.description}")
    say(f"  FMI {model.fmi_version}, build {model.sha256[:12]}, platform {model.platform}")
    scouts = (
        f"impossible: {model.scouts_problem}" if model.scouts_problem else "on" if model.scouts else "off"
    )
    say(
        f"  on {count(offered.hosts.get(model.model, 0), 'host')}, scouts {scouts}, "
        f"recovers {'from snapshots' if model.exact_state else 'by replay from step 0'}"
    )
    if flaw := _flaw(model):
        say(f"  It {flaw}, so scenarios that use it are refused.", colour="red")
    if older := [f"{m.version} ({m.sha256[:12]})".strip() for m in offered.older if m.model == model.model]:
        say(f"  older builds that `version` can pin: {', '.join(older)}")
    for heading, variables in (
        ("input", model.inputs),
        ("output", model.outputs),
        ("local", model.locals),
        ("parameter", model.parameters),
    ):
        if variables:
            say()
            table(
                [heading, "type", "unit", "start", "range", "description"], map(_row, variables), indent="  "
            )


def _row(variable: Variable) -> list[object]:
    kind = variable.type + (str(list(variable.shape)) if variable.shape else "")
    kind += ", tunable" * variable.tunable
    bounds = ["" if bound is None else f"{bound:g}" for bound in (variable.minimum, variable.maximum)]
    allowed = ", ".join(name for name, _ in variable.items) or (any(bounds) and "..".join(bounds)) or None
    start = "private" if variable.private else None if variable.start is None else repr(variable.start)[:40]
    return [variable.name, kind, variable.unit, start, allowed, variable.description]


def hosts(
    supplier: Annotated[str | None, typer.Argument(help="List this supplier's hosts one by one.")] = None,
    as_json: options.Json = False,
    profile: options.Profile = None,
) -> None:
    """Show each supplier's hosts: how many are connected, how far away and how busy."""
    with Client(profile) as client:
        everyone = client.hosts()
    chosen = [host for host in everyone if supplier in (None, host.supplier)]
    if supplier and not chosen:
        known = sorted({host.supplier for host in everyone})
        raise Refused(f"no hosts of {quoted(supplier)} are known{suggestion(supplier, known)}")
    if as_json:
        print_json({"hosts": chosen})
        return
    if not chosen:
        say("No host has connected yet.")
    grouped: dict[str, list[HostStatus]] = {}
    for host in sorted(chosen, key=lambda host: (host.supplier, len(host.name), host.name)):
        grouped.setdefault(host.name if supplier else host.supplier, []).append(host)
    headings = [
        ">connected",
        ">draining",
        ">round trip",
        ">cores",
        ">busy",
        ">units",
        ">stepping",
        ">scouting",
        "version",
    ]
    table(["host" if supplier else "supplier", *headings], (_load(*item) for item in grouped.items()))


def _load(name: str, members: list[HostStatus]) -> list[object]:
    up = [host for host in members if host.connected]
    return [
        name,
        f"{len(up)} of {len(members)}",
        sum(host.draining for host in up) or None,
        duration(statistics.median(host.round_trip_s for host in up)) if up else None,
        f"{sum(host.cores for host in up):g}",
        f"{sum(host.busy_cores for host in up):.1f}",
        sum(host.units for host in up),
        duration(sum(host.step_cpu_s for host in members)),
        duration(sum(host.scout_cpu_s for host in members)),
        ", ".join(sorted({host.version for host in members} - {""})) or None,
    ]


def batches(
    deleted: Annotated[bool, typer.Option("--deleted", help="Also list deleted batches.")] = False,
    as_json: options.Json = False,
    profile: options.Profile = None,
) -> None:
    """List your company's batches, the newest last, with who submitted, cancelled and deleted them."""

    def act(done: Act | None) -> str | None:
        return f"{moment(done.at)} by {done.by}" if done else None

    with Client(profile) as client:
        found = client.batches(deleted=deleted)
    if as_json:
        print_json({"batches": found})
    elif not found:
        say("There are no batches. Start one with: convoy submit FILE...")
    else:
        rows = (
            [
                *(b.id, b.name, moment(b.submitted_at), b.submitted_by),
                *(b.runs, b.priority or None, b.customer),
                *(act(b.cancelled), act(b.deleted), act(b.kept)),
                ("yes" if b.has_rows else "figures only") if b.is_archived else None,
            ]
            for b in found
        )
        acts = ["cancelled", "deleted", "kept", "archived"]
        table(["batch", "name", "submitted", "by", ">runs", ">priority", "customer", *acts], rows)
