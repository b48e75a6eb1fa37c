"""host.toml: what a supplier tells its host agent. docs/supplier.md describes every key."""

import difflib
import ipaddress
import os
import re
from collections.abc import Set
from contextlib import suppress
from functools import cached_property, lru_cache
from ipaddress import IPv4Network, IPv6Network
from pathlib import Path
from typing import Annotated, Literal

import psutil
from msgspec import Meta, Struct, field, structs

from convoy.errors import Refused
from convoy.fmi.package.model import Access, Network
from convoy.fmi.run import leave
from convoy.fmi.sandbox import calls
from convoy.objects.locations import S3
from convoy.scenario.model import toml_file
from convoy.scenario.model.interface import DATE_DAYS
from convoy.scenario.model.patterns import fits
from convoy.scenario.model.sized_variables import MOST_TEXT_BYTES
from convoy.text import quoted
from convoy.wire.link.route import split_address
from convoy.wire.messages.access_policy import Names, Terms
from convoy.wire.trust.identity import Credentials, Identity, check_name

Positive = Annotated[float, Meta(gt=0, le=1e12)]
Cores = Annotated[float, Meta(ge=0.001, le=1e12)]
Count = Annotated[int, Meta(ge=0, le=1 << 32)]
Choice = bool | Names  # all models, none, or those named

TEXT_BYTES = 256
_MOST_SERVERS = 256
_HOST_PATTERN = re.compile(r"[a-z0-9_.*-]*[a-z][a-z0-9_.*-]*")
FORMER_CLUSTERS = "former-clusters"  # in the credentials: a file for each that `host move` has left
# In `credentials`: what the vault held at the upgrade to 0.6.0. A host that is newer has an empty one.
INHERITED_FILE = "vault-inherited"
DEPLOYED_FILE = "deployed"  # among credentials that a rebuilt machine gets again
NO_VAULT_SECRET = (
    "without vault_secret, this host loads no other host's snapshots or builds, so units replay from step 0. "
    "Put the same one in each host.toml, such as from `openssl rand -hex 16`"
)
_CPU_FEATURE = re.compile(r"[A-Za-z0-9_]+")


class Policy(Struct, frozen=True):
    """What customers may do with a model. A key left out of [policy.MODEL] is taken from [defaults]."""

    customers: Names | None = None  # None: nobody; "*" stands for every customer
    parameters: Names | None = None  # None: those with no dot in their names, binaries apart
    values: Names | None = None  # those of them whose start values customers see. None: none
    outputs: Names | None = None  # None: all
    locals: Names | None = None  # inner variables that a scenario may ask for, by their full names
    # `paths` and `binaries` let customers hand a model a file's name or raw bytes, a gain that was not
    # measured. Off, as either can make it read the host's files. Name the variables that need them, for
    # models and customers that you trust so far. See journal/model-library.md and journal/boundaries.md.
    paths: Names | None = None  # String parameters and inputs whose values may name any file
    binaries: Names | None = None  # Binary parameters and inputs that may be set at all
    model_exchange: bool | None = None  # false: a model that has a solver of its own runs only with that
    seats: Count | None = None  # instances at once on all the supplier's hosts
    instances: Count | None = None  # of them, for any one customer
    host_seats: Count | None = None  # instances at once on this host
    hang_timeout_s: Positive | None = None
    text_bytes: Annotated[int, Meta(ge=1, le=MOST_TEXT_BYTES)] | None = None  # of a String or Binary signal
    # Lets a model run that must write outside its own folders; no gain in speed was measured. Off, as what
    # one instance leaves there can change another's rows. Set it for a licence manager's folder. See
    # journal/own-files.md.
    shared_paths: tuple[str, ...] | None = None  # folders outside their own that instances write, and share
    forward: tuple[str, ...] | None = None  # "HOST:PORT" of each server that instances may call
    absent: tuple[str, ...] | None = None  # servers that they look for, and do as well without
    # The next two let a model run that cannot be confined; no gain in speed was measured. Off, as one run can
    # then change another's rows. Set "host" for a licence that is tied to a network card, and `unconfined`
    # for a model that uses no fixed path, port or key. See journal/own-namespaces.md.
    network: Network | None = None
    unconfined: bool | None = None  # it runs without namespaces where the machine refuses them
    images: bool | None = None  # false keeps a contained model out of runners; see docs/snapshots.md
    clock: Literal["run", "host"] | None = None  # that clock may change its outputs, as its probe has shown
    date_days: Annotated[int, Meta(ge=0, le=1_000_000)] | None = None  # how old a date a rerun may inherit
    warnings: bool | None = None  # false: they stay on this host, and two copies need not agree in them
    compute_once: bool | None = None  # of 0.6.0. It is ignored, with a note

    def access(self) -> Access:
        for key, listed in ("forward", self.forward), ("absent", self.absent):
            if len(listed or ()) > _MOST_SERVERS:
                raise ValueError(f"{key}: list at most {_MOST_SERVERS} addresses")
        forward = tuple(map(_server, self.forward or ()))
        return Access(
            self.shared_paths or (),
            forward,
            self.network,
            bool(self.unconfined),
            self.images is not False,
            DATE_DAYS if self.date_days is None else self.date_days,
            absent=tuple(map(_absent_server, self.absent or ())),
            locals=tuple(sorted(set(self.locals or ()))),
        )

    def __post_init__(self) -> None:
        self.access()
        for path in self.shared_paths or ():
            if not path.startswith("/") or "\0" in path or leave.resolve(path) == "/":
                raise ValueError(f'shared_paths: {quoted(path)} is not a full path such as "/srv/licences"')


