"""`convoy invite`, `join`, `members` and `revoke`: who belongs to a cluster."""

import asyncio
import getpass
import re
import secrets
import shlex
import sys
import time
from pathlib import Path
from typing import Annotated

import typer
from cryptography.hazmat.primitives.serialization import Encoding
from cryptography.x509 import load_der_x509_certificate

from convoy.cli.base import options
from convoy.cli.base.output import print_json, say, table
from convoy.client.api import Client
from convoy.client.base.wording import moment
from convoy.client.link import profile as profiles
from convoy.errors import Refused
from convoy.text import listed
from convoy.wire.link import enrolment
from convoy.wire.link.route import Route
from convoy.wire.messages import admin, requests
from convoy.wire.trust.authority import ROOT_KEY_FILE
from convoy.wire.trust.handshake import token_sha256
from convoy.wire.trust.identity import (
    CERTIFICATE_FILE,
    DAY_S,
    Credentials,
    InvitedRole,
    check_name,
    cluster_of,
)
from convoy.wire.trust.key_files import write_secret

_MAX_HOURS = 90 * 24
_SOON_DAYS = 60
_ROLE_HELP = (
    "host: for a supplier's machines; customer: to submit runs; viewer: only to see a customer's runs; "
    "operator: to run the cluster."
)


def invite(
    role: Annotated[InvitedRole, typer.Argument(metavar="ROLE", help=_ROLE_HELP)],
    company: Annotated[str, typer.Argument(help="The supplier or customer that it is for.")],
    uses: Annotated[int, typer.Option(min=1, max=10_000, help="How many may join with it.")] = 1,
    hours: Annotated[float, typer.Option(help="How long it can be used.")] = 72,
    lapse: Annotated[
        float | None,
        typer.Option(
            metavar="MINUTES", help="For short-lived hosts: forget each once it is gone for so long."
        ),
    ] = None,
    as_json: options.Json = False,
    profile: options.Profile = None,
) -> None:
    """Print an invitation. It is a secret: whoever has it can join, until it is used up or expires."""
    check_name(company, "company")
    if not 0 < hours <= _MAX_HOURS:
        raise Refused(f"--hours must be more than 0 and at most {_MAX_HOURS}")
    token, expires_unix_s = enrolment.new_token(), time.time() + hours * 3600
    with Client(profile) as client:
        listing = client.session.ask(requests.GetBrokers(current=True), requests.BrokerList)
        lapse_s = None if lapse is None else 60 * lapse
        client.request(admin.Invite(token_sha256(token), role, company, expires_unix_s, uses, lapse_s))
    staying = [broker for broker in listing.brokers if not broker.leaving]
    # An address at which nothing has answered may be a service in the supplier's network.
    answering = [broker for broker in staying if broker.state != "down"] if role == "host" else []
    brokers = {broker.name: broker.address for broker in answering or staying}
    own = Credentials.load(profiles.load(profile).credentials)
    cluster = brokers, own.ca.public_bytes(Encoding.DER)
    text = enrolment.Invitation(
        role, company, token, expires_unix_s, *cluster, bool(lapse), own.oldest
    ).text()
    id = admin.invitation_id(token_sha256(token))
    if as_json:
        print_json({"invitation": text, "id": id, "expires_unix_s": expires_unix_s, "uses": uses})
        return
    say(text)
    command = "convoy host --invitation TEXT --models FOLDER" if role == "host" else "convoy join TEXT"
    until = time.strftime("%Y-%m-%d %H:%M %Z", time.localtime(expires_unix_s))
    say(f"Send this privately to {company}. Up to {uses} may join until {until}, with: {command}", err=True)
    say(f"To withdraw it: convoy revoke --invitation {id}", err=True)


def join(
    text: Annotated[
        str, typer.Argument(metavar="INVITATION", help="Or `-`, to read it from standard input.")
    ],
    path: Annotated[Path, typer.Option("--output", "-o", help="The profile to write.")] = Path(
        "profile.toml"
    ),
    name: Annotated[
        str | None, typer.Option(help="Your name in the cluster [default: USER-HOSTNAME-RANDOM].")
    ] = None,
    proxy: Annotated[str | None, typer.Option(help="A proxy's URL [default: $HTTPS_PROXY].")] = None,
    ca_file: Annotated[Path | None, typer.Option(help="The authority of a proxy that inspects TLS.")] = None,
    move: Annotated[bool, typer.Option("--move", help="Replace a profile of another cluster.")] = False,
) -> None:
    """Join a cluster as a customer, a viewer or an operator: make a key here, and write a profile."""
    invitation = enrolment.Invitation.parse(sys.stdin.read() if text == "-" else text)
    if invitation.role == "host":
        raise Refused("this invitation is for a host: `convoy host --invitation TEXT --models FOLDER`")
    path = path.absolute()
    folder, route = profiles.credentials_of(path), Route(proxy, ca_file and ca_file.absolute())
    if path.exists():
        earlier = profiles.load(path)
        if earlier.credentials != folder:
            raise Refused(f"{path}: is another profile; choose a new file with --output")
        route = Route(earlier.proxy if proxy is None else proxy, route.ca_file or earlier.ca_file)
    name = name or _default_name(folder)
    if move and (folder / CERTIFICATE_FILE).exists():
        _take_own_models_along(folder, invitation)
    credentials = asyncio.run((enrolment.move if move else enrolment.join)(invitation, name, folder, route))
    profiles.write_profile(path, invitation.brokers, {"proxy": route.proxy, "ca_file": route.ca_file})
    say(f"Joined as {credentials.identity}. To use it:")
    if sys.platform == "win32":  # for PowerShell, which takes curly quotes for plain ones
        say("  $env:CONVOY_PROFILE = '{}'".format(re.sub("['‘’‚‛]", r"\g<0>\g<0>", str(path))))
    else:
        say(f"  export CONVOY_PROFILE={shlex.quote(str(path))}")


