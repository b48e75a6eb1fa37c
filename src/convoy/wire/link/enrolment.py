"""Invitations, and how a newcomer turns one into credentials."""

import asyncio
import base64
import contextlib
import re
import secrets
import shutil
import socket
import time
import zlib
from pathlib import Path
from typing import NoReturn, Self

import msgspec
from cryptography import x509

from convoy.errors import ConvoyError, Refused, Unavailable
from convoy.file_io import sync_folder
from convoy.wire.link.channel import Link
from convoy.wire.link.dialer import Greeter, greet
from convoy.wire.link.route import Route, split_address
from convoy.wire.trust.handshake import Enrol, Enrolled, Welcome, token_sha256
from convoy.wire.trust.identity import (
    CA_FILE,
    CERTIFICATE_FILE,
    KEY_FILE,
    Credentials,
    Denied,
    Identity,
    InvitedRole,
    check_name,
    cluster_of,
    new_key,
    point_of,
)
from convoy.wire.trust.key_files import read_certificates, read_key, write_key, write_secret

MOVING = "moving-"  # and a cluster's id: the folder for its credentials, until they replace the present ones
_PREFIX = "convoy1_"
_SPENT_FILE = "invitation.sha256"
_TEXT_LIMIT = 100_000


class NotDialled(Denied):
    """A route's `vet` has forbidden an address. Another broker's may do."""


def new_token() -> str:
    """A secret for one invitation. Brokers store only its `token_sha256`."""
    return secrets.token_urlsafe(18)


def machine_name() -> str:
    """This machine's host name, fit to be part of a newcomer's name."""
    return re.sub(r"[^A-Za-z0-9-]", "-", socket.gethostname().partition(".")[0])


class Invitation(msgspec.Struct, frozen=True, array_like=True):
    """All that a newcomer needs. Only the token counts: the brokers know what it was made for."""

    role: InvitedRole
    company: str
    token: str
    expires_unix_s: float
    brokers: dict[str, str]  # name: "host:port"
    ca_der: bytes  # the whole certificate, so that even the first connection is verified
    short_lived: bool = False
    oldest: int = 0  # as in Credentials

    def text(self) -> str:
        packed = zlib.compress(msgspec.msgpack.encode(self))  # zlib's checksum catches a bad paste
        return _PREFIX + base64.urlsafe_b64encode(packed).decode().rstrip("=")

    @classmethod
    def parse(cls, text: str) -> Self:
        """Reads `text()`, even after a mail program has wrapped or quoted it."""
        text = "".join(text[:_TEXT_LIMIT].replace(">", "").split()).strip("\"'`\ufeff")
        if not text.startswith(_PREFIX):
            raise Refused(f"this is not an invitation: one starts with {_PREFIX}")
        try:
            unpacker = zlib.decompressobj()
            packed = base64.urlsafe_b64decode(text.removeprefix(_PREFIX) + "==")
            invitation = msgspec.msgpack.decode(unpacker.decompress(packed, _TEXT_LIMIT), type=cls)
            x509.load_der_x509_certificate(invitation.ca_der)
            if not (unpacker.eof and invitation.brokers):
                raise ValueError
        except (ValueError, zlib.error, msgspec.MsgspecError, x509.InvalidVersion):
            raise Refused("the invitation is damaged or cut short; copy all of it again") from None
        check_name(invitation.company, "the invitation's company")
        for name, address in invitation.brokers.items():
            check_name(name, "the invitation's broker")
            split_address(address)
        return invitation


async def proven_brokers(invitation: Invitation, route: Route) -> dict[str, str]:
    """Those of its addresses at which that broker of the cluster answers. Each is dialled once."""
    ca, proven = x509.load_der_x509_certificate(invitation.ca_der), set[str]()

    async def try_one(broker: str, address: str) -> None:
        def hang_up(*_: object) -> NoReturn:  # a Greeter calls it only after the broker's proof
            proven.add(broker)
            raise Unavailable("it has proven itself")

        with contextlib.suppress(ConvoyError):
            await greet(
                broker, address, route, Greeter(broker, ca, hang_up, hang_up, oldest=invitation.oldest)
            )

    await asyncio.gather(*(try_one(*each) for each in invitation.brokers.items()))
    return {broker: address for broker, address in invitation.brokers.items() if broker in proven}


async def join(invitation: Invitation, name: str, folder: Path, route: Route) -> Credentials:
    """Makes a key in `folder`, and has a broker certify it. Safe to repeat, also after it has succeeded."""
    ca = x509.load_der_x509_certificate(invitation.ca_der)
    wanted = Identity(invitation.role, invitation.company, check_name(name, "name"))
    digest = token_sha256(invitation.token)
    if (folder / CERTIFICATE_FILE).exists():
        held = Credentials.load(folder)
        if held.ca != ca or held.identity != wanted:
            if held.ca == ca:
                raise Refused(f"{folder} holds the credentials of {held.identity}; choose another folder")
            how = "convoy host move" if wanted.role == "host" else "convoy join --move"
            raise Refused(
                f"{folder} holds the credentials of another cluster; choose another folder, or leave that "
                f"cluster for this one with `{how}`"
            )
        if (folder / _SPENT_FILE).exists() and (folder / _SPENT_FILE).read_bytes() == digest.encode():
            return held
    # Each invitation gets a new key, as the old one may be why the party was revoked. It is saved first:
    # if the answer is lost, only the same key can use the spent token again.
    pending = folder / f"pending-{digest[:16]}.pem"
    if not pending.exists():
        try:
            write_key(pending, new_key())
        except OSError as error:
            raise Refused(f"{folder}: cannot write a key there: {error.strerror}") from None
    key = read_key(pending)
    request = Enrol(invitation.token, name, point_of(key.public_key()))
    granted: list[Credentials] = []

    def conclude(link: Link, _: Identity, verdict: Welcome | Enrolled) -> None:
        if not isinstance(verdict, Enrolled):
            raise Denied("it sent no certificate")
        granted.append(Credentials(folder, key, verdict.certificate, ca))
        link.close()

    problems: list[ConvoyError] = []
    for broker, address in invitation.brokers.items():
        greeter = Greeter(broker, ca, lambda _: request, conclude, oldest=invitation.oldest)
        try:
            await greet(broker, address, route, greeter)
        except (Unavailable, NotDialled) as error:
            problems.append(error)
        else:
            granted[0].save()
            write_secret(folder / _SPENT_FILE, digest.encode())
            pending.unlink()
            return granted[0]
    late = " The invitation has also expired." if time.time() > invitation.expires_unix_s else ""
    kind = Refused if all(isinstance(each, NotDialled) for each in problems) else Unavailable
    raise kind("\n  ".join([f"No broker could enrol {name}.{late}", *map(str, problems[:5])]))


async def move(invitation: Invitation, name: str, folder: Path, route: Route) -> Credentials:
    """As `join`, in place of another cluster's credentials, which stay until the new ones are granted."""
    ca = x509.load_der_x509_certificate(invitation.ca_der)
    aside = folder / f"{MOVING}{cluster_of(ca)}"
    if not aside.exists() and read_certificates(folder / CA_FILE)[0] == ca:
        return await join(invitation, name, folder, route)
    await join(invitation, name, aside, route)
    for file in KEY_FILE, CA_FILE, CERTIFICATE_FILE, _SPENT_FILE:
        write_secret(folder / file, (aside / file).read_bytes())
    sync_folder(folder)
    shutil.rmtree(aside.replace(folder / f"moved-{secrets.token_hex(4)}"))  # no repeat may find half of it
    return Credentials.load(folder)
