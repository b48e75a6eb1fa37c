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


def reopen(config: HostConfig, models: Sequence[str] | None, timeout_s: float = 60.0) -> list[str]:
    """None is all in the folder. Gives the labels of their builds, once the brokers have saved the act."""
    status_file.require_the_agents_user(config)
    deadline_s = time.monotonic() + timeout_s

    def wait(problem: str) -> None:
        if time.monotonic() > deadline_s:
            raise Unavailable(f"{problem}; see `convoy host status`")
        time.sleep(_POLL_S)

    try:
        builds = _builds(config, models)
        while unready := set(builds) - set((report := status_file.read(config)).files):
            wait(f"nothing was reopened, as {quoted(min(unready).partition('/')[0])} is not ready here")
        checked_file.write(status_file.order_file(config), status_file.Order(report.ticket, builds))
        try:
            while (now := status_file.read(config)).ticket == report.ticket or now.pid != report.pid:
                wait("the brokers have not confirmed it, though it may yet take effect")
        finally:
            status_file.order_file(config).unlink(missing_ok=True)
    except OSError as error:
        raise Refused(f"{error.filename}: {error.strerror}") from None
    return builds


def _builds(config: HostConfig, models: Sequence[str] | None) -> list[str]:
    """From the files themselves. The agent may not have seen yet that one was replaced."""
    files = scan(config.models)
    for model in models or ():
        if model not in files:
            raise Refused(f"{config.models} has no model {quoted(model)}{suggestion(model, sorted(files))}")
    return [f"{model}/{sha256_of(files[model][0])}" for model in sorted({*(models or files)})]
