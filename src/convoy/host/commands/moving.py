"""`convoy host move`: has a host that has joined one cluster work for another, as after a recovery."""

from pathlib import Path

import tomlkit
from cryptography import x509

from convoy.errors import Refused, Unavailable
from convoy.host.links.allowed_addresses import Reach
from convoy.host.owner import config, status_file
from convoy.wire.link import enrolment
from convoy.wire.link.route import Route
from convoy.wire.trust.identity import CA_FILE, cluster_of
from convoy.wire.trust.key_files import read_certificates, rewrite


async def move(text: str, path: Path) -> dict[str, str]:
    """Replaces its key and the brokers of its file, and gives those. Safe to repeat.

    Its name, policy, builds, vault and audit log stay as they are.
    """
    invitation, settings = enrolment.Invitation.parse(text), config.load(path)
    if (invitation.role, invitation.company) != ("host", settings.supplier):
        raise Refused(
            f"this invitation is for a {invitation.role} of {invitation.company}; runs name their suppliers, "
            f"so ask the operator for `convoy invite host {settings.supplier}`"
        )
    status_file.require_the_agents_user(settings)
    route = Route(settings.proxy, settings.ca_file, Reach(settings).vet)
    try:
        with status_file.locked(settings, f"the agent of {settings.name} is running; stop it first"):
            _note_former_cluster(settings.credentials, invitation)
            await enrolment.move(invitation, settings.name, settings.credentials, route)
            if not (brokers := await enrolment.proven_brokers(invitation, route)):
                raise Unavailable("no broker of the invitation answers just now; repeat the command")
            document = tomlkit.parse(path.read_text("utf-8-sig"))  # which keeps the owner's comments
            document["brokers"] = brokers
            rewrite(path.resolve(), tomlkit.dumps(document).encode())
    except OSError as error:
        raise Refused(
            f"{error.filename or path}: {error.strerror}; mend that, and repeat the command"
        ) from None
    return brokers


def _note_former_cluster(credentials: Path, invitation: enrolment.Invitation) -> None:
    """Its snapshots are named after it, and are still to be deleted."""
    root = read_certificates(credentials / CA_FILE)[0]
    if root != x509.load_der_x509_certificate(invitation.ca_der):
        (credentials / config.FORMER_CLUSTERS).mkdir(exist_ok=True)
        (credentials / config.FORMER_CLUSTERS / cluster_of(root)).touch()
