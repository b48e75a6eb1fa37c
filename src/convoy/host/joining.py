"""From an invitation and a folder of FMUs to a host.toml with credentials beside it."""

import logging
from pathlib import Path

import tomli_w
from msgspec import Struct, structs

from convoy.errors import ConvoyError, Refused
from convoy.host import config
from convoy.scenario import toml_file
from convoy.wire import joining
from convoy.wire.identity import CERTIFICATE_FILE, write_secret
from convoy.wire.route import Route

logger = logging.getLogger(__name__)

_HEADER = """\
# Written by `convoy host --invitation`. Restart the agent after a change.
# Keys that you may want to add above the first [table]:
#   vault = "/mnt/shared/convoy"   where all your hosts keep snapshots, or "s3://BUCKET/PREFIX"
#   link_mbit_s = 200              the link to it; uploads keep within a tenth
#   exact_state = ["MODEL"]        after `convoy qualify MODEL.fmu`
#   scouts = true                  faster feedback loops, for spare CPU

"""


class Answers(Struct):
    """What the owner gave on the command line."""

    models: Path | None = None
    name: str | None = None
    vault: str | None = None
    proxy: str | None = None
    ca_file: Path | None = None

    def keys(self) -> dict[str, str]:
        """As host.toml has them. Paths become absolute, since the file may lie elsewhere."""
        given = {key: value for key, value in structs.asdict(self).items() if value is not None}
        if self.vault and "://" not in self.vault:
            given["vault"] = Path(self.vault)
        return {
            key: str(value.absolute()) if isinstance(value, Path) else value for key, value in given.items()
        }


async def join(text: str, answers: Answers, path: Path) -> None:
    """Enrols this machine and writes `path`. The same command can be given again, as a service would."""
    invitation = joining.Invitation.parse(text)
    if invitation.role != "host":
        raise Refused(f"this invitation is for the role {invitation.role}; ask the operator for a host's")
    path = path.absolute()
    document = None if path.exists() else _document(invitation, answers)
    settings = config.load(path) if document is None else toml_file.convert(document, config.HostConfig, path)
    for key, value in {**answers.keys(), "supplier": invitation.company}.items():
        if str(getattr(settings, key)) != value:
            raise Refused(f"{path}: exists with another {key}; edit it, or choose a new file with --config")
    if not settings.models.is_dir():
        raise Refused(f"{settings.models}: is not a folder; --models names the folder that holds the FMUs")
    route = Route(settings.proxy, settings.ca_file)
    try:
        await joining.join(invitation, settings.name, settings.credentials, route)
    except ConvoyError as error:
        if document is not None or not (settings.credentials / CERTIFICATE_FILE).exists():
            raise
        logger.warning("going on with the credentials in %s: %s", settings.credentials, error)
    if document is not None:
        write_secret(path, (_HEADER + tomli_w.dumps(document)).encode())  # a proxy's URL may hold a password
        logger.info("joined as %s; from now on `convoy host --config %s` is enough", settings.name, path)


def _document(invitation: joining.Invitation, answers: Answers) -> dict[str, object]:
    if answers.models is None:
        raise Refused("give the folder that holds the FMUs with --models")
    return {
        "name": f"{invitation.company}-{joining.machine_name()}"[:63],
        "supplier": invitation.company,
        "data": "data",
        "credentials": "credentials",
        **answers.keys(),
        "brokers": invitation.brokers,
    }
