"""Keeps a running host's policy up to date with its file, and with its supplier's closings."""

import asyncio
import contextlib
import logging
import secrets
import threading
import time
from collections.abc import Iterable
from functools import partial
from pathlib import Path

from msgspec import structs

from convoy.errors import Refused
from convoy.host.agent import Agent
from convoy.host.base import checked_file
from convoy.host.owner import closings, heard_closings, status_file
from convoy.host.owner import config as host_file
from convoy.host.owner.config import HostConfig
from convoy.host.owner.heard_closings import Heard
from convoy.host.owner.statement import OwnStatement
from convoy.text import listed, printable
from convoy.vault.access import in_thread
from convoy.wire.messages import offers
from convoy.wire.messages.access_policy import (
    Shared,
    Statement,
    Terms,
    by_subject,
    model_of,
    unlimited,
)
from convoy.wire.messages.hosting import Elsewhere

logger = logging.getLogger(__name__)

LIVE_KEYS = ("defaults", "policy", "scouts", "scout_cores", "exact_state", "shares")
_POLL_S = 0.5
_CALM_POLLS = 5  # while nothing changes, one poll in so many does more than compare the file's bytes
_TOO_LONG = (
    f"it is closed, as the policies of all models take over {offers.MAX_STATEMENT_BYTES >> 20} MiB; "
    "use patterns in place of lists of names"
)


def beyond_the_file(config: HostConfig, shared: Iterable[Shared]) -> dict[str, frozenset[Terms]]:
    """By subject, the terms that hold besides the host's own."""
    others = (each for each in shared if "/" in each.model or each.terms != config.terms_of(each.model))
    return {subject: frozenset(terms) for subject, terms in by_subject(others).items()}


