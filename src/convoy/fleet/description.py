"""fleet.toml: what a person writes to describe a fleet."""

from pathlib import Path
from typing import Annotated, Literal
from urllib.parse import urlsplit

from msgspec import Meta, Struct

from convoy.broker.archive import settings as archives
from convoy.broker.base.topology import Topology
from convoy.errors import Refused
from convoy.fleet import configs
from convoy.fleet.layout import MAX_ROUND_TRIP_MS, Line
from convoy.host.owner.config import Positive
from convoy.text import listed, quoted
from convoy.wire.link.route import join_address
from convoy.wire.trust.identity import check_name

MAX_BROKERS = 256
MAX_HOSTS = 4000

BrokerCount = Annotated[int, Meta(ge=1, le=MAX_BROKERS)]


class BrokerSettings(Struct, frozen=True):
    """The [brokers] table."""

    count: BrokerCount = 3
    replicas: Literal[1, 3, 5] | None = None  # None: 3, or 1 if there are fewer brokers than that
    witness: bool = True
    sites: BrokerCount | list[BrokerCount] = 1  # how many, or how many brokers each has
    round_trip_ms: Annotated[float, Meta(ge=0, le=MAX_ROUND_TRIP_MS)] = 0.0  # between sites
    archive: archives.Setting = None

    def __post_init__(self) -> None:
        archives.check(self.archive, is_redundant=True)
        if self.replicas and self.replicas > self.count:
            raise ValueError(f"{self.replicas} replicas need at least as many brokers, not {self.count}")
        if isinstance(self.sites, list) and sum(self.sites) != self.count:
            raise ValueError(f"sites: their sizes add up to {sum(self.sites)}, and count is {self.count}")
        if isinstance(self.sites, int) and self.sites > self.count:
            raise ValueError(f"{self.sites} sites need at least as many brokers, not {self.count}")
        sites = self.site_of_each()
        if problem := Topology({name: name for name in sites}, sites, self.replicas_of(self.count)).problem():
            raise ValueError(f"sites: {problem}")

    def replicas_of(self, founders: int) -> int:
        return self.replicas or (3 if founders >= 3 else 1)

    def site_of_each(self) -> dict[str, str]:
        """By broker."""
        if isinstance(self.sites, int):
            indexes = [index * self.sites // self.count for index in range(self.count)]
        else:
            indexes = [index for index, size in enumerate(self.sites) for _ in range(size)]
        return {f"broker-{number}": f"site-{index + 1}" for number, index in enumerate(indexes, 1)}


class FleetSupplier(Struct, kw_only=True):
    """Besides these, it takes the keys of host.toml that the fleet does not set itself."""

    hosts: Annotated[int, Meta(ge=1, le=MAX_HOSTS)]
    round_trip_ms: Annotated[float, Meta(ge=0, le=MAX_ROUND_TRIP_MS)]
    models: Path
    cores: Positive = 1.0
    site: str | None = None


class Description(Struct, kw_only=True):
    """The whole file."""

    brokers: BrokerSettings = BrokerSettings()
    suppliers: dict[str, FleetSupplier] = {}

    def line(self, supplier: str) -> Line:
        settings = configs.host_settings(self.suppliers[supplier])
        vault_address = None
        if endpoint := settings.get("s3", {}).get("endpoint"):
            url = urlsplit(endpoint)
            vault_address = join_address(url.hostname, url.port or (443 if url.scheme == "https" else 80))
        own = self.suppliers[supplier]
        return Line(own.round_trip_ms, settings.get("link_mbit_s"), vault_address, own.site)


def read(path: Path) -> Description:
    """The checked file, with absolute paths."""
    description = configs.read_with_suppliers(
        path, Description, FleetSupplier, ("data", "proxy", "ca_file", "audit")
    )
    if (hosts := sum(supplier.hosts for supplier in description.suppliers.values())) > MAX_HOSTS:
        raise Refused(f"{path}: a fleet has at most {MAX_HOSTS:,} hosts, and this one has {hosts:,}")

    taken = {f"broker-{number}" for number in range(1, MAX_BROKERS + 1)} | {"broker"}
    if len(sites := set(description.brokers.site_of_each().values())) > 1:
        taken |= sites | {"site"}
    for name, supplier in description.suppliers.items():
        taken.update(f"{name}-{number}" for number in range(1, supplier.hosts + 1))
    for name, supplier in description.suppliers.items():
        check_name(name, f"{path}: supplier")
        check_name(f"{name}-{supplier.hosts}", f"{path}: host")
        place = f"{path}: suppliers.{name}"
        if name in taken:
            raise Refused(f"{place}: that name would clash with a node's or a site's; choose another")
        if supplier.site not in (None, *sites):
            raise Refused(f"{place}.site: must be one of {listed(sorted(sites))}")
        if not supplier.models.is_dir():
            raise Refused(f"{place}.models: {quoted(str(supplier.models))} is not a folder")
        supplier.models = supplier.models.resolve()
        configs.check_host_settings(configs.host_settings(supplier), place)
        try:
            description.line(name)
        except (ValueError, TypeError):
            raise Refused(f'{place}.s3.endpoint: must be like "http://HOST:PORT"') from None
    return description
