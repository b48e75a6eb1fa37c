"""Which models exist: what connected hosts offer, over what the directory remembers."""

import functools
import logging
from collections import ChainMap, Counter
from collections.abc import Container, Iterable, Iterator, Mapping
from itertools import chain, islice, permutations
from operator import is_not
from typing import NamedTuple

import msgspec

from convoy.broker.base.tasks import Tasks
from convoy.broker.directory import catalogue_limit
from convoy.broker.directory.entries import ModelKnown, Seconded
from convoy.broker.directory.offer_store import OfferStore, Version
from convoy.broker.directory.state import Directory
from convoy.broker.directory.statements import Statements
from convoy.errors import Refused
from convoy.scenario.model import limits, own_models, platforms
from convoy.scenario.model.interface import Interface
from convoy.text import quoted
from convoy.wire.messages.access_policy import EVERYONE, Names, Terms, narrowed
from convoy.wire.messages.hosting import Offer, Offered
from convoy.wire.messages.offers import MAX_MODELS, MAX_WHOLE_STATEMENT_BYTES

logger = logging.getLogger(__name__)

_Entry = tuple[str, Version, bool]  # of an offer: model, version, current

_REMEMBERED_VERSIONS = 8
_REMEMBERED_PLATFORMS = 32
_SLICE_BYTES = 256 << 10
_decode_customers = msgspec.msgpack.Decoder(Names | None).decode


class _Narrowed(NamedTuple):
    """A version once all terms hold. It stays encoded, as its objects would take up to 20 times as much."""

    whole: Version
    for_customers: Version  # who else may run a model is its owner's business
    customers: bytes | None  # their encoded names. None is everyone

    def is_open(self, customer: str | None) -> bool:
        if customer is None or self.customers is None:
            return True
        return customer in msgspec.msgpack.decode(self.customers, type=Names)


def _apply(version: Version, terms: tuple[Terms, ...]) -> _Narrowed | None:
    interface = msgspec.msgpack.decode(version, type=Interface)
    try:
        interface = narrowed(interface, terms)
    except Refused as error:
        logger.warning("%s is left out: %s", quoted(interface.model), error)
        return None
    if (whole := msgspec.msgpack.encode(interface)) == version:
        whole = version  # frees the copy
    if interface.customers is None:
        return _Narrowed(whole, whole, None)
    for_customers = msgspec.msgpack.encode(msgspec.structs.replace(interface, customers=None))
    return _Narrowed(whole, for_customers, msgspec.msgpack.encode(interface.customers))


def _entry(offered: Offered) -> _Entry:
    return offered.interface.model, msgspec.msgpack.encode(offered.interface), offered.current


class _Build(msgspec.Struct):
    """Of an Interface. Decoding this skips the variables."""

    sha256: str
    platform: str
    customers: msgspec.Raw = msgspec.Raw(msgspec.msgpack.encode(None))


