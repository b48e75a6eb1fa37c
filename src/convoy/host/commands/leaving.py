"""`convoy host leave`: has the brokers forget this host, and deletes its key."""

import asyncio
from contextlib import suppress

from convoy.errors import ConvoyError, Unavailable
from convoy.host.links.allowed_addresses import Reach, route_to
from convoy.host.links.brokers import last_listed
from convoy.host.owner import status_file
from convoy.host.owner.config import HostConfig
from convoy.wire.link.channel import Link
from convoy.wire.link.dialer import dial
from convoy.wire.messages.access_policy import model_of
from convoy.wire.messages.hosting import Elsewhere
from convoy.wire.messages.leaving import Farewell, Leave
from convoy.wire.messages.stepping import ToHost
from convoy.wire.trust.identity import CERTIFICATE_FILE, KEY_FILE

_PATIENCE_S = 30.0


class _Caller:
    """One link, on which the host offers nothing."""

    def __init__(self, name: str) -> None:
        self.problem = "it did not answer"
        self.closed: set[str] = set()  # the models on which this host alone has set some terms
        self._name = name

    def connected(self, link: Link) -> None:
        link.send(Leave())

    def received(self, link: Link, message: ToHost) -> None:
        if isinstance(message, Elsewhere) and self._name in message.hosts and len(message.hosts) > 1:
            self.closed = {model_of(each.model) for each in message.shared if each.hosts == (self._name,)}
        elif isinstance(message, Farewell):
            self.problem = message.problem
            link.close()

    def disconnected(self, link: Link) -> None:
        pass


async def leave(config: HostConfig) -> list[str]:
    """Gives the models that go on being held to this host's policy."""
    status_file.require_the_agents_user(config)
    with status_file.locked(config, f"the agent of {config.name} is running; drain it, and stop it"):
        return await _tell_a_broker(config)


async def _tell_a_broker(config: HostConfig) -> list[str]:
    credentials, reach, problems = config.load_credentials(), Reach(config), []
    for name, address in (await last_listed(config.brokers, credentials) | config.brokers).items():
        caller = _Caller(config.name)
        try:
            link = await dial(name, address, credentials, caller, ToHost, route_to(name, config, reach))
        except ConvoyError as error:
            problems.append(str(error))
            continue
        with suppress(TimeoutError):
            await asyncio.wait_for(link.wait_closed(), _PATIENCE_S)
        link.close()
        if not caller.problem:
            for file in CERTIFICATE_FILE, KEY_FILE:
                (config.credentials / file).unlink()
            return sorted(caller.closed)
        problems.append(f"{name}: {caller.problem}")
    raise Unavailable("\n  ".join([f"no broker has confirmed that {config.name} has left", *problems[:5]]))
