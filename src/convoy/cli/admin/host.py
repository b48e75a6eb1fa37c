"""`convoy host` and `convoy qualify`: what a supplier types."""

import asyncio
import logging
import os
import shlex
import sys
import time
from collections import deque
from pathlib import Path
from typing import Annotated, Literal

import typer

from convoy.cli.base import model_access
from convoy.cli.base.logs import start_logging
from convoy.cli.base.output import print_json, say, table
from convoy.client.base.wording import size
from convoy.errors import ConvoyError, Refused, Unavailable
from convoy.host.owner import access_log, config, cpu_mask, status_file
from convoy.text import listed

app = typer.Typer(rich_markup_mode=None)

_POLL_S = 0.25

ConfigFile = Annotated[
    Path | None,
    typer.Option("--config", envvar="CONVOY_HOST_CONFIG", help="The host's file [default: host.toml]."),
]
Json = Annotated[bool, typer.Option("--json")]  # cli.options would load the client into every agent


def _load(context: typer.Context, path: Path | None) -> config.HostConfig:
    """--config may come before the subcommand or after it."""
    return config.load(path or context.obj)


@app.callback(invoke_without_command=True)
def host(
    context: typer.Context,
    path: ConfigFile = None,
    invitation: Annotated[
        str | None,
        typer.Option(envvar="CONVOY_INVITATION", help="Join with this, and write the host's file."),
    ] = None,
    models: Annotated[Path | None, typer.Option(help="When joining: the folder of FMUs.")] = None,
    customers: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME,NAME", help="When joining: the companies that may see and run them."),
    ] = None,
    scouts: Annotated[
        bool | None,
        typer.Option("--scouts/--no-scouts", help="When joining: faster feedback loops, for more CPU."),
    ] = None,
    name: Annotated[str | None, typer.Option(help="When joining [default: SUPPLIER-HOSTNAME].")] = None,
    vault: Annotated[str | None, typer.Option(help="When joining: a shared folder, or s3://BUCKET.")] = None,
    secret: Annotated[
        str | None,
        typer.Option(
            "--vault-secret", envvar="CONVOY_VAULT_SECRET", help="When joining: the same on all hosts."
        ),
    ] = None,
    proxy: Annotated[str | None, typer.Option(help="When joining [default: $HTTPS_PROXY].")] = None,
    ca_file: Annotated[Path | None, typer.Option(help="When joining: a TLS-inspecting proxy's CA.")] = None,
    networks: Annotated[
        list[str] | None,
        typer.Option(
            "--broker-network", help="When joining: a private network or address that brokers are in."
        ),
    ] = None,
) -> None:
    """Run a supplier's host agent, or with a command, look after it."""
    os.environ.pop("CONVOY_VAULT_SECRET", None)  # so that it reaches no model
    path = context.obj = path or Path("host.toml")
    if context.invoked_subcommand:
        return
    flush_log = start_logging(plain=sys.stderr.isatty())
    if invitation is not None:
        from convoy.fleet import systemd
        from convoy.host.commands import joining

        if models and not path.exists() and sys.stdin.isatty():
            if customers is None:
                customers = [typer.prompt(f"{joining.CUSTOMERS_COST}\nWhich companies are your customers")]
            if scouts is None:
                scouts = typer.confirm(f"{joining.SCOUTS_COST}\nAllow scouts", default=None)
        answers = joining.Answers(models, name, vault, proxy, ca_file, customers, scouts, networks, secret)
        asyncio.run(joining.join(invitation, answers, path))
        if unit := systemd.write_for_invited_host(config.load(path), path.absolute()):
            advice = "to run it as a service, stop it, and as root: systemctl enable --now %s"
            logging.getLogger(__name__).info(advice, shlex.quote(str(unit)))
        # Others may still join with it, so the invitation must leave the process list, and reach no model.
        os.environ.pop("CONVOY_INVITATION", None)
        flush_log()
        os.execv(sys.executable, [sys.executable, "-m", "convoy", "host", "--config", str(path)])
    elif any(
        answer is not None for answer in (models, customers, scouts, name, vault, proxy, ca_file, networks)
    ):
        raise Refused(f"these options go with --invitation; a host that has joined is changed in {path}")
    elif not path.exists():
        raise Refused(f"{path}: not found; give --config, or join with --invitation TEXT --models FOLDER")
    settings = config.load(path)
    cpu_mask.restart_masked(settings.mask_cpu_features)
    settings.load_credentials()
    if settings.lacks_vault_secret:
        logging.getLogger(__name__).warning(config.NO_VAULT_SECRET)
    from convoy.host.main import serve

    serve(settings, path.absolute())