def _absent_server(entry: str) -> str:
    if entry in (calls.NAME_SERVICE, calls.NETWORK_CARD) or entry.startswith(("/", "./", "@")):
        return entry
    return calls.address_text(*_server(entry, "absent"))


def _server(address: str, key: str = "forward") -> tuple[str, int]:
    with suppress(Refused):
        host, port = split_address(address)
        try:
            number = ipaddress.ip_address(host)
            is_one_host = not (
                number.is_unspecified
                or number.is_multicast
                or (number.is_reserved and not number.is_loopback)
            )
        except ValueError:
            is_one_host = bool(_HOST_PATTERN.fullmatch(host.lower()))
        if port and is_one_host:
            return host, port
    raise ValueError(
        f'{key}: {quoted(address)} is not one server\'s address, such as "licences.example.com:27000"'
    )


class Rules(Struct, frozen=True):
    """What holds for a model on this host: the terms of all the supplier's hosts at once."""

    terms: tuple[Terms, ...]
    host_seats: int | None = None
    text_bytes: int = MOST_TEXT_BYTES

    @property
    def seats(self) -> int | None:
        return least(*(each.seats for each in self.terms))

    @property
    def instances(self) -> int | None:
        return least(*(each.instances for each in self.terms))

    def opens_path(self, variable: str) -> bool:
        return all(fits(variable, each.paths) for each in self.terms)

    def opens_binary(self, variable: str) -> bool:
        return all(fits(variable, each.binaries) for each in self.terms)


def least(*limits: int | None) -> int | None:
    return min((limit for limit in limits if limit is not None), default=None)


@lru_cache(1024)  # each copy's start asks for these two a dozen times
def _merged(defaults: Policy, own: Policy) -> Policy:
    given = {key: value for key, value in structs.asdict(own).items() if value is not None}
    return structs.replace(defaults, **given)


@lru_cache(1024)
def _terms(policy: Policy, scouts: bool) -> Terms:
    stated = {key: getattr(policy, key, None) for key in Terms.__struct_fields__} | {"scouts": scouts}
    tidy = {k: tuple(sorted(set(v))) if isinstance(v, tuple) else v for k, v in stated.items()}
    return Terms(**{key: value for key, value in tidy.items() if value is not None})  # type: ignore[arg-type]


