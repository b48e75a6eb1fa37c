"""A broker runs only at its home: the machine and the data folder where it last ran.

A backup that is started elsewhere has the real broker's name and key, so the cluster would believe all that
it says. Such a process only listens. If a broker of the cluster dials it, an operator has given the cluster
this address, so the broker has really moved. Copies never dial, so no number of them can wake each other.
"""

import asyncio
import hashlib
import logging
import socket
from contextlib import closing, suppress
from pathlib import Path
from typing import NoReturn

from convoy.broker.cluster.config import BrokerConfig
from convoy.errors import Unavailable
from convoy.text import listed
from convoy.wire.link.http import Request, Response
from convoy.wire.link.server import listen
from convoy.wire.trust.identity import Credentials, Identity
from convoy.wire.trust.key_files import write_secret

log = logging.getLogger(__name__)

HOME_FILE = "home"
_MACHINE_ID = Path("/etc/machine-id")
_POLL_S = 0.05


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

    async def await_call(self, stop: asyncio.Event) -> None:
        """Returns at once at home. Elsewhere it returns when a broker has dialled, or `stop` is set."""
        if not (foreign := [str(path) for path, note in self._notes().items() if note != self._here]):
            return
        why = (
            f"{self._config.name} last ran on another machine or in another folder, so this may be a "
            "copy, and does nothing. To try or to restore a backup, use `convoy broker recover`. "
            "If the broker has moved, give the cluster its address with `convoy broker add`"
        )
        log.error(
            "%s. If all brokers have moved with their newest data, and will never run at their old places, "
            "remove %s, and start it again",
            why,
            listed(foreign),
        )
        called = asyncio.Event()

        def accept(caller: Identity) -> NoReturn:
            if caller.role == "broker" and caller.name != self._config.name:
                called.set()
            raise Unavailable(why)

        async def http(request: Request) -> Response:
            return Response(503, b"copy\n")

        credentials = Credentials.load(self._config.credentials)
        with closing(await listen(self._config.listen, credentials, accept, http, public=self._config.tls)):
            while not (called.is_set() or stop.is_set()):
                await asyncio.sleep(_POLL_S)
