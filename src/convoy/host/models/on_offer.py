"""Which of a host's prepared models it offers, on what terms, and which groups it refuses."""

import logging
from collections import Counter
from collections.abc import Collection, Iterable

from msgspec import structs

from convoy.errors import Refused
from convoy.fmi.package.model import Access, Model
from convoy.host.models.offer_limit import OfferLimit
from convoy.host.models.offering import Narrowing, offer_of
from convoy.host.models.pins import Key
from convoy.host.models.unpacked import Prepared
from convoy.host.models.version import Version
from convoy.host.owner import policy
from convoy.host.owner.config import HostConfig, Rules
from convoy.scenario.model import limits, platforms
from convoy.scenario.model.patterns import matcher
from convoy.scenario.model.plan import GroupSpec
from convoy.scenario.model.sized_variables import inlets
from convoy.text import printable, quoted
from convoy.wire.messages.access_policy import EVERYONE, Terms, unlimited
from convoy.wire.messages.hosting import Offered

logger = logging.getLogger(__name__)


class OnOffer:
    """It reads no file. library.py keeps its versions up to date."""

    def __init__(self, config: HostConfig) -> None:
        self.problems: dict[str, str] = {}  # by model: why its file is not on offer
        self._config = config
        self.overruled: set[str] = set()  # models and builds that are open wider than this host allows
        self._hosts_files: set[str] = set()  # the builds that are the file of any of its supplier's hosts
        self._versions: dict[Key, Version] = {}  # all that are in the store
        self._prepared: dict[Key, Prepared] = {}
        self._last_prepared: dict[Key, Prepared] = {}  # of those that are being prepared again
        self._wanted: dict[Key, bool] = {}  # all that should be on offer, and whether each is current
        self._offers: dict[Key, Offered] = {}  # those of them that an offer can hold
        self._limit = OfferLimit()
        self._narrowings: dict[Key, Narrowing] = {}

    def offers(self) -> list[Offered]:
        """Current versions first."""
        offers = (offer for key, offer in self._offers.items() if not self._is_withheld(key))
        return sorted(offers, key=lambda offer: (not offer.current, offer.interface.name))

    def _is_withheld(self, key: Key) -> bool:
        if not (version := self._versions.get(key)):
            return True
        return self._lacks_terms(version) or not self.overruled.isdisjoint((version.name, version.label))

    def _lacks_terms(self, version: Version) -> bool:
        """Whether the directory knows less of this build than it must."""
        in_force, label = self._config.elsewhere, version.label
        return version.is_borrowed and label not in in_force and label not in self._hosts_files

    def hear_files(self, labels: Iterable[str]) -> bool:
        """Takes the builds that are any host's file. If True, call `apply_policy`."""
        before, self._hosts_files = self._hosts_files, set(labels)
        changed = before ^ self._hosts_files
        return any(each.is_borrowed and each.label in changed for each in self._versions.values())

    def model(self, name: str, sha256: str, customer: str | None = None) -> Model:
        """For a unit of a spec that `refusal` has just let through."""
        prepared = self._known(name, sha256)
        # It was prepared under its file's name, which is another for a build from the store or the vault.
        model = structs.replace(prepared.model, name=name, host_libraries=prepared.from_host.libraries)
        offer = self._offers.get((name, sha256))
        if prepared.differing and offer and offer.interface.repeatable:  # so it runs as it was probed
            unread = set(prepared.differing)
            model = structs.replace(model, outputs=tuple(v for v in model.outputs if v.name not in unread))
        rules = self._rules(name, [sha256], customer)
        texts = tuple(variable.name for variable in inlets(model) if policy.guarded(variable, rules))
        return structs.replace(model, guarded_text=texts, access=self._access(name))

    def prepared(self, name: str, sha256: str) -> Prepared:
        return self._prepared[name, sha256]

    def host_seats(self, name: str) -> int | None:
        return self._config.policy_of(name).host_seats

    def _rules(self, name: str, sha256s: Collection[str], customer: str | None) -> Rules:
        """The policy, and what each of these versions keeps of an earlier one."""
        rules = self._config.rules_of(name)
        versions = [self._versions[name, sha256] for sha256 in sha256s]
        kept = [terms for each in versions for terms in (*each.limits(customer), *self._closings(each))]
        return structs.replace(rules, terms=(*rules.terms, *kept))

    def _known(self, name: str, sha256: str) -> Prepared:
        return self._prepared.get((name, sha256)) or self._last_prepared[name, sha256]

    def _closings(self, version: Version) -> Iterable[Terms]:
        return [Terms()] if self._lacks_terms(version) else self._config.elsewhere.get(version.label, ())

    def _own_terms(self, name: str) -> tuple[Terms]:
        return (unlimited(self._config.terms_of(name)),)

    def _access(self, name: str) -> Access:
        return self._config.policy_of(name).access()

    def _make_offers(self) -> None:
        before = self._limit.left_out
        self._narrowings = {key: self._narrowings.get(key) or Narrowing() for key in self._wanted}
        self._offers = self._limit.make(self._wanted, self._offer)
        for name, problem in before.items() - self._limit.left_out.items():
            if self.problems.get(name) == problem:
                del self.problems[name]
        for name, problem in self._limit.left_out.items():
            self._report(name, problem)

    def _offer(self, name: str, sha256: str, current: bool, customer: str | None = None) -> Offered:
        rules = self._rules(name, [sha256], customer)
        narrow = self._narrowings.get((name, sha256)) or Narrowing()
        return offer_of(self._config, name, self._known(name, sha256), rules, current, narrow)

    def refusal(
        self, customer: str, spec: GroupSpec, running: Counter[str], of_customer: Counter[str] | None = None,
        has_started: bool = False,
    ) -> str | None:  # fmt: skip
        """Why this host will not run the group, in words that the customer may see.

        The counters hold this host's instances by model: all of them, and this customer's. What is
        refused with an empty counter does not pass by waiting. A group that `has_started` may go on while
        its models are off offer to be probed again.
        """
        if not 1 <= len(spec.units) <= limits.UNITS:
            return f"a group must have 1 to {limits.UNITS:,} units"
        interfaces = []
        for unit in spec.units:
            offer = self._offers.get(key := (unit.model, unit.sha256))
            if has_started and key in self._last_prepared and key not in self._prepared:
                offer = self._offer(*key, current=False)
            allowed = offer.interface.customers if offer else ()
            if offer is None or (allowed is not None and customer not in allowed):
                return (
                    f"this host does not offer you version {quoted(unit.sha256[:12])} of {quoted(unit.model)}"
                )
            if not platforms.agree(unit.platform, offer.interface.platform):
                return f"this host's platform is {offer.interface.platform}, not {quoted(unit.platform)}"
            if customer in self._versions[unit.model, unit.sha256].admitted:
                offer = self._offer(unit.model, unit.sha256, offer.current, customer)
            interfaces.append(offer.interface)
        builds: dict[str, set[str]] = {}
        for unit in spec.units:
            builds.setdefault(unit.model, set()).add(unit.sha256)
        policies = {name: self._rules(name, sha256s, customer) for name, sha256s in builds.items()}
        try:
            policy.check(spec, interfaces, policies)
        except Refused as error:
            return str(error)
        return policy.over_quota(spec, policies, running, running if of_customer is None else of_customer)

    def closes(self, customer: str, spec: GroupSpec) -> tuple[str, ...]:
        """The models for which this host's own file shuts the group out of all its supplier's hosts.

        Another host's closing does not count: if that host is away, it may come back with it undone.
        """
        closed = set()
        for unit in spec.units[: limits.UNITS]:
            if (key := (unit.model, unit.sha256)) in self._offers and not self._is_withheld(key):
                terms, model = self._config.terms_of(unit.model), self._known(*key).model
                used = {*unit.parameters, *(feed.variable for feed in unit.feeds)}
                wanted = [each for each in model.parameters if each.name in used]
                if (
                    {customer, EVERYONE}.isdisjoint(terms.customers)
                    or terms.published(wanted) != wanted
                    or not all(map(matcher(terms.outputs), set(unit.outputs).difference(unit.locals)))
                    or not set(terms.locals).issuperset(unit.locals)
                    or (unit.solver and model.own_solver and not terms.model_exchange)
                ):
                    closed.add(unit.model)
        return tuple(sorted(closed))

    def _report(self, name: str, problem: str) -> None:
        if self.problems.get(name) != problem:
            logger.error("%s: %s", printable(name), problem)
        self.problems[name] = problem
