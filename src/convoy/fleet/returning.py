"""Brings back the hosts that an earlier description left out. Being revoked, they need invitations."""

import asyncio
import time
from pathlib import Path

from cryptography.hazmat.primitives.serialization import Encoding

from convoy.client.api import Client
from convoy.fleet import processes, startup
from convoy.fleet.layout import AUTHORITY_FOLDER, OPERATOR_PROFILE, Node, node_folder
from convoy.host.owner import config
from convoy.wire.link import enrolment
from convoy.wire.link.route import Route
from convoy.wire.messages.admin import Invite
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.handshake import token_sha256
from convoy.wire.trust.identity import CERTIFICATE_FILE

REVOKED_FILE = "revoked"  # in such a host's folder, until it has joined again
_INVITATION_S = 3600
_OF_A_MEMBER = "host.toml", "broker.toml", f"credentials/{CERTIFICATE_FILE}"


def mark(folder: Path) -> None:
    """Call it before the nodes' files are written. A revoked host has a log, but no file or keys."""
    for log in folder.glob(f"nodes/*/{processes.LOG_FILE}"):
        if not any((log.parent / name).exists() for name in _OF_A_MEMBER):
            log.with_name(REVOKED_FILE).touch()


def bring_back(folder: Path, hosts: list[Node]) -> None:
    """Call it once the other nodes are up, as brokers that wait for hosts invite nobody."""
    ca_der = Authority.load(folder / AUTHORITY_FOLDER).ca.public_bytes(Encoding.DER)
    settings = [config.load(node_folder(folder, node.name) / "host.toml") for node in hosts]
    with Client(folder / OPERATOR_PROFILE) as operator:
        for host in settings:
            token, expires_unix_s = enrolment.new_token(), time.time() + _INVITATION_S
            operator.request(Invite(token_sha256(token), "host", host.supplier, expires_unix_s, 1))
            invitation = enrolment.Invitation(
                "host", host.supplier, token, expires_unix_s, host.brokers, ca_der
            )
            asyncio.run(enrolment.join(invitation, host.name, host.credentials, Route(host.proxy)))
            (node_folder(folder, host.name) / REVOKED_FILE).unlink()
    startup.bring_up(folder, [], hosts, lambda _: None)