@app.command()
def check(context: typer.Context, path: ConfigFile = None, as_json: Json = False) -> None:
    """Say what is wrong with the network, the vault, the audit log, a model or the policy."""
    from convoy.host.commands.check import Finding, findings

    settings = _load(context, path)
    cpu_mask.restart_masked(settings.mask_cpu_features)
    logging.disable()  # whatever would be logged is a finding
    context.call_on_close(lambda: logging.disable(logging.NOTSET))
    found: list[Finding] = []

    async def examine() -> None:
        async for finding in findings(settings):
            found.append(finding)
            if not as_json:
                say(f"{finding.verdict:8}{finding.subject}: {finding.text}")

    asyncio.run(examine())
    if as_json:
        print_json({"findings": [finding._asdict() for finding in found]})
    if any(finding.verdict == "problem" for finding in found):
        raise typer.Exit(1)


@app.command()
def status(context: typer.Context, path: ConfigFile = None, as_json: Json = False) -> None:
    """Show what the agent is doing, and the CPU that steps and scouts have used."""
    settings = _load(context, path)
    now = status_file.read(settings)
    if as_json:
        print_json(now)
        return
    lines = [
        f"{settings.name}: {'draining' if now.draining else 'serving'}, {now.units} units, "
        f"{now.busy_cores:.1f} of {settings.cores:g} cores busy",
        f"CPU since it started: {now.step_cpu_s:,.1f} s in steps, {now.scout_cpu_s:,.1f} s in scouts",
        *filter(None, [now.audit_problem, now.file_problem]),
        f"models: {listed(now.models) or 'none'}",
        *(f"not on offer: {name}: {problem}" for name, problem in now.problems.items()),
        *(f"closed: {name}: {text}" for name, texts in now.closed.items() for text in texts),
        *(f"{name}: {problem or 'connected'}" for name, problem in now.brokers.items()),
    ]
    for line in lines:
        say(line)


@app.command()
def drain(
    context: typer.Context,
    path: ConfigFile = None,
    timeout_s: Annotated[
        float | None, typer.Option("--timeout", min=0, help="Seconds to wait at most.")
    ] = None,
) -> None:
    """Take no new units, move the others away, and wait until none is left."""
    settings = _load(context, path)
    status_file.set_draining(settings, True)
    say(f"{settings.name} takes no new runs until `convoy host undrain`, even after a restart")
    started_s = time.monotonic()
    shown = None
    while not ((now := status_file.read(settings)).draining and now.units <= now.spare_units):
        left = now.units - now.spare_units
        if left and left != shown:
            shown = left
            say(f"{left} units left")
        if timeout_s is not None and time.monotonic() - started_s > timeout_s:
            raise Unavailable(f"{left} units are still here; they move once another host has room")
        time.sleep(_POLL_S)
    state = "only checks another host's rows" if now.units else "is empty"
    say(f"{settings.name} {state}, and can be stopped")


@app.command()
def undrain(context: typer.Context, path: ConfigFile = None) -> None:
    """Take new units again."""
    settings = _load(context, path)
    status_file.set_draining(settings, False)
    say(f"{settings.name} takes new units again")


@app.command()
def move(
    context: typer.Context,
    invitation: Annotated[str, typer.Argument(envvar="CONVOY_INVITATION", help="From the new cluster.")],
    path: ConfigFile = None,
) -> None:
    """Work for another cluster from now on, with the same name, models and policy. Stop the agent first."""
    from convoy.host.commands import moving

    brokers = asyncio.run(moving.move(invitation, path or context.obj))
    say(f"This host now works for the brokers at {listed(brokers.values())}. Start its agent again")


@app.command()
def leave(context: typer.Context, path: ConfigFile = None) -> None:
    """Have the brokers forget this host for good, and delete its key. Drain and stop its agent first."""
    from convoy.host.commands import leaving

    settings = _load(context, path)
    closed = asyncio.run(leaving.leave(settings))
    say(f"{settings.name} has left. Only an invitation lets it join again")
    if closed:
        say(f"Its policy still holds for {listed(closed)}. `convoy host reopen` on another host lifts it")


@app.command()
def reopen(
    context: typer.Context,
    models: Annotated[list[str] | None, typer.Argument(metavar="[MODEL]...")] = None,
    everything: Annotated[bool, typer.Option("--all", help="All models in the folder.")] = False,
    path: ConfigFile = None,
) -> None:
    """Lift what any host has closed, so that this host's policy holds for the builds in its folder."""
    from convoy.host.commands import reopening

    if everything == bool(models):
        raise Refused("name the models to reopen, or give --all")
    settings = _load(context, path)
    order = reopening.reopen(settings, models)
    builds = dict(label.split("/") for label in order.builds)
    report = status_file.read(settings)
    closed = report.closed
    for model, sha256 in builds.items():
        if model not in closed:
            customers = listed(settings.terms_of(model).customers) or "nobody"
            say(f"{model}: build {sha256[:12]} is open to {customers}")
    if again := sorted(builds.keys() & closed.keys()):
        raise ConvoyError(f"{again[0]} has been closed meanwhile: {closed[again[0]][0]}")