class Catalogue:
    """The models that this broker knows of, and which of them a customer may use."""

    def __init__(self, directory: Directory) -> None:
        self._directory = directory
        self.statements = Statements(directory)
        self.offers = OfferStore()
        self._narrowed: dict[Version, tuple[tuple[Terms, ...], _Narrowed | None]] = {}
        self._builds: dict[Version, _Build] = {}  # as `versions` compares them several times a second
        self._offers: dict[str, list[_Entry]] = {}  # by host
        self._current: dict[str, Counter[Version]] = {}  # by model: how many hosts call a version current
        self._offered: dict[str, Counter[Version]] = {}
        self._stand_ins: dict[
            str, dict[str, Version]
        ] = {}  # by model and host: current for want of a successor
        self._coming: dict[str, set[tuple[str, str]]] = {}  # by host: models and hashes, soon on offer again
        self._unoffered: dict[
            str, tuple[str, dict[str, int]]
        ] = {}  # by host: its supplier, and as in `Offer`
        self._draining: set[str] = set()  # hosts
        self._drained: Counter[Version] = Counter()  # how many of those call a version current
        self._withdrawn: set[Version] = set()  # by a host that is up, while the directory has them
        self._pending: dict[str, tuple[Version, ...]] = {}  # until the directory has the model

    @property
    def _known(self) -> Mapping[str, tuple[Version, ...]]:
        """Every model that was ever offered, whether or not its hosts are still there."""
        return ChainMap(self._directory.suppliers.models, self._pending)

    def _recorded(self, model: str) -> tuple[Version, ...]:
        """The directory's versions. It is made to share those on offer, so each is compared only once."""
        models, supplier = self._directory.suppliers.models, catalogue_limit.supplier_of(model)
        shared = tuple(self.offers.shared(supplier, version) for version in models.get(model, ()))
        if any(map(is_not, shared, models.get(model, ()))):
            models[model] = shared
        return shared

    def hear(self, supplier: str, host: str, last: Offer) -> Offer:
        """Takes the end of an offer, and gives the whole, with each model as it is `Kept`."""
        limits.require(
            len(msgspec.msgpack.encode(last.statement)), MAX_WHOLE_STATEMENT_BYTES, "bytes of policy"
        )
        self.offers.gather(supplier, host, last.models)
        whole = self.offers.finish(host)
        entries = [(offered.interface.model, version, offered.current) for offered, version in whole]
        if last.statement:
            self.statements.hear(supplier, host, last.statement)
        before = self._offers.get(host, [])
        self._replace(host, entries, {f"{supplier}/{name}" for name in last.unready})
        if last.unoffered:
            self._unoffered[host] = supplier, dict(islice(last.unoffered.items(), MAX_MODELS))
        if last.coming:
            self._coming[host] = {(f"{supplier}/{name}", sha256) for name, sha256 in last.coming}
        self._withdrawn |= {version for _, version, _ in before}
        self._withdrawn &= {
            version
            for model in self._directory.suppliers.models
            for version in self._recorded(model)
            if version not in self._offered.get(model, ())
        }
        return msgspec.structs.replace(last, models=[offered for offered, _ in whole])

    def offer(self, host: str, models: list[Offered]) -> None:
        """Replace what a host offers. A lost host offers nothing."""
        self.offers.forget(host)
        self._replace(host, [_entry(offered) for offered in models])

    def note_draining(self, host: str, draining: bool) -> None:
        if draining != (host in self._draining):
            self._draining ^= {host}
            self._count_drained()

    def _count_drained(self) -> None:
        offers = (entry for host in self._draining for entry in self._offers.get(host, ()))
        self._drained = Counter(version for _, version, current in offers if current)

    def _replace(self, host: str, entries: list[_Entry], unready: Container[str] = ()) -> None:
        self._coming.pop(host, None)
        self._unoffered.pop(host, None)
        for model, _, _ in self._offers.get(host, ()):
            if self._stand_ins.get(model, {}).pop(host, None) and not self._stand_ins[model]:
                del self._stand_ins[model]
        for model, version, current in entries:
            if current and model in unready:
                self._stand_ins.setdefault(model, {})[host] = version
        self._count(self._offers.pop(host, []), -1)
        if entries:
            self._offers[host] = entries
            self._count(entries, +1)
        if host in self._draining:
            self._count_drained()
        unrecorded = (self._pending.keys() | self._current.keys()) - self._directory.suppliers.models.keys()
        self._pending = dict(catalogue_limit.fitting(self._offered_first(unrecorded)))
        held = {v for table in (self._offered, self._known) for versions in table.values() for v in versions}
        self._narrowed = {version: self._narrowed[version] for version in held if version in self._narrowed}
        self._builds = {version: self._builds[version] for version in held if version in self._builds}

    def _offered_first(self, models: Iterable[str]) -> Iterator[tuple[str, catalogue_limit.Versions]]:
        """With the versions that are worth remembering. A customer's own model is known only while hosted."""
        for model in sorted(models, key=lambda model: (model not in self._current, model)):
            if not own_models.is_own(model) and (versions := self.versions(model)):
                yield model, versions[:_REMEMBERED_VERSIONS]

    def forget_unoffered(self, supplier: str) -> None:
        """Of a supplier one of whose hosts was revoked, so that the directory does not learn them now."""
        for model in self._pending.keys() - self._current.keys():
            if catalogue_limit.supplier_of(model) == supplier:
                del self._pending[model]

    def _count(self, offers: list[_Entry], change: int) -> None:
        for model, version, current in offers:
            for table in (self._offered, self._current) if current else (self._offered,):
                counts = table.setdefault(model, Counter())
                counts[version] += change
                if not counts[version]:
                    del counts[version]
                if not counts:
                    del table[model]

    def versions(self, model: str) -> tuple[Version, ...]:
        """The current version, then those that a scenario can pin.

        The known current version stays so while any host calls it current, so that hosts that disagree
        (in the middle of a roll-out, or on two platforms) do not make it flap. If all those hosts
        are draining, it yields to the same build on a host that would take a run. It also yields
        once it is outvoted, so that a faulty host gains nothing by probing first.
        """
        known = self._recorded(model)
        votes, offered = self._current.get(model), self._offered.get(model, Counter())
        if votes and known and model in self._stand_ins:
            votes = votes - self._outdated(model, self._build(known[0]))
        if votes and len(votes) > 1:  # a host with a closed build's file must not close the model
            votes = Counter({v: n for v, n in votes.items() if not self._is_held_back(model, v)}) or votes
        if not votes:
            return self._known.get(model, ())
        sound = votes.keys() - self._outvoted(model, votes)
        current = known[0] if known and known[0] in sound else max(sound, key=lambda v: (votes[v], v))
        if votes[current] == self._drained[current]:
            serving = {v: count - self._drained[v] for v, count in votes.items() if count > self._drained[v]}
            alike = [version for version in serving if self._build(version) == self._build(current)]
            current = max(alike, key=lambda v: (serving[v], v), default=current)
        others = sorted({*offered, *self._returning(model)} - {current})
        if len(others) > 1:  # a pin takes the first that fits
            others.sort(key=self._outvoted(model, offered).__contains__)
        return (current, *others)

    def _outvoted(self, model: str, votes: Counter[Version]) -> set[Version]:
        """Those whose probe's rows fewer hosts give than others. Rows that two once gave win a tie."""
        if len(votes) < 2:
            return set()
        seconded = self._directory.suppliers.seconded.get(model, ())
        ranks = {key: (count, key in seconded) for key, count in self._hosts_by_platform(votes).items()}
        lost = {
            own
            for own, other in permutations(ranks, 2)
            if ranks[own] < ranks[other] and own[0] == other[0] and platforms.dispute(own[1], other[1])
        }
        return {version for version in votes if self._platform(version) in lost}

    def _hosts_by_platform(self, votes: Counter[Version]) -> Counter[tuple[str, str]]:
        hosts: Counter[tuple[str, str]] = Counter()
        for version, count in votes.items():
            hosts[self._platform(version)] += count
        return hosts

    def _platform(self, version: Version) -> tuple[str, str]:
        """After its build's hash."""
        build = self._decoded(version)
        return build.sha256, build.platform

    def current_build(self, model: str) -> str:
        """Its hash, or "" for a model that is unknown."""
        return next(map(self._build, self.versions(model)), "")

    def _build(self, version: Version) -> str:
        return self._decoded(version).sha256

    def _decoded(self, version: Version) -> _Build:
        if version not in self._builds:
            self._builds[version] = build = msgspec.msgpack.decode(version, type=_Build)
            build.customers = build.customers.copy()  # or it would keep this copy of the version alive
        return self._builds[version]

    def _terms(self, model: str, version: Version) -> tuple[tuple[Terms, ...], tuple[Terms, ...]]:
        """Those of the model, and those of this build alone."""
        supplier, _, name = model.partition("/")
        terms_of = functools.partial(self.statements.terms, supplier)
        return terms_of(name), terms_of(f"{name}/{self._build(version)}")

    def _is_held_back(self, model: str, version: Version) -> bool:
        of_model, of_build = self._terms(model, version)
        return not all(any(each.is_within(kept) for each in of_model) for kept in of_build)

    def _returning(self, model: str) -> list[Version]:
        """The known versions whose builds no host offers just now, though one is about to."""
        absent = set(self._directory.suppliers.models.get(model, ())) - self._offered[model].keys()
        if not (absent and self._coming):
            return []
        offered = {self._build(version) for version in self._offered[model]}
        builds = {version: build for version in absent if (build := self._build(version)) not in offered}
        return [v for v, build in builds.items() if any((model, build) in of for of in self._coming.values())]

    def _outdated(self, model: str, current: str) -> Counter[Version]:
        """A host that was down while a build was replaced stands in with the old one."""
        return Counter(
            version for version in self._stand_ins[model].values() if self._build(version) != current
        )

    def news(self) -> Iterator[ModelKnown | Seconded]:
        """What the directory lacks or should forget. A version that merely went out of reach is no news."""
        for model, versions in catalogue_limit.fitting(
            self._offered_first(self._current.keys() | self._pending.keys())
        ):
            known = self._directory.suppliers.models.get(model, ())
            if known[:1] != versions[:1] or not set(versions) <= set(known) or self._lost_one(model, known):
                yield ModelKnown(model, versions, len(self._directory.identities.revocations))
            if len(self._offers) > 1 and (seconded := self._newly_seconded(model)):
                yield seconded

    def _newly_seconded(self, model: str) -> Seconded | None:
        """Those that have lost their hosts stay, or an outvoted host would win by outlasting them."""
        hosts = self._hosts_by_platform(self._offered.get(model, Counter()))
        shared = sorted(key for key, count in hosts.items() if count > 1 and platforms.has_rows(key[1]))
        recorded = self._directory.suppliers.seconded.get(model, ())
        kept = (*dict.fromkeys([*shared, *recorded]),)[:_REMEMBERED_PLATFORMS]
        return None if set(kept) <= set(recorded) else Seconded(model, kept)

    def _lost_one(self, model: str, known: tuple[Version, ...]) -> bool:
        """Whether one of these versions is on offer no longer, and not just for want of a link."""
        if model not in self._current or not (missing := set(known) - set(self.versions(model))):
            return False
        supplier, _, name = model.partition("/")
        stated = self._directory.suppliers.statements.get(supplier, {})
        holders = {
            host
            for host, statement in stated.items()
            if name in statement.terms and name not in statement.absent
        }
        return bool(missing & self._withdrawn) or (bool(holders) and holders <= self._offers.keys())

    def open_to(self, customer: str | None) -> list[str]:
        """The models that `visible` may give, in order. This decodes no variables."""
        models, held_by = (
            sorted(self._known.keys() | self._current.keys()),
            functools.cache(self.statements.held),
        )

        def is_open(model: str) -> bool:
            supplier, _, name = model.partition("/")
            if (held := held_by(supplier)) is not None and name not in held:
                return False  # no host holds it any more, so nobody could take back what it last allowed
            return any(admits(model, version) for version in self.versions(model)[:1])

        def admits(model: str, version: Version) -> bool:
            own = _decode_customers(self._decoded(version).customers)
            lists = [own, *(each.customers for each in chain(*self._terms(model, version)))]
            return all(names is None or customer in names or EVERYONE in names for names in lists)

        return models if customer is None else list(filter(is_open, models))

    def size_bytes(self, model: str) -> int:
        return sum(map(len, self.versions(model)))

    async def apply_terms(self, tasks: Tasks, models: Iterable[str]) -> None:
        """Does in slices what the next `visible` would do at once, which for large models takes seconds."""
        size_bytes = 0
        for model in models:
            for version in self.versions(model):
                before = self._narrowed.get(version)
                self._narrow(model, version)
                size_bytes += len(version) * (self._narrowed[version] is not before)
                if size_bytes > _SLICE_BYTES:
                    size_bytes = 0
                    await tasks.pause()

    def visible(self, customer: str | None, among: Container[str] | None = None) -> dict[str, list[Version]]:
        """By model, the versions that a customer may see, the current one first. None sees all.

        All its supplier's closings hold, whichever host made the offer.
        """
        visible = {}
        for model in self.open_to(customer):
            if among is not None and model not in among:
                continue
            versions = [self._narrow(model, version) for version in self.versions(model)]
            shared = [v for v in versions if v and v.is_open(customer)]
            if shared and shared[0] is versions[0]:
                visible[model] = [v.for_customers if customer else v.whole for v in shared]
        return visible

    def unoffered(self, customer: str) -> dict[str, int]:
        """By model, why a host lacks it. Only of those that are open to the customer."""
        said = {
            (supplier, name): why for supplier, of in self._unoffered.values() for name, why in of.items()
        }
        return {
            "/".join(model): reason
            for model, reason in said.items()
            if (terms := self.statements.terms(*model))
            and all(customer in each.customers or EVERYONE in each.customers for each in terms)
        }

    def hosts_offering(self, model: str) -> int:
        """How many connected hosts have the current build on its platform, whatever else their probes say."""
        if model not in self._current or not (versions := self.versions(model)):
            return 0
        current, offered = self._decoded(versions[0]), self._offered[model]
        alike = (each for each in offered if self._build(each) == current.sha256)
        return sum(
            offered[each] for each in alike if platforms.agree(self._decoded(each).platform, current.platform)
        )

    def _narrow(self, model: str, version: Version) -> _Narrowed | None:
        """None if the terms are past a limit, and so cannot be applied."""
        terms = tuple(dict.fromkeys(chain(*self._terms(model, version))))
        if version not in self._narrowed or self._narrowed[version][0] != terms:
            self._narrowed[version] = terms, _apply(version, terms)
        return self._narrowed[version][1]
