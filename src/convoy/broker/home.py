"""A broker runs only at its home: the machine and the data folder where it last ran.

A backup that is started elsewhere has the real broker's name and key, so the cluster would believe all that
it says. Such a process only listens. If a broker of the cluster dials it, an operator has given the cluster
this address, so the broker has really moved. Copies dial no peer, so no number of them can wake each other.

A store from before the notes is at home if the address that the cluster has for it leads to this process.
"""

import asyncio
import hashlib
import itertools
import logging
import secrets
import socket
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import NoReturn

from convoy.broker.cluster.config import BrokerConfig
from convoy.broker.recover import old_directory
from convoy.broker.recover.old_store import OldStore
from convoy.errors import ConvoyError, Unavailable
from convoy.text import listed
from convoy.wire.link.dialer import knock
from convoy.wire.link.http import Request, Response
from convoy.wire.link.route import Route
from convoy.wire.link.server import listen
from convoy.wire.trust.identity import Credentials, Identity
from convoy.wire.trust.key_files import write_secret

log = logging.getLogger(__name__)

HOME_FILE = "home"
_STORE = "logs.sqlite"
_MACHINE_ID = Path("/etc/machine-id")
_POLL_S = 0.05
_CALL_AGAIN_S, _QUIET_TRIES = 1.0, 2


class Home:
    """It is noted beside both the store and the key, as either may be copied without the other."""

    def __init__(self, config: BrokerConfig) -> None:
        self._config = config
        self._files = [config.data / HOME_FILE, config.credentials / HOME_FILE]
        machine = _MACHINE_ID.read_bytes() if _MACHINE_ID.exists() else b""
        place = machine, socket.gethostname(), str(config.data.resolve())
        self._here = hashlib.sha256(repr(place).encode()).hexdigest().encode()

    def _notes(self) -> dict[Path, bytes]:
        notes = {}
        for path in self._files:
            with suppress(FileNotFoundError):
                notes[path] = path.read_bytes()
        return notes

    def settle(self) -> None:
        """Makes this the home. A full disk must not keep the broker down, so that is only logged."""
        notes = self._notes()
        for path in (each for each in self._files if notes.get(each) != self._here):
            try:
                write_secret(path, self._here)
            except OSError as error:
                log.error("cannot write %s, which tells this broker from a copy: %s", path, error.strerror)

    def _address(self) -> str | None:
        """The newest that the store has for this broker. The founders' list never learns of a move."""
        config = self._config
        with suppress(OSError, ConvoyError), ExitStack() as held:  # opening the store will say what is wrong
            for history in old_directory.read([OldStore(config.data / _STORE, None, held)]):
                if config.name in history.addresses:
                    return history.addresses[config.name]
        return config.brokers[config.name].address if config.name in config.brokers else None

    async def await_call(self, stop: asyncio.Event) -> None:
        """Returns at once at home. Elsewhere it returns when it has been dialled, or `stop` is set."""
        config, notes = self._config, self._notes()
        if any(note not in (self._here, b"") for note in notes.values()):
            doubt = "last ran on another machine or in another folder"
        elif not (notes or config.is_recovered) and (config.data / _STORE).exists():
            doubt = "has a store that does not say where it last ran, and has not been reached at its address"
        else:
            return
        why = (
            f"{config.name} {doubt}, so this may be a copy, and does nothing. To try or to restore a backup, "
            "use `convoy broker recover`. If the broker has moved, give the cluster its address with "
            "`convoy broker add`"
        )
        called, secret = asyncio.Event(), f"/{secrets.token_hex(16)}"

        def accept(caller: Identity) -> NoReturn:
            if caller.role == "broker" and caller.name != self._config.name:
                called.set()
            raise Unavailable(why)

        async def http(request: Request) -> Response:
            if request.path == secret:
                called.set()
            return Response(503, b"copy\n")

        async def call_itself(address: str | None) -> None:
            for tries in itertools.count(1):
                if address:
                    await knock(address, Route(config.proxy), secret)
                if tries == _QUIET_TRIES:
                    complain()
                await asyncio.sleep(_CALL_AGAIN_S)

        def complain() -> None:
            log.error(
                "%s. If all brokers are here with their newest data, and will never run anywhere else, "
                "put empty files at %s, and start it again",
                why, listed(map(str, self._files)),
            )  # fmt: skip

        if notes:
            complain()
        credentials = Credentials.load(self._config.credentials)
        with closing(await listen(self._config.listen, credentials, accept, http, public=self._config.tls)):
            calling = None if notes else asyncio.create_task(call_itself(self._address()))
            while not (called.is_set() or stop.is_set()):
                await asyncio.sleep(_POLL_S)
            if calling:
                calling.cancel()