class PolicyWatcher:
    """It changes the agent's `config` in place, so all who hold that see the policy in force."""

    def __init__(self, agent: Agent) -> None:
        self.problem: str | None = None  # why the file, or part of it, is not in force
        self.unstated: dict[str, str] = {}  # by model: why its policy could not be told to the brokers
        self.closed: dict[str, list[str]] = {}  # these two as in `status_file.Report`
        self.ticket = secrets.token_hex(8)
        self._has_order = False  # with that ticket
        self._agent = agent
        self._config = agent.config
        self._heard: dict[str, Elsewhere] = {}  # by broker
        self._newest = Elsewhere([], None)  # from the best directory heard of, whose broker may have gone
        self._last: Elsewhere | None = None  # from any broker
        self._logged: set[str] = set()
        self._own = OwnStatement()
        self._remembered = Heard("")
        self._stored: dict[str, Statement | Heard | None] = {}  # as in `_memories`
        self._order: status_file.Order | None = None
        self._has_work = threading.Event()
        self._disk_work: asyncio.Task[None] | None = None

    @property
    def _memories(self) -> dict[str, Statement | Heard | None]:
        """What its disk should have, by how the files' names begin."""
        return {"stated": self._own.memory, "heard": self._remembered}

    def _memory_files(self, kind: str) -> list[Path]:
        """Two, so that an old host.toml passes for no edit, whichever folder is restored with it."""
        config = self._config
        return [folder / f"{kind}-{config.name}" for folder in (config.credentials, config.data)]

    async def load(self, cluster: str) -> None:
        """Call it before the library's first refresh."""
        stated, heard = self._memory_files("stated"), self._memory_files("heard")
        self._own = OwnStatement(
            await in_thread(lambda: [checked_file.read(each, Statement) for each in stated])
        )
        self._remembered = heard_closings.at_start(
            cluster, await in_thread(lambda: [checked_file.read(each, Heard) for each in heard])
        )

    async def _use_data(self) -> None:
        """Stores its memory and reads orders. This is apart from `follow`, which no hung disk may hold up."""
        read_order = partial(checked_file.read, status_file.order_file(self._config), status_file.Order)
        for kind, memory in self._memories.items():
            if memory != self._stored.get(kind):
                with contextlib.suppress(OSError):  # it is tried again, and a lost memory opens nothing
                    await in_thread(partial(_write, self._memory_files(kind), memory))
                    self._stored[kind] = memory
        self._order = await in_thread(read_order)
        if self._order and self._order.ticket == self.ticket:
            self._has_work.set()

    @property
    def is_settled(self) -> bool:
        """Whether its memory is on its disk, and all that it opens is in force."""
        is_stored = all(memory == self._stored.get(kind) for kind, memory in self._memories.items())
        return is_stored and not self._own.is_opening

    @property
    def problems(self) -> dict[str, str]:
        """By model or build: why the policy keeps it off offer."""
        return dict.fromkeys(sorted(self._agent.library.overruled), closings.OVERRULED) | self.unstated

    @property
    def shared(self) -> list[Shared]:
        """The closings in force here."""
        return list(dict.fromkeys([*self._said(), *self._remembered.brought]))

    def _said(self) -> tuple[Shared, ...]:
        """What any broker says counts, so one that lags cannot lift a closing.

        Only a directory that is known to be old does not, as it may have limits that were lifted since.
        """
        heard, newest = self._sayings().values(), self._newest.position
        saved = [each for said in heard if said.position == newest for each in said.shared]
        return tuple(dict.fromkeys([*saved, *(each for said in heard for each in said.unsaved)]))

    def _sayings(self) -> dict[int, Elsewhere]:
        """What the brokers say, by identity. Nearly all say the same, and `hear` keeps that once."""
        return {id(said): said for said in (*self._heard.values(), self._newest)}

    def offer(self) -> None:
        """Tells the brokers of this host's models and terms."""
        if not self._update():
            self._agent.offer()

    def hear(self, broker: str, message: Elsewhere, connected: Iterable[str]) -> None:
        if message.own and not self._heard:  # it has told no broker anything in this life
            self._agent.has_restarted = True  # which an empty disk does not show
        before, last = self._sayings(), self._last
        self._last = message = next((said for said in before.values() if said == message), message)
        self._heard = {name: self._heard[name] for name in connected if name in self._heard}
        self._heard[broker] = message
        if message.position >= self._newest.position:
            self._newest = message
        if message.own:
            self._own.hear(message.own, is_saved=message.own.revision == message.saved_revision)
        if message is not last or before.keys() != self._sayings().keys():
            self._remember()
            self._update()

    def _remember(self) -> None:
        if self._newest.position >= self._remembered.position:  # or it knows more than these brokers do
            brought = () if self._newest.saved_revision else self._remembered.brought
            self._remembered = Heard(self._remembered.cluster, self._newest.position, self._said(), brought)

    def reopen(self, builds: Iterable[str]) -> None:
        """Lifts all the closings that it has heard of, for these builds and their models. See `Order`."""
        for label in builds:
            logger.info("%s is reopened on this host's terms", printable(label))
            self._own.reopen(label, self._newest.position)
        self._update()

    def _update(self, wanted: HostConfig | None = None) -> bool:
        """Puts the closings in force, and any `wanted` policy. True if it has made an offer."""
        config, library, shared = self._config, self._agent.library, self.shared
        before = structs.replace(config)
        before.elsewhere = config.elsewhere
        for key in LIVE_KEYS if wanted else ():
            setattr(config, key, getattr(wanted, key))
        is_misspelt = config.close_misspelt(library.held() or set())
        config.elsewhere = beyond_the_file(config, shared)
        has_new_files = library.hear_files(self._newest.files)
        if has_changed := bool(
            wanted or is_misspelt or has_new_files or config.elsewhere != before.elsewhere
        ):
            library.apply_policy()
        has_news, overruled = self._restate(), library.overruled
        if own := self._own.current:
            library.overruled = closings.overruled(own, self._newest.saved_revision, by_subject(shared))
            self._note_closed(own, shared)
        if has_news := has_news or has_changed or library.overruled != overruled:
            self._agent.offer()
        if has_changed:
            self._agent.policy_changed(before)
        if has_news or not self.is_settled:
            self._has_work.set()
        return has_news

    def _restate(self) -> bool:
        """True if the brokers must be told. A host that cannot read its folder leaves its terms standing."""
        config, library = self._config, self._agent.library
        if (held := library.held()) is None:
            return False
        own = {model: config.terms_of(model) for model in sorted(held | config.policy.keys())}
        absent, (files, replaced) = tuple(sorted(own.keys() - held)), library.builds()
        usual = {model: unlimited(terms) for model, terms in own.items()}
        unusual = {label: terms for label, terms in replaced.items() if terms != usual.get(model_of(label))}
        terms = offers.stated(unusual | own, absent)
        unstated = {model: _TOO_LONG for model in own if terms[model] is not own[model]}
        for model in sorted(unstated.keys() - self.unstated.keys()):
            logger.error("%s: %s", printable(model), _TOO_LONG)
        self.unstated = unstated
        present = Statement(0, terms, absent, tuple(sorted(replaced)), tuple(sorted(files)), losses=0)
        present = structs.replace(present, brought=self._remembered.brought)
        # An edit opens nothing before a look at the folder, where a file may just have been replaced.
        is_new = self._own.restate(present, config.terms_of, may_open=library.has_looked)
        self._agent.statement = self._own.current
        return is_new

    def _note_closed(self, own: Statement, shared: list[Shared]) -> None:
        of_model: dict[str, list[Shared]] = {}
        for each in shared:
            if each.model in self._config.elsewhere:
                of_model.setdefault(model_of(each.model) or each.model, []).append(each)
        self.closed = {}
        for label in own.files or ():
            model = model_of(label)
            for text in closings.limits(self._config, label, of_model[model]) if model in of_model else ():
                self.closed.setdefault(model, []).append(text)
        if not self._own.is_opening:  # else its own earlier terms are about to go
            lines = {f"{printable(model)}: {text}" for model, texts in self.closed.items() for text in texts}
            for line in sorted(lines - self._logged):
                logger.warning("%s", line)
            self._logged = lines

    async def follow(self, path: Path) -> None:
        """A file that is half written may be valid, and laxer. So it counts once it is read twice alike."""
        last: HostConfig | str = ""
        text = None
        while True:
            order = self._order
            text, found = await in_thread(partial(self._read_later, path, text))
            if found == last:
                self._take(found)
                self._obey(order)  # it was read first, so an edit from before the command is in force
            else:
                self._has_work.set()
            last = found
            self._update()  # files may have come or gone that are not on offer
            if not self._disk_work or self._disk_work.done():
                self._disk_work = asyncio.create_task(self._use_data())

    def _read_later(self, path: Path, text: bytes | None) -> tuple[bytes | None, HostConfig | str]:
        """After one poll if there is work or the file's text has changed, and otherwise after several."""
        for _ in range(_CALM_POLLS):
            time.sleep(_POLL_S)
            if (new_text := _text(path)) != text or self._has_work.is_set():
                break
        self._has_work.clear()
        return new_text, _read(path)

    def _obey(self, order: status_file.Order | None) -> None:
        if self._has_order and not self._own.is_opening:
            self.ticket, self._has_order = secrets.token_hex(8), False
        if order and order.ticket == self.ticket and self._heard and not self._has_order:
            self._has_order = True
            self.reopen(order.builds)

    def _take(self, found: HostConfig | str) -> None:
        self._agent.library.policy_is_unread = isinstance(found, str)
        if isinstance(found, str):
            problem: str | None = f"{found}. The policy from before this change still holds"
        else:
            found = structs.replace(found)
            found.close_misspelt(self._agent.library.held() or set())
            changed = [k for k in found.__struct_fields__ if getattr(found, k) != getattr(self._config, k)]
            if set(changed) & set(LIVE_KEYS):
                logger.info("the policy has changed")
                self._update(found)
            waiting = [key for key in changed if key not in LIVE_KEYS]
            problem = f"restart the agent for the change to {listed(waiting)}" if waiting else None
        if problem and problem != self.problem:
            logger.error("%s", problem)
        self.problem = problem


def _write(paths: list[Path], memory: Statement | Heard | None) -> None:
    for path in paths:
        checked_file.write(path, memory)


def _text(path: Path) -> bytes | None:
    with contextlib.suppress(OSError):
        return path.read_bytes()
    return None


def _read(path: Path) -> HostConfig | str:
    try:
        return host_file.load(path)
    except Refused as error:
        return str(error)
