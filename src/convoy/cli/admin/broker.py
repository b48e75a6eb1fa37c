"""`convoy broker`: run a broker, or administer the brokers as an operator."""

import secrets
import time
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, TypeVar

import typer

from convoy.cli.admin.recover import recover
from convoy.cli.base.options import Json, Profile
from convoy.cli.base.output import complain, print_json, say, table
from convoy.errors import ConvoyError, Refused
from convoy.text import listed, quoted
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.trust.handshake import token_sha256

R = TypeVar("R", bound=rq.Reply)

app = typer.Typer(no_args_is_help=True)
app.command()(recover)

Name = Annotated[str, typer.Argument(metavar="NAME", help="A broker's name.")]
Address = Annotated[str, typer.Argument(metavar="HOST:PORT", help="Where the other brokers reach it.")]
Machine = Annotated[
    str | None,
    typer.Option(help="Brokers on one machine share no log's replicas [default: as before, or by HOST]."),
]
PublicAddress = Annotated[
    str | None, typer.Option(metavar="HOST:PORT", help="Where hosts and customers reach it, if elsewhere.")
]
SiteName = Annotated[
    str | None, typer.Option("--site", help="Its data centre [default: as before, or its machine's].")
]
Wait = Annotated[bool, typer.Option("--wait", help="Return once the others hold all its logs.")]


def _ask(
    profile: Path | None,
    request: rq.Request,
    expected: type[R],
    is_suspect: Callable[[R], bool] | None = None,
) -> R:
    from convoy.client.api import Client

    with Client(profile) as client:
        return client.session.ask(request, expected, is_suspect)


def _brokers(profile: Path | None, survival: bool = False) -> rq.BrokerList:
    return _ask(
        profile, rq.GetBrokers(survival=survival), rq.BrokerList, is_suspect=lambda reply: reply.stale
    )


def _delay(name: str, reason: str) -> str:
    return f"{name} is not removed yet: {reason}."


def _order(profile: Path | None, request: rq.Request) -> None:
    for line in _ask(profile, request, rq.Done).text.splitlines():
        say(line)


@app.callback(invoke_without_command=True)
def run(
    context: typer.Context,
    config: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Run a broker from its broker.toml.")
    ] = None,
) -> None:
    """Run a broker with --config. The commands take an operator's profile."""
    if config is None:
        return
    if context.invoked_subcommand:
        raise Refused(f"--config runs a broker; `{context.invoked_subcommand}` takes an operator's --profile")
    from convoy.broker.cluster.config import load
    from convoy.broker.service import serve
    from convoy.cli.base.logs import start_logging
    from convoy.web.site import Site

    start_logging()
    serve(load(config), Site)


_HALTED = (
    "Brokers have halted, as saved data may be missing; their logs say what. Start them on their newest "
    "data. If that is gone, `convoy broker recover` founds a new cluster from what is left. If the other "
    "brokers still serve, `convoy broker give-up` is enough."
)


@app.command("list")
def list_brokers(profile: Profile = None, json: Json = False) -> None:
    """Show each broker, what it leads and holds, and which losses the cluster survives."""
    reply = _brokers(profile, survival=True)
    brokers = reply.brokers
    if any(broker.state == "data lost" for broker in brokers):
        complain(_HALTED)
    elif reply.doubt:
        complain(f"Customers are not served: {reply.doubt}.")
    elif reply.stale:
        complain("The broker that answered has no majority, so its list may be old.")
    for broker in brokers:
        if broker.waits_because:
            complain(_delay(broker.name, broker.waits_because))
        if broker.archive_trouble:
            complain(f"{broker.name} has trouble with the archive: {broker.archive_trouble}")
    if json:
        warnings = {"stale": reply.stale, "doubt": reply.doubt}
        facts = {"brokers": brokers, "survives": reply.survives}
        print_json(facts | {key: value for key, value in warnings.items() if value})
        return
    sited = any(broker.site for broker in brokers)
    table(
        ["broker", "state", "address", "machine", *["site"] * sited, ">leads", ">holds", ">free", "version"],
        [
            [
                *(b.name, b.state + ", slow" * b.slow + ", leaving" * b.leaving, b.address, b.machine),
                *[b.site] * sited,
                *(b.masters, b.logs),
                None if b.free_bytes is None else f"{b.free_bytes / 1e9:,.1f} GB",
                b.version,
            ]
            for b in brokers
        ],
    )
    unknown = ["The brokers cannot tell just now which losses the cluster survives."]
    for line in reply.survives.sentences() if reply.survives else unknown:
        say(line)