def _take_own_models_along(folder: Path, invitation: enrolment.Invitation) -> None:
    from convoy.client.link import own_host

    if not any(folder.glob(f"{enrolment.MOVING}*")):  # or an earlier try has done so
        own_host.take_along(
            Credentials.load(folder), cluster_of(load_der_x509_certificate(invitation.ca_der))
        )


def _default_name(folder: Path) -> str:
    """Two people may well be `root` on `localhost`, hence the random part. A repeated join keeps it."""
    for held in *folder.glob(f"{enrolment.MOVING}*"), folder:
        if (held / CERTIFICATE_FILE).exists():
            return Credentials.load(held).identity.name
    user, kept = re.sub(r"[^A-Za-z0-9]", "_", getpass.getuser()), folder / "name"
    try:
        if not kept.exists():
            folder.mkdir(mode=0o700, parents=True, exist_ok=True)
            write_secret(kept, f"{user[:26]}-{enrolment.machine_name()[:26]}-{secrets.token_hex(4)}".encode())
        return kept.read_text()
    except OSError as error:
        raise Refused(f"{folder}: cannot write a key there: {error.strerror}") from None


def members(
    company: Annotated[str | None, typer.Argument(help="Only this supplier or customer.")] = None,
    as_json: options.Json = False,
    profile: options.Profile = None,
) -> None:
    """List who may connect and until when, the open invitations, and the brokers' keys."""
    with Client(profile) as client:
        reply = client.session.ask(admin.GetMembers(), admin.Members)
    joined = [each for each in reply.members if company in (None, each.company)]
    invited = [each for each in reply.invitations if company in (None, each.company)]
    root_ends_at = Credentials.load(profiles.load(profile).credentials).ca.not_valid_after_utc.timestamp()
    if as_json:
        authority = {"brokers": reply.brokers, "authority_expires_at": root_ends_at}
        print_json({"members": joined, "invitations": invited, **authority})
        return
    rows = (
        [
            m.company,
            m.name,
            "short-lived host" if m.short_lived else m.role,
            m.version,
            moment(m.joined_at) if m.joined_at else None,
            _expiry(m.expires_at),
            m.keys or None,
        ]
        for m in joined
    )
    if joined:
        table(["company", "name", "role", "version", "joined", "expires", ">keys"], rows)
    else:
        say("No member is known.")
    say()
    offers = ([i.id, i.company, i.role, i.uses_left, moment(i.expires_at)] for i in invited)
    if invited:
        table(["invitation", "company", "role", ">uses left", "expires"], offers)
    else:
        say("No invitation is open.")
    if company is None:
        say()
        _show_authority(reply.brokers, root_ends_at)


def _expiry(unix_s: float | None) -> str | None:
    if unix_s is None:
        return None
    days = (unix_s - time.time()) / DAY_S
    return moment(unix_s) + (" (expired)" if days < 0 else " (soon)" if days < _SOON_DAYS else "")


def _show_authority(brokers: list[admin.BrokerKey], ends_at: float) -> None:
    rows = ([each.name, _expiry(each.expires_at), str(each.intermediate or "none")] for each in brokers)
    table(["broker", "expires", "intermediate"], rows)
    say(f"The authority expires on {_expiry(ends_at)}.")
    newest = max(each.intermediate for each in brokers)
    if behind := [each.name for each in brokers if each.intermediate < newest]:
        say(f"Earlier intermediates count until {newest} has reached {listed(behind)}.")
    if exposed := [each.name for each in brokers if each.has_root]:
        steps = "" if newest and not behind else "run `convoy rotate`, copy `authority` there, and "
        say(f"The root's key lies on {listed(exposed)}: {steps}delete authority/{ROOT_KEY_FILE} there.")


def revoke(
    company: Annotated[str | None, typer.Argument()] = None,
    name: Annotated[str | None, typer.Argument(help="One host or person of the company.")] = None,
    everyone: Annotated[bool, typer.Option("--all", help="All of the company but operators.")] = False,
    invitation: Annotated[str | None, typer.Option(metavar="ID", help="Withdraw this instead.")] = None,
    force: Annotated[bool, typer.Option("--force", help="Even if the brokers know no such party.")] = False,
    profile: options.Profile = None,
) -> None:
    """Void credentials and close their connections. The name then returns only by invitation."""
    request: requests.Request
    if invitation is not None:
        if company or everyone:
            raise Refused("give either a company or --invitation")
        request = admin.Withdraw(invitation)
    elif company is None or everyone == (name is not None):
        raise Refused("give a company, and either a name or --all; or --invitation ID")
    else:
        request = admin.Revoke(company, name, only_known=not force)
    with Client(profile) as client:
        say(client.session.ask(request, requests.Done).text)
