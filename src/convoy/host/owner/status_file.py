"""How the commands on a host and its running agent talk: through files, as the agent listens on nothing."""

import fcntl
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec
import psutil
from msgspec import Struct, field

from convoy.errors import Refused, Unavailable
from convoy.file_io import write_whole
from convoy.host.owner.config import HostConfig
from convoy.wire.messages.access_policy import Shared

STALE_S = 30.0


class Report(Struct, kw_only=True):
    """DATA/status.json. The agent writes it again every few seconds."""

    pid: int
    units: int
    draining: bool
    spare_units: int = 0  # of those, the ones that no drain waits for
    busy_cores: float = 0.0
    step_cpu_s: float = 0.0  # since the agent started
    scout_cpu_s: float = 0.0
    brokers: dict[str, str | None] = {}  # None if connected, else why not
    models: list[str] = []
    problems: dict[str, str] = {}  # by model
    audit_problem: str | None = None  # it drains meanwhile
    file_problem: str | None = None  # why a change to host.toml is not in force
    shared: list[Shared] = []  # the supplier's closings
    closed: dict[str, list[str]] = {}  # by model: how those hold it tighter than this host's file does
    files: list[str] = []  # the builds in the folder, as MODEL/SHA256
    stuck: list[str] = []  # the models whose file is refused, or waits for a run's seat
    ticket: str = ""  # for the next `Order`. It changes once the brokers have saved one
    written_at: float = field(default_factory=time.time)


class Order(Struct):
    """DATA/reopen: `convoy host reopen` asks this of the agent. The ticket keeps a restored one void."""

    ticket: str
    builds: list[str]


def status_file(config: HostConfig) -> Path:
    return config.data / "status.json"


def drain_file(config: HostConfig) -> Path:
    """While it exists, the agent takes no new units and hands over those that it has."""
    return config.data / "drain"


def order_file(config: HostConfig) -> Path:
    return config.data / "reopen"


def require_the_agents_user(config: HostConfig) -> None:
    """Another has other rights, and what it made in the vault or as `data` could be closed to the agent."""
    sign = next(filter(os.path.exists, (status_file(config), config.credentials)), None)
    if sign and (user := sign.stat().st_uid) not in (0, os.geteuid()):
        raise Refused(f"run this as the agent's user, who owns {sign}: begin it with sudo -u '#{user}'")


@contextmanager
def locked(config: HostConfig, refusal: str) -> Iterator[None]:
    """Keeps any agent from starting on its `data`. Raises Refused if one runs."""
    config.data.mkdir(mode=0o700, parents=True, exist_ok=True)
    with (config.data / "lock").open("w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise Refused(refusal) from None
        yield


def set_draining(config: HostConfig, draining: bool) -> None:
    if draining and not os.path.exists(config.data):
        require_the_agents_user(config)
    try:
        if draining:
            config.data.mkdir(parents=True, exist_ok=True)
            drain_file(config).touch()
        else:
            drain_file(config).unlink(missing_ok=True)
    except OSError as error:
        raise Refused(f"{error.filename}: {error.strerror}; run this as the agent's user") from None


def write(config: HostConfig, report: Report) -> None:
    write_whole(status_file(config), msgspec.json.encode(report), durable=False)


def read(config: HostConfig) -> Report:
    """Raises Unavailable unless the agent is running."""
    try:
        report = msgspec.json.decode(status_file(config).read_bytes(), type=Report)
    except (FileNotFoundError, msgspec.DecodeError):
        report = None
    except OSError as error:
        raise Unavailable(f"{error.filename}: cannot be read: {error.strerror}") from None
    if report is None or not psutil.pid_exists(report.pid):
        raise Unavailable(f"the agent of {config.name} is not running; start it with `convoy host`")
    silent_s = time.time() - report.written_at
    if silent_s > STALE_S:
        raise Unavailable(f"the agent of {config.name} has reported nothing for {silent_s:.0f} s")
    return report
