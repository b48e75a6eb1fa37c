"""Which brokers a host dials: from its file, from the lists that brokers send, and over a restart."""

import logging
from contextlib import suppress
from functools import partial

import msgspec
from msgspec import Struct

from convoy.vault.access import in_thread
from convoy.wire.messages.hosting import Brokers
from convoy.wire.trust.identity import Credentials
from convoy.wire.trust.key_files import write_secret

log = logging.getLogger(__name__)

_MOST_FORMER = 16


class Learnt(Struct, frozen=True):
    """The newest proven list. It is stored, so a field may be added but never changed."""

    version: tuple[int, int, int] = (-1, -1, -1)
    addresses: dict[str, str] = {}
    former: dict[str, str] = {}  # of earlier lists, the latest last. A restore may bring these back


class BrokerBook:
    """While a linked broker stands by the newest proven list, that is all. Otherwise any known one may be."""

    def __init__(self, own: dict[str, str]) -> None:
        """`own` are the brokers of the host's file."""
        self.learnt = Learnt()
        self._own = own
        self._heard: dict[str, Brokers] = {}  # by broker, on its present link

    def hear(self, broker: str, message: Brokers) -> None:
        self._heard[broker] = message
        if message.proven and message.addresses and message.version > self.learnt.version:
            known = self.learnt.former | self.learnt.addresses
            former = [(name, at) for name, at in known.items() if name not in message.addresses]
            self.learnt = Learnt(message.version, message.addresses, dict(former[-_MOST_FORMER:]))

    def lose(self, broker: str) -> None:
        self._heard.pop(broker, None)

    def to_dial(self) -> dict[str, str]:
        """An address in the host's file is the owner's choice, so it stands."""
        learnt = self.learnt
        if any(each.proven and each.version == learnt.version for each in self._heard.values()):
            return {name: self._own.get(name, at) for name, at in learnt.addresses.items()}
        heard = sorted(self._heard.values(), key=lambda each: each.version)
        listed = {name: at for each in heard for name, at in each.addresses.items()}
        return learnt.former | listed | learnt.addresses | self._own


class BrokerFile:
    """Keeps what a book has learnt beside the credentials, which outlive an emptied data folder."""

    def __init__(self, book: BrokerBook, credentials: Credentials) -> None:
        self._book = book
        self._path = credentials.folder / f"brokers-{credentials.cluster}"
        self._stored = self._tried = book.learnt

    async def load(self) -> None:
        """Raises OSError."""
        try:
            found = msgspec.msgpack.decode(await in_thread(self._path.read_bytes), type=Learnt)
            self._book.learnt = self._stored = found
        except FileNotFoundError:
            pass
        except msgspec.DecodeError as error:
            log.error("%s is damaged, so the host begins with the brokers of its file: %s", self._path, error)

    async def save(self) -> None:
        """Call it every few seconds."""
        if (learnt := self._book.learnt) is self._stored:
            return
        try:
            await in_thread(partial(write_secret, self._path, msgspec.msgpack.encode(learnt)))
            self._stored = learnt
        except OSError as error:
            if learnt is not self._tried:
                log.error("cannot note the brokers in %s: %s", self._path, error.strerror)
            self._tried = learnt


async def last_listed(own: dict[str, str], credentials: Credentials) -> dict[str, str]:
    """For commands that dial in the agent's place: the list that it last learnt, or else the file's `own`."""
    book = BrokerBook(own)
    with suppress(OSError):
        await BrokerFile(book, credentials).load()
    return {name: own.get(name, at) for name, at in book.learnt.addresses.items()} or own
