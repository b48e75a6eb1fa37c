"""The interfaces that hosts have sent this broker. Each is judged once, and held once for all its hosts."""

import logging
from collections import defaultdict
from dataclasses import dataclass, field

from msgspec import MsgspecError, msgpack, structs

from convoy.broker.base import own_hosts
from convoy.errors import Refused
from convoy.scenario.model import limits, own_models
from convoy.scenario.model.interface import Interface
from convoy.text import quoted
from convoy.wire.link.parcels import decode_if_it_fits
from convoy.wire.messages.hosting import Build, Offered, OfferHeard
from convoy.wire.messages.offers import (
    LISTING_BYTES,
    MAX_MODELS,
    MAX_NAMING_CHARACTERS,
    Kept,
    Malformed,
    OfferBudget,
    build_of,
    kept,
    weigh,
)

logger = logging.getLogger(__name__)

SUPPLIER_BYTES = 1 << 30  # for the offers of all one supplier's hosts. No other supplier can use it up

Version = bytes
"""An encoded Interface. Comparing these is quick, and holds even where a start value is NaN."""


@dataclass(slots=True, eq=False)
class _Held:
    """An interface that was found sound."""

    version: Version
    bare: Interface  # these two as in `Kept`
    encoded_outputs: bytes
    hosts: int = 0

    @property
    def cost_bytes(self) -> int:
        """Of one more host that offers it."""
        return LISTING_BYTES + (0 if self.hosts else len(self.version) + len(self.encoded_outputs))


@dataclass(slots=True)
class _Stock:
    """Of one supplier."""

    held: dict[Version, _Held] = field(default_factory=dict)
    used_bytes: int = 0


@dataclass(slots=True)
class _Account:
    """Of one host, since it connected."""

    supplier: str
    held: set[_Held] = field(default_factory=set)  # of its last offer, and sent since
    latest: dict[Build, _Held] = field(default_factory=dict)  # of those
    budget: OfferBudget = field(default_factory=OfferBudget)  # what has come of its next offer
    gathered: dict[_Held, None] = field(default_factory=dict)  # likewise, in the same order
    lacking: list[Build] = field(default_factory=list)  # left out, which the host has yet to hear


class OfferStore:
    """Its methods raise Refused for what no host sends. A model that is past a limit is left out."""

    def __init__(self) -> None:
        self._stocks: defaultdict[str, _Stock] = defaultdict(_Stock)
        self._accounts: dict[str, _Account] = {}

    def shared(self, supplier: str, version: Version) -> Version:
        """The equal one that is held here, if any. Comparing an object with itself takes no time."""
        held = self._stocks[supplier].held.get(version)
        return held.version if held else version

    def take_ahead(self, supplier: str, host: str, encoded: list[bytes]) -> None:
        account, problems = self._accounts.setdefault(host, _Account(supplier)), []
        for data in encoded:
            known = self._stocks[supplier].held.get(data)
            if problem := self._take(account, known.bare if known else _decoded(data), known):
                problems.append(problem)
        _warn(host, problems)

    def gather(self, supplier: str, host: str, models: list[Offered]) -> None:
        """Takes more models of the host's next offer."""
        account, problems = self._accounts.setdefault(host, _Account(supplier)), []
        for offered in models:
            problem = None if offered.sent_ahead else self._take(account, offered.interface)
            held = account.latest.get(build := build_of(offered.interface))
            if held and held not in account.gathered:
                fields = structs.asdict(structs.replace(offered, interface=held.bare, sent_ahead=False))
                try:
                    account.budget.add(
                        Kept(**fields, encoded_outputs=held.encoded_outputs), len(held.version)
                    )
                    account.gathered[held] = None
                except Refused as error:
                    problem = f"{quoted(build[0])}: {error}"
            if problem:
                problems.append(problem)
            if (
                not held
                and len(account.lacking) < MAX_MODELS
                and sum(map(len, build)) <= MAX_NAMING_CHARACTERS
            ):
                account.lacking.append(build)
        _warn(host, problems)

    def finish(self, host: str) -> list[tuple[Offered, Version]]:
        """Gives what was gathered, each model as it is `Kept`, and drops all else that the host has sent."""
        before = self._accounts[host]
        self._release(before.supplier, before.held - before.gathered.keys())
        latest = {build_of(each.bare): each for each in before.gathered}
        self._accounts[host] = _Account(before.supplier, set(before.gathered), latest, lacking=before.lacking)
        return list(zip(before.budget.models, (each.version for each in before.gathered), strict=True))

    def answer(self, supplier: str, host: str) -> OfferHeard:
        account = self._accounts.setdefault(host, _Account(supplier))
        lacking, account.lacking = account.lacking, []
        return OfferHeard(lacking, _quota_bytes(supplier) - self._stocks[supplier].used_bytes)

    def forget(self, host: str) -> None:
        if account := self._accounts.pop(host, None):
            self._release(account.supplier, account.held)

    def _take(self, account: _Account, interface: Interface, held: _Held | None = None) -> str | None:
        """Gives why it is left out, if it is. What came earlier for its build no longer counts either way."""
        if interface.supplier != account.supplier:
            raise Refused(f"a host of {account.supplier} offered a model of {quoted(interface.supplier)}")
        if own_models.is_own(account.supplier) and not held:
            own_hosts.require_private(interface)
        stock = self._stocks[account.supplier]
        account.latest.pop(build_of(interface), None)
        try:
            held = held or _judged(stock, interface)
            if held not in account.held:
                total_bytes = stock.used_bytes + held.cost_bytes
                limits.require(
                    total_bytes, _quota_bytes(account.supplier), "bytes of offers on all one supplier's hosts"
                )
                stock.used_bytes, stock.held[held.version] = total_bytes, held
                held.hosts += 1
                account.held.add(held)
        except Malformed:
            raise
        except Refused as error:
            return f"{quoted(interface.name)}: {error}"
        account.latest[build_of(held.bare)] = held
        return None

    def _release(self, supplier: str, unused: set[_Held]) -> None:
        stock = self._stocks[supplier]
        for held in unused:
            held.hosts -= 1
            stock.used_bytes -= held.cost_bytes
            if not held.hosts:
                del stock.held[held.version]


def _quota_bytes(supplier: str) -> int:
    return own_hosts.OFFER_BYTES if own_models.is_own(supplier) else SUPPLIER_BYTES


def _decoded(data: bytes) -> Interface:
    try:
        (interface,) = decode_if_it_fits(lambda data: [msgpack.decode(data, type=Interface)], data)
    except (ValueError, RecursionError, MsgspecError) as error:
        raise Malformed(f"a malformed interface: {str(error)[:200]!r}") from None
    assert isinstance(interface, Interface)
    return interface


def _judged(stock: _Stock, interface: Interface) -> _Held:
    if known := stock.held.get(version := msgpack.encode(interface)):
        return known
    weigh(interface)
    return _Held(bytes(memoryview(version)), *kept(interface))  # the encoder leaves up to half as much spare


def _warn(host: str, problems: list[str]) -> None:
    if problems:
        logger.warning("%d models of %s are left out, such as %s", len(problems), host, problems[0])