@app.command()
def add(
    name: Name,
    address: Address,
    machine: Machine = None,
    public_address: PublicAddress = None,
    site: SiteName = None,
    profile: Profile = None,
) -> None:
    """Take a new broker into the cluster, or change a broker's address."""
    _order(profile, admin.AddBroker(name, address, machine, public_address, site=site))


@app.command()
def sites(
    groups: Annotated[
        list[str], typer.Argument(metavar="SITE=MACHINE,...", help="Such as north=m1,m2 south=m3 west=m4.")
    ],
    wait: Annotated[bool, typer.Option("--wait", help="Return once every log has moved.")] = False,
    profile: Profile = None,
) -> None:
    """Put the brokers' machines in sites. Logs then move by themselves, so that a site may be lost."""
    by_machine: dict[str, str] = {}
    for group in groups:
        site, _, machines = group.partition("=")
        for machine in machines.split(","):
            if not (site and machine):
                raise Refused(f"{quoted(group)} is not of the form SITE=MACHINE,MACHINE")
            if by_machine.setdefault(machine, site) != site:
                raise Refused(f"the machine {quoted(machine)} is given two sites")
    _order(profile, admin.SetSites(by_machine))
    if wait:
        _await_moves(profile)


def _await_moves(profile: Path | None) -> None:
    """Brokers that are down may hold logs that no other knows of, so it waits for them too."""
    told: list[str] = []
    while not (now := _brokers(profile, survival=True).survives) or now.logs_to_move or now.not_up:
        if now and now.not_up and now.not_up != told:
            complain(f"Waiting for {listed(told := now.not_up)} to be up.")
        time.sleep(1.0)
    for line in now.sentences():
        say(line)


@app.command()
def retire(
    site: Annotated[str, typer.Argument(metavar="SITE")], wait: Wait = False, profile: Profile = None
) -> None:
    """Remove all the brokers of a live or lost site, and move their logs to the other sites."""
    brokers = _ask(profile, rq.GetBrokers(current=True), rq.BrokerList).brokers
    _order(profile, admin.RetireSite(site))
    if wait:
        for name in [broker.name for broker in brokers if broker.site == site]:
            _await_removal(profile, name)
        say(f"{site} is retired")


@app.command()
def remove(name: Name, wait: Wait = False, profile: Profile = None) -> None:
    """Move a live or dead broker's logs to the others, and forget it."""
    _order(profile, admin.RemoveBroker(name))
    if wait:
        _await_removal(profile, name)
        say(f"{name} is removed")


def _await_removal(profile: Path | None, name: str) -> None:
    """A name that a list lacks proves nothing: a broker with an empty disk lists only the founders."""
    told = None
    while True:
        reply = _brokers(profile)
        broker = next((each for each in reply.brokers if each.name == name and each.leaving), None)
        if reply.stale or reply.doubt:
            why = reply.doubt or "the brokers have no majority or have halted"
        elif name in reply.removed:
            return
        elif broker:
            why = broker.waits_because or ""
        else:
            raise ConvoyError(f"a restore has undone the removal of {name}; keep its data")
        if why and why != told:
            complain(_delay(name, told := why))
        time.sleep(0.5)


