"""From an invitation and a folder of FMUs to a host.toml with credentials beside it."""

import logging
import secrets
from pathlib import Path

import tomli_w
from msgspec import Struct, structs

from convoy.errors import ConvoyError, Refused, Unavailable
from convoy.host.links.allowed_addresses import Reach
from convoy.host.owner import config
from convoy.scenario.model import toml_file
from convoy.wire.link import enrolment
from convoy.wire.link.route import Route
from convoy.wire.messages.access_policy import EVERYONE
from convoy.wire.trust.identity import CERTIFICATE_FILE, check_name
from convoy.wire.trust.key_files import write_secret

logger = logging.getLogger(__name__)

_HEADER = """\
# Written by `convoy host --invitation`. The policy can be changed while the agent runs.
# Keys that you may want to add above the first [table]:
#   vault = "/mnt/shared/convoy"   where all your hosts keep snapshots, or "s3://BUCKET/PREFIX"
#   vault_secret = "..."           32 random characters or more, the same on all those hosts
#   link_mbit_s = 200              the link to it; uploads keep within a tenth
#   exact_state = ["MODEL"]        for one that has no images, after `convoy qualify MODEL.fmu`

"""

CUSTOMERS_COST = (
    "A customer sees each model's inputs, outputs and top-level parameters with their values. It may run the "
    "model as often as it likes, on your CPU, and from enough runs it can imitate the model's behaviour."
)
SCOUTS_COST = (
    "Scouts are sealed copies of a model that run ahead on guessed inputs. With them, a model in a feedback "
    "loop can use several times the CPU, and sees inputs that no run had. Without them, every loop that "
    "it is in takes a network round trip for each step, which is often tens of times slower."
)


class Answers(Struct):
    """What the owner gave on the command line."""

    models: Path | None = None
    name: str | None = None
    vault: str | None = None
    proxy: str | None = None
    ca_file: Path | None = None
    customers: list[str] | None = None  # each may hold several names, between commas
    scouts: bool | None = None
    broker_networks: list[str] | None = None
    vault_secret: str | None = None

    def customer_names(self) -> list[str]:
        names = [name for text in self.customers or () for name in text.replace(",", " ").split()]
        return sorted({name if name == EVERYONE else check_name(name, "the customer") for name in names})

    def keys(self) -> dict[str, str]:
        """As host.toml has them. Paths become absolute, since the file may lie elsewhere."""
        given = {key: value for key, value in structs.asdict(self).items() if value is not None}
        for key in "customers", "scouts", "broker_networks":
            given.pop(key, None)
        if self.vault and "://" not in self.vault:
            given["vault"] = Path(self.vault)
        return {
            key: str(value.absolute()) if isinstance(value, Path) else value for key, value in given.items()
        }


async def join(text: str, answers: Answers, path: Path) -> None:
    """Enrols this machine and writes `path`. The same command can be given again, as a service would."""
    invitation = enrolment.Invitation.parse(text)
    if invitation.role != "host":
        raise Refused(f"this invitation is for the role {invitation.role}; ask the operator for a host's")
    path = path.absolute()
    document = None if path.exists() else _document(invitation, answers)
    settings = config.load(path) if document is None else toml_file.convert(document, config.HostConfig, path)
    for key, value in {**answers.keys(), "supplier": invitation.company}.items():
        if str(getattr(settings, key)) != value:
            raise Refused(f"{path}: exists with another {key}; edit it, or choose a new file with --config")
    if (answers.scouts is not None and answers.scouts != settings.scouts) or (
        answers.customers is not None
        and answers.customer_names() != sorted(settings.defaults.customers or ())
    ):
        raise Refused(f"{path}: exists with another policy; edit it, and leave out --customers and --scouts")
    if not set(answers.broker_networks or ()) <= set(settings.broker_networks):
        raise Refused(f"{path}: exists with other broker_networks; edit it, and leave out --broker-network")
    if not settings.models.is_dir():
        raise Refused(f"{settings.models}: is not a folder; --models names the folder that holds the FMUs")
    route = Route(settings.proxy, settings.ca_file, Reach(settings, is_joining=document is not None).vet)
    try:
        await enrolment.join(invitation, settings.name, settings.credentials, route)
    except ConvoyError as error:
        if document is not None or not (settings.credentials / CERTIFICATE_FILE).exists():
            raise
        logger.warning("going on with the credentials in %s: %s", settings.credentials, error)
    if document is not None:
        (settings.credentials / config.INHERITED_FILE).touch(0o600)
        # The file's brokers count as the owner's choice, and are dialled unvetted. The others are learnt.
        document["brokers"] = brokers = await enrolment.proven_brokers(invitation, route)
        if not brokers:
            raise Unavailable("no broker of the invitation answers just now; repeat the command")
        logger.info("%s will name the brokers at %s", path, ", ".join(brokers.values()))
        write_secret(path, (_HEADER + tomli_w.dumps(document)).encode())  # a proxy's URL may hold a password
        logger.info("joined as %s; from now on `convoy host --config %s` is enough", settings.name, path)


def _document(invitation: enrolment.Invitation, answers: Answers) -> dict[str, object]:
    if answers.models is None:
        raise Refused("give the folder that holds the FMUs with --models")
    unanswered = []
    if answers.customers is None:
        example = "--customers NAME,NAME, or '*' for every company that the operator ever invites"
        unanswered.append(f"Say who may see and run your models: {example}. {CUSTOMERS_COST}")
    if answers.scouts is None:
        unanswered.append(f"Say --scouts or --no-scouts. {SCOUTS_COST}")
    if unanswered:
        raise Refused("\n".join(unanswered))
    name = f"{invitation.company}-{enrolment.machine_name()}"
    return {
        # A machine's next job may begin before its last has lapsed.
        "name": f"{name[:54]}-{secrets.token_hex(4)}" if invitation.short_lived else name[:63],
        "supplier": invitation.company,
        "data": "data",
        "audit": "audit",  # apart from `data`, which may be emptied
        "credentials": "credentials",
        **answers.keys(),
        "scouts": answers.scouts,
        **({"broker_networks": answers.broker_networks} if answers.broker_networks else {}),
        "defaults": {"customers": answers.customer_names()},
        "brokers": invitation.brokers,
    }
