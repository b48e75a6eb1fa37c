"""The systemd units of brokers and hosts, for `convoy deploy` and for hosts that join by invitation."""

import os
import re
import sys
from collections.abc import Sequence
from pathlib import Path, PurePath

from convoy.host.owner.config import HostConfig
from convoy.wire.trust.identity import Identity
from convoy.wire.trust.key_files import write_secret

_ENVIRONMENT_FILE = "host.env"
_VARIABLES = ("HTTPS_PROXY", "https_proxy", "NO_PROXY", "no_proxy", "SSL_CERT_FILE", "SSL_CERT_DIR")
_S3_VARIABLES = ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN")

_UNIT = """\
[Unit]
Description=Convoy {role} {name}
Wants=network-online.target
After=network-online.target
StartLimitIntervalSec=0
RequiresMountsFor={data}

[Service]
User={user}
ExecStart={command}
Restart=always
RestartSec=1
LimitNOFILE=65536
NoNewPrivileges=yes
UMask=0077
{special}
[Install]
WantedBy=multi-user.target
"""
_PRUNE = """\
[Unit]
Description=Remove what Convoy has deleted from its archives
Wants=network-online.target
After=network-online.target

[Service]
Type=oneshot
User={user}
# For CONVOY_PRUNE_KEYS. Only root need read it, so the brokers get no key that may delete.
EnvironmentFile=-/etc/convoy/prune.env
ExecStart={command}
NoNewPrivileges=yes
UMask=0077
PrivateTmp=yes
ProtectSystem=full
"""
PRUNE_TIMER = """\
[Unit]
Description=Prune Convoy's archives every hour

[Timer]
OnCalendar=hourly
RandomizedDelaySec=1h

[Install]
WantedBy=timers.target
"""
BROKER = """\
AmbientCapabilities=CAP_NET_BIND_SERVICE
PrivateTmp=yes
ProtectSystem=full
"""
_WITNESS = """\
RuntimeDirectory={}
RuntimeDirectoryPreserve=yes
"""
HOST = """\
# A model that runs out of memory takes down its worker, not the agent.
OOMPolicy=continue
TasksMax=infinity
# Workers have a high niceness. This makes it count among the host's own processes only.
CPUWeight=100
KillMode=mixed
# Each worker takes namespaces, to have a /tmp of its own. Filter no mount calls either.
RestrictNamespaces=no
"""


def file_name(node: str) -> str:
    return f"convoy-{node}.service"


def keeping(witness: PurePath) -> str:
    """The lines that give a broker its witness's folder, if that lies in /run."""
    return _WITNESS.format(witness.relative_to("/run")) if witness.is_relative_to("/run") else ""


def unit(node: Identity, user: str, command: Sequence[str], data: PurePath, special: str) -> str:
    return _UNIT.format(
        role=node.role,
        name=node.name,
        user=user,
        command=_command(command),
        data=_word(str(data)),
        special=special,
    )


def prune_unit(user: str, command: Sequence[str]) -> str:
    """The service that PRUNE_TIMER starts."""
    return _PRUNE.format(user=user, command=_command(command))


def write_for_invited_host(config: HostConfig, path: Path) -> Path | None:
    """Writes a unit beside host.toml at `path` that runs the agent as it runs now. None if one is there."""
    target = path.with_name(file_name(config.name))
    if target.exists():
        return None
    environment = path.with_name(_ENVIRONMENT_FILE)
    if not environment.exists():  # apart from the unit, which anyone can read
        uses_keys = config.vault_is_s3 and not (config.s3.access_key_id or config.s3.instance_credentials)
        names = [name for name in (*_VARIABLES, *_S3_VARIABLES * uses_keys) if name in os.environ]
        lines = [
            "# The agent's environment under systemd. Add what your models need, such as licence servers."
        ]
        lines += [f"{name}={_quoted(os.environ[name])}" for name in names]
        write_secret(environment, "\n".join([*lines, ""]).encode())
    user = str(os.getuid())
    command = [sys.executable, "-m", "convoy", "host", "--config", str(path)]
    special = f"{HOST}EnvironmentFile=-{str(environment).replace('%', '%%')}\n"
    target.write_text(
        unit(Identity("host", config.supplier, config.name), user, command, config.data, special)
    )
    return target


def _command(command: Sequence[str]) -> str:
    program, *arguments = command  # variables are expanded in the arguments only
    return " ".join(map(_word, [program, *(argument.replace("$", "$$") for argument in arguments)]))


def _word(text: str) -> str:
    return text if re.fullmatch(r"[\w/.+-]+", text, re.ASCII) else _quoted(text).replace("%", "%%")


def _quoted(text: str) -> str:
    return '"' + text.replace("\\", "\\\\").replace('"', '\\"').replace("\n", "\\n") + '"'