@app.command()
def replace(
    old: Annotated[str, typer.Argument(metavar="OLD", help="The broker to remove.")],
    name: Annotated[str, typer.Argument(metavar="NEW", help="The broker that takes its place.")],
    address: Address,
    machine: Machine = None,
    public_address: PublicAddress = None,
    site: SiteName = None,
    wait: Wait = False,
    profile: Profile = None,
) -> None:
    """Add a broker, then remove another."""
    known = [broker.name for broker in _ask(profile, rq.GetBrokers(current=True), rq.BrokerList).brokers]
    if old == name or old not in known:
        raise Refused(f"OLD must be one of {', '.join(known)}, and NEW another name")
    _order(profile, admin.AddBroker(name, address, machine, public_address, replaces=old, site=site))
    try:
        remove(old, wait, profile)
    except Refused as refusal:  # the cluster has changed meanwhile, and a refusal would say that nothing has
        raise ConvoyError(f"{name} is in the cluster, but the removal of {old} failed: {refusal}") from None


@app.command()
def vouch(
    code: Annotated[str, typer.Option(help="From a broker's machine, if you are on none.")] = "",
    profile: Profile = None,
) -> None:
    """End the wait after reboots, or at a late first start. Only if no broker was restored or emptied."""
    _order(profile, admin.Vouch(code.strip()))


@app.command()
def give_up(
    lost: Annotated[
        list[str] | None, typer.Argument(metavar="[NAME...]", help="Brokers or sites, gone for good.")
    ] = None,
    accept_loss: Annotated[
        bool, typer.Option("--accept-loss", help="Go ahead, and not only say what would be lost.")
    ] = False,
    profile: Profile = None,
) -> None:
    """End the runs whose copies are mostly or all gone. They go on as new runs, from any rows left."""
    _order(profile, admin.GiveUp(lost or [], accept_loss))


@app.command()
def retention(
    days: Annotated[
        str | None, typer.Argument(metavar="[DAYS|off]", help="Counted from the end of a batch's last run.")
    ] = None,
    rows: Annotated[
        float | None,
        typer.Option(metavar="DAYS", help="Remove archived rows this soon, and keep statuses and reports."),
    ] = None,
    profile: Profile = None,
) -> None:
    """Delete old batches by themselves. Off until it is set. With no argument, show the setting."""
    if days is None:
        if rows is not None:
            raise Refused("--rows goes with the days for which figures are kept, as in: 365 --rows 30")
        reply = _ask(profile, rq.GetBrokers(current=True), rq.BrokerList)
        say("off" if reply.retention_days is None else f"{reply.retention_days:g} days")
        if reply.rows_retention_days:
            say(f"rows: {reply.rows_retention_days:g} days")
        if reply.suspended_retention_days:
            complain(f"Vouching has suspended the setting of {reply.suspended_retention_days:g} days.")
        return
    try:
        request = admin.SetRetention(None if days == "off" else float(days), rows)
    except ValueError:
        raise Refused(f"{days!r} is neither a number of days nor `off`") from None
    _order(profile, request)


@app.command()
def share(
    company: Annotated[str | None, typer.Argument(help="A customer.")] = None,
    weight: Annotated[float | None, typer.Argument(help="Against 1 for each of the others.")] = None,
    profile: Profile = None,
) -> None:
    """Set a company's share of the hosts, for when large batches compete. With no weight, show the shares."""
    if company and weight is not None:
        _order(profile, admin.SetShare(company, weight))
        return
    reply = _ask(profile, rq.GetBrokers(current=True), rq.BrokerList)
    if not reply.is_whole:
        raise Refused("only an operator may see the shares")
    shares = reply.shares
    for name in [company] if company else sorted(shares):
        say(f"{name}: {shares.get(name, 1):g}")
    if not company:
        say("any other company: 1")


@app.command("metrics-token")
def metrics_token(profile: Profile = None) -> None:
    """Print a new bearer token for /metrics, and void the last one."""
    token = secrets.token_urlsafe(24)
    _ask(profile, admin.SetMetricsToken(token_sha256(token)), rq.Done)
    say(token)
    complain("This opens /metrics on every broker. It is not stored, so keep it now.")