class HostConfig(Struct, kw_only=True, dict=True):
    """The whole file."""

    name: str
    supplier: str
    data: Path
    credentials: Path
    models: Path
    brokers: dict[str, str]  # name: "host:port"
    broker_networks: Names = ()  # where else brokers that it learns of may be: networks, addresses or names
    proxy: str | None = None
    ca_file: Path | None = None

    cores: Cores = field(default_factory=lambda: float(len(os.sched_getaffinity(0))))
    memory_bytes: Annotated[int, Meta(gt=0)] = field(
        default_factory=lambda: psutil.virtual_memory().total * 4 // 5
    )
    shares: dict[str, Annotated[float, Meta(ge=0.001, le=1000)]] = {}  # by customer; any other has 1
    # Lets unlike CPUs count as one platform, and so take over each other's runs; its cost in speed was not
    # measured. Off, as masking FMA and AVX2 changed the bits of 7 of 31 real FMUs. Set it on the newer
    # machines of a mixed pool. See journal/restoring-real-fmus.md.
    mask_cpu_features: Names = ()
    # Offers FMUs that have only a Windows library. Off, as their exporters test them on Windows, whose
    # mathematics may give other last bits. Turn it on once you have checked their results under Wine. See
    # journal/windows-models.md.
    wine: bool = False
    # Gains 32 to 165 steps a round trip in a loop across suppliers, and 2 to 9 with adaptive solvers, where
    # lockstep takes one. Off, as scouts cost their owner many times the model's CPU, and show it guessed
    # inputs. Turn it on for models in such loops, if there is CPU to spare. See journal/whole-loop-newton.md.
    scouts: Choice = False
    scout_cores: Annotated[float, Meta(ge=0, le=1e12)] | None = None  # None: whatever real steps leave idle

    # Spares an open model a replay from step 0 when its host dies, which takes 0.5 to 8 s at step 150,000
    # for typical models, and minutes for those of a millisecond a step. Off, as 7 of 18 real FMUs that
    # declare serialisation restored wrongly, 3 of them silently. Turn it on for costly models that pass
    # `convoy qualify`. See journal/restoring-real-fmus.md and journal/computing-twice.md.
    exact_state: Choice = False
    recovery_target_s: Positive = 5.0
    vault: str = ""  # a folder or s3://BUCKET/PREFIX; by default a folder in `data`
    vault_secret: Annotated[str, Meta(min_length=32)] | None = None  # the same on all hosts that share it
    vault_proxy: str | None = None  # None: `proxy`
    s3: S3 = S3()
    link_mbit_s: Annotated[float, Meta(ge=1, le=1e12)] = 1000.0
    upload_share: Annotated[float, Meta(ge=0.01, le=1)] = 0.1
    # For how long the vault keeps states that later runs start from, and how much for each customer.
    kept_days: Annotated[float, Meta(ge=0, le=1e6)] = 7.0
    kept_bytes: Annotated[int, Meta(ge=0)] = 10 * 10**9

    keep_replaced_s: Annotated[float, Meta(ge=0)] = 48 * 3600.0
    models_in_vault: bool = True
    audit: Path | None = None  # by default a folder in `credentials`, as `data` may be emptied
    # Helps to debug a model's crash, a gain that was not measured. Off, as a dump holds models and states,
    # and a crash reporter may upload it. Turn it on only while you debug. See journal/boundaries.md.
    core_dumps: bool = False
    defaults: Policy = Policy()
    policy: dict[str, Policy] = {}

    def __post_init__(self) -> None:
        if not self.brokers:
            raise ValueError('brokers: name at least one, as in broker-1 = "broker.example.com:443"')
        try:
            check_name(self.name, "name")
            check_name(self.supplier, "supplier")
            for name, address in self.brokers.items():
                check_name(name, "the broker")
                split_address(address)
        except Refused as error:
            raise ValueError(str(error)) from None
        self.allowed_brokers()
        for feature in self.mask_cpu_features:
            if not _CPU_FEATURE.fullmatch(feature):
                raise ValueError(f'mask_cpu_features: {quoted(feature)} is not a name such as "FMA"')
        self.vault = self.vault or str(self.data.absolute() / "vault")
        self.s3.check("vault", self.vault)

    @property
    def shares_vault(self) -> bool:
        return bool(self.vault_secret) and self._vault_is_outside

    @property
    def keeps_states(self) -> bool:
        return self.kept_days > 0 and self.kept_bytes > 0

    @property
    def lacks_vault_secret(self) -> bool:
        return not self.vault_secret and self._vault_is_outside

    @property
    def _vault_is_outside(self) -> bool:
        return not Path(self.vault).is_relative_to(self.data.absolute())

    @property
    def vault_is_s3(self) -> bool:
        return self.vault.startswith("s3://")

    def allowed_brokers(self) -> tuple[list[str], list[IPv4Network | IPv6Network]]:
        """The names and the networks in `broker_networks`."""
        names, networks = [], []
        for entry in self.broker_networks:
            if _HOST_PATTERN.fullmatch(entry.lower()):
                names.append(entry.lower())
                continue
            try:
                networks.append(ipaddress.ip_network(entry))
            except ValueError:
                like = '"10.8.0.0/16", "10.8.0.5" or "*.example.com"'
                raise ValueError(f"broker_networks: {quoted(entry)} is not like {like}") from None
        return names, networks

    def named_models(self) -> set[str]:
        """Those that the file mentions."""
        lists = (
            names for names in (self.policy, self.scouts, self.exact_state) if not isinstance(names, bool)
        )
        return {name for names in lists for name in names}

    def ignored_setting(self) -> str | None:
        """A note for the owner, if the file has a key that no longer does anything."""
        if all(each.compute_once is None for each in (self.defaults, *self.policy.values())):
            return None
        return "compute_once is ignored, as every row is now computed twice. Remove it from this host's file"

    def load_credentials(self) -> Credentials:
        held = Credentials.load(self.credentials)
        wanted = Identity("host", self.supplier, self.name)
        if held.identity != wanted:
            raise Refused(f"{self.credentials}: holds the credentials of {held.identity}, not of {wanted}")
        return held

    def policy_of(self, model: str) -> Policy:
        """As this host's file has it."""
        return _merged(self.defaults, self.policy[model]) if model in self.policy else self.defaults

    def misspelt_for(self, models: Set[str]) -> set[str]:
        """The models that have no [policy] of their own, though one for no model seems to be meant for them.

        Names that differ in their digits are taken for different models.
        """
        bare = {model.casefold(): model for model in models - self.policy.keys()}
        meant: set[str] = set()
        for table in self.policy.keys() - models:
            name = table.casefold().removesuffix(".fmu").rpartition("/")[2]
            alike = [each for each in bare if re.findall(r"\d+", each) == re.findall(r"\d+", name)]
            meant.update(bare[each] for each in difflib.get_close_matches(name, alike, n=1, cutoff=0.8))
        return meant

    def close_misspelt(self, models: Set[str]) -> bool:
        """Closes those of `misspelt_for`. True if there were any."""
        closed = dict.fromkeys(self.misspelt_for(models), Policy(customers=()))
        self.policy = self.policy | closed
        return bool(closed)

    def terms_of(self, model: str) -> Terms:
        """The part of this host's policy that binds the supplier's other hosts too."""
        return _terms(self.policy_of(model), chosen(self.scouts, model))

    @cached_property
    def elsewhere(self) -> dict[str, frozenset[Terms]]:
        """By model, the terms of the supplier's other hosts. It is no key of the file: brokers tell it."""
        return {}

    def rules_of(self, model: str) -> Rules:
        terms, own = (self.terms_of(model), *self.elsewhere.get(model, ())), self.policy_of(model)
        return Rules(terms, own.host_seats, own.text_bytes or TEXT_BYTES)

    def may_scout(self, model: str) -> bool:
        return chosen(self.scouts, model) and all(each.scouts for each in self.elsewhere.get(model, ()))


def chosen(choice: Choice, model: str) -> bool:
    return choice if isinstance(choice, bool) else model in choice


def load(path: Path) -> HostConfig:
    """Reads and checks the file. Its paths come back absolute."""
    path = path.absolute()
    config = toml_file.read(path, HostConfig)
    if not config.vault_is_s3:
        config.vault = str(toml_file.beside(path, config.vault))
    return config