@app.command("audit")
def show_audit(
    context: typer.Context,
    wanted: Annotated[
        str | None,
        typer.Argument(metavar="[TEXT]", help="An error's reference, a run, a customer or a model."),
    ] = None,
    path: ConfigFile = None,
    last: Annotated[int, typer.Option(min=1, help="Show at most this many, the newest.")] = 100,
    as_json: Json = False,
) -> None:
    """Show who ran what, or look up the reference in a customer's error."""
    settings = _load(context, path)
    found = deque(
        (entry for entry in access_log.entries(settings) if access_log.concerns(entry, wanted)), maxlen=last
    )
    if wanted and not found:
        raise ConvoyError(
            f"nothing here concerns {wanted}; a reference starts with the name of the host to ask"
        )
    if as_json:
        print_json({"entries": list(found)})
        return
    for entry in found:
        texts = {key: entry.pop(key) for key, value in list(entry.items()) if "\n" in str(value)}
        heading = [str(entry.pop(key, "")) for key in ("time", "event", "reference")]
        say("  ".join([*heading, *(f"{key}={value}" for key, value in entry.items())]))
        for key, text in texts.items():
            say(f"  {key}:")
            for line in str(text).splitlines():
                say(f"    {line}")


@app.command()
def usage(context: typer.Context, path: ConfigFile = None, as_json: Json = False) -> None:
    """Add up the audit log's instances and CPU time, by month, customer and model, and the kept states."""
    from convoy.host.commands.usage import add_up, kept_states

    settings = _load(context, path)
    sums, kept = add_up(access_log.entries(settings)), kept_states(settings)
    if as_json:
        print_json({"usage": sums, "kept": kept})
        return
    rows = (
        [u.month, u.customer, u.model, u.instances, f"{u.cpu_s:,.1f}", f"{u.scout_cpu_s:,.1f}"] for u in sums
    )
    table(["month", "customer", "model", ">instances", ">CPU s", ">of it, scouts"], rows)
    if kept is None:
        say("The vault cannot be read, so its kept states are not listed.")
    elif kept:
        say(f"States are kept for {settings.kept_days:g} days, up to {size(settings.kept_bytes)} a customer:")
        table(["customer", ">states", ">size"], ([k.customer, k.states, size(k.size_bytes)] for k in kept))


@app.command()
def replay(
    context: typer.Context,
    reference: Annotated[str, typer.Argument(metavar="REFERENCE", help="From an error, or the audit log.")],
    path: ConfigFile = None,
    csv_folder: Annotated[
        Path | None,
        typer.Option(
            "--csv", metavar="DIR", file_okay=False, help="Write each unit's inputs there, for FMPy."
        ),
    ] = None,
) -> None:
    """Run a group of units again on the inputs that its run saved, with the models' logging on.

    Exit status: 0 if it gives the saved rows and no model fails; 1 if not; 2 refused input.
    """
    from convoy.host.commands import replaying

    settings = _load(context, path)
    cpu_mask.restart_masked(settings.mask_cpu_features)
    if not replaying.replay(settings, reference, csv_folder):
        raise typer.Exit(1)


def qualify(
    fmu: Annotated[Path, typer.Argument(metavar="FMU", help="The model's file.")],
    steps: Annotated[int, typer.Option(min=100, max=10**8, help="How many steps to compare.")] = 5000,
    step_s: Annotated[float | None, typer.Option("--step", help="Seconds [default: the model's].")] = None,
    budget_s: Annotated[
        float, typer.Option("--budget", min=0.1, max=1e6, help="Use fewer steps if they take more seconds.")
    ] = 5,
    solver: Annotated[
        Literal["own", "convoy"], typer.Option(help="For a model that has model exchange too.")
    ] = "own",
    shared: model_access.SharedPaths = None,
    forward: model_access.Forward = None,
    absent: model_access.Absent = None,
    network: model_access.WhoseNetwork = None,
    as_json: Json = False,
) -> None:
    """Test whether a model repeats itself, and continues exactly from a state saved by another process.

    Exit status: 0 if it can be used at all, with snapshots or by replay; 1 if it cannot; 2 refused input.
    """
    from convoy.host.commands import qualification

    access = model_access.from_options(shared, forward, absent, network)
    evidence = qualification.gather(fmu, steps, step_s, budget_s, access, solver)
    if as_json:
        print_json(evidence)
    else:
        for line in qualification.explain(fmu.stem, evidence):
            say(line)
    if evidence.probe.problem or not evidence.probe.repeatable:
        raise typer.Exit(1)
