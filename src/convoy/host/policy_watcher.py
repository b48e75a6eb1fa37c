"""Keeps a running host's policy up to date with its file, and with what its supplier's other hosts state."""

import asyncio
import logging
from collections import deque
from collections.abc import Iterable, Iterator
from pathlib import Path

from msgspec import msgpack, structs

from convoy.errors import Refused
from convoy.host.agent import Agent
from convoy.host.models import former
from convoy.host.owner import config as host_file
from convoy.host.owner.config import HostConfig
from convoy.text import listed, printable
from convoy.vault.access import in_thread
from convoy.wire.messages import offers
from convoy.wire.messages.access_policy import Shared, Statement, Terms
from convoy.wire.messages.hosting import Elsewhere

logger = logging.getLogger(__name__)

LIVE_KEYS = ("defaults", "policy", "scouts", "scout_cores", "exact_state")
_POLL_S = 0.5
_TOO_LONG = (
    f"it is closed, as the policies of all models take over {offers.MAX_STATEMENT_BYTES >> 20} MiB; "
    "use patterns in place of lists of names"
)


def by_model(shared: Iterable[Shared]) -> dict[str, frozenset[Terms]]:
    terms: dict[str, set[Terms]] = {}
    for each in shared:
        terms.setdefault(each.model, set()).add(each.terms)
    return {model: frozenset(each) for model, each in terms.items()}


def disagreements(config: HostConfig, model: str, shared: Iterable[Shared]) -> Iterator[str]:
    """A sentence for each way in which other hosts' terms for the model differ from this host's."""
    own = config.terms_of(model)
    hosts: dict[Terms, set[str]] = {}
    for each in shared:
        if each.model == model and each.terms != own:
            hosts.setdefault(each.terms, set()).update(each.hosts)
    for terms, names in hosts.items():
        keys = [
            f"{key} is {_shown(getattr(own, key))} here and {_shown(value)} there"
            for key, value in structs.asdict(terms).items()
            if value != getattr(own, key)
        ]
        yield f"its policy differs on {listed(sorted(names))}: {'; '.join(keys)}"


def _shown(value: object) -> str:
    if isinstance(value, tuple):
        return f"[{listed(value)}]"
    return "not set" if value is None else str(value).lower()


class Rulebook:
    """It changes the agent's `config` in place, so all who hold that see the policy in force."""

    def __init__(self, agent: Agent) -> None:
        self.problem: str | None = None  # why the file, or part of it, is not in force
        self.unstated: dict[str, str] = {}  # by model: why its policy could not be told to the brokers
        self._agent = agent
        self._config = agent.config
        self._heard: dict[str, Elsewhere] = {}  # by broker
        self._newest = Elsewhere([], None)  # from the best directory heard of, whose broker may have gone
        self._revision = 0
        self._earlier: Statement | None = None  # this host's, until the library has taken it in
        self._made: deque[int] = deque(maxlen=1024)  # hashes of its own statements, which brokers send back
        self._differences: set[str] = set()

    @property
    def shared(self) -> list[Shared]:
        """What any broker says counts, so one that lags cannot lift another host's limit.

        Only a directory that is known to be old does not, as it may have limits that were lifted since.
        """
        heard, position = [*self._heard.values(), self._newest], self._newest.position
        saved = [each for said in heard if said.position == position for each in said.shared]
        return list(dict.fromkeys([*saved, *(each for said in heard for each in said.unsaved)]))

    def offer(self) -> None:
        """Tells the brokers of this host's models and terms."""
        if self._config.close_misspelt(self._agent.library.held() or set()):
            self._put_in_force(self._config, self._config.elsewhere)
            return
        self._restate()
        self._agent.offer()

    def _restate(self) -> bool:
        """True if the brokers must be told. A host that cannot read its folder leaves its terms standing."""
        held, before = self._agent.library.held(), self._agent.statement
        if held is None:
            return False
        if self._earlier:
            self._agent.library.recall(self._earlier)
            self._earlier = None
        own = {model: self._config.terms_of(model) for model in sorted(held | self._config.policy.keys())}
        absent = tuple(sorted(own.keys() - held))
        terms = offers.stated(former.to_state(self._agent.library.former.terms, own) | own, absent)
        unstated = {model: _TOO_LONG for model in own if terms[model] is not own[model]}
        for model in sorted(unstated.keys() - self.unstated.keys()):
            logger.error("%s: %s", printable(model), _TOO_LONG)
        self.unstated = unstated
        builds = offers.named(former.in_order(self._agent.library.former.terms, terms), terms, absent)
        if before is None or (before.terms, before.absent, before.builds) != (terms, absent, builds):
            self._revision += 1
            self._agent.statement = Statement(self._revision, terms, absent, builds)
            self._made.append(hash(msgpack.encode(self._agent.statement)))
        self._agent.library.revision = self._revision
        shared = self.shared
        differences = {f"{m}: {text}" for m in held for text in disagreements(self._config, m, shared)}
        for text in sorted(differences - self._differences):
            logger.warning("%s. The stricter holds", text)
        self._differences = differences
        return self._agent.statement is not before

    def hear(self, broker: str, message: Elsewhere, connected: Iterable[str]) -> None:
        if message.own and not self._heard:  # it has told no broker anything in this life
            self._agent.has_restarted = True  # which an empty disk does not show
        self._heard = {name: self._heard[name] for name in connected if name in self._heard}
        self._heard[broker] = message
        if message.position >= self._newest.position:
            self._newest = message
        known, own = message.own, self._agent.statement
        if known:  # it may be from an earlier life of this host, which the next statement must go past
            self._revision = max(self._revision, known.revision)
            is_newer = self._earlier is None or known.revision > self._earlier.revision
            if is_newer and hash(msgpack.encode(known)) not in self._made:
                self._earlier = known
            if (
                own
                and known.revision >= own.revision
                and structs.replace(known, revision=own.revision) != own
            ):
                self._agent.statement = None
        elsewhere = by_model(self.shared)
        if elsewhere != self._config.elsewhere:
            self._put_in_force(self._config, elsewhere)
        elif self._restate():
            self._agent.offer()

    def _put_in_force(self, wanted: HostConfig, elsewhere: dict[str, frozenset[Terms]]) -> None:
        before = structs.replace(self._config)
        before.elsewhere = self._config.elsewhere
        for key in LIVE_KEYS:
            setattr(self._config, key, getattr(wanted, key))
        self._config.elsewhere = elsewhere
        self._agent.library.apply_policy()
        self.offer()
        self._agent.policy_changed(before)

    async def follow(self, path: Path) -> None:
        """A file that is half written may be valid, and laxer. So it counts once it is read twice alike."""
        last: HostConfig | str = ""
        while True:
            await asyncio.sleep(_POLL_S)
            found = await in_thread(lambda: _read(path))
            if found == last:
                self._take(found)
            last = found
            if self._restate():  # files may have come or gone that are not on offer
                self._agent.offer()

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
                self._put_in_force(found, self._config.elsewhere)
            waiting = [key for key in changed if key not in LIVE_KEYS]
            problem = f"restart the agent for the change to {listed(waiting)}" if waiting else None
        if problem and problem != self.problem:
            logger.error("%s", problem)
        self.problem = problem


def _read(path: Path) -> HostConfig | str:
    try:
        return host_file.load(path)
    except Refused as error:
        return str(error)
