"""`convoy host reopen`: makes this host's policy for some models that of the whole supplier."""

import time
from collections.abc import Sequence

from convoy.errors import Refused, Unavailable
from convoy.host.base import checked_file
from convoy.host.models.model_folder import scan
from convoy.host.models.vault_builds import sha256_of
from convoy.host.owner import status_file
from convoy.host.owner.config import HostConfig
from convoy.text import quoted, suggestion

_POLL_S = 0.1


def reopen(config: HostConfig, names: Sequence[str] | None, timeout_s: float = 60.0) -> status_file.Order:
    """None is all models that this host can offer from its folder. It ends once the brokers have saved it."""
    status_file.require_the_agents_user(config)
    deadline_s = time.monotonic() + timeout_s

    def wait(problem: str) -> None:
        if time.monotonic() > deadline_s:
            raise Unavailable(f"{problem}; see `convoy host status`")
        time.sleep(_POLL_S)

    def awaited(report: status_file.Report) -> set[str]:
        stuck = set(() if names else report.stuck)
        return {model for model, label in labels.items() if label not in report.files} - stuck

    try:
        labels = _subjects(config, names)
        while unready := awaited(report := status_file.read(config)):
            wait(f"nothing was reopened, as {quoted(min(unready))} is not ready here")
        ready = set(labels.values()).intersection(report.files)
        order = status_file.Order(report.ticket, sorted(ready))
        checked_file.write(status_file.order_file(config), order)
        try:
            while (now := status_file.read(config)).ticket == report.ticket or now.pid != report.pid:
                wait("the brokers have not confirmed it, though it may yet take effect")
        finally:
            status_file.order_file(config).unlink(missing_ok=True)
    except OSError as error:
        raise Refused(f"{error.filename}: {error.strerror}") from None
    return order


def _subjects(config: HostConfig, names: Sequence[str] | None) -> dict[str, str]:
    """Their builds' labels, by model. It reads the files, as the agent may not have seen one replaced."""
    files = scan(config.models)
    for name in names or ():
        if name not in files:
            raise Refused(f"{config.models} has no model {quoted(name)}{suggestion(name, sorted(files))}")
    return {model: f"{model}/{sha256_of(files[model][0])}" for model in names or files}
