"""SITES.toml: what an operator writes to describe a deployment on real machines."""

import re
from collections import Counter
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta, Struct

from convoy.broker.archive import settings as archives
from convoy.broker.directory.entries import Location, topology_of
from convoy.errors import Refused
from convoy.fleet import configs
from convoy.text import quoted
from convoy.wire.link.route import join_address, split_address
from convoy.wire.trust.identity import check_name

Addresses = str | list[str]  # one for each process, or the first process's, with ports counting up
Processes = Annotated[int, Meta(ge=1, le=256)]

_UNIT_PATH = re.compile(r"(/[\w.+-]+)+/?", re.ASCII)  # nothing that a systemd unit would interpret


class Tls(Struct):
    """A public certificate's files, on the broker's machine."""

    certificate: str
    key: str

    def __post_init__(self) -> None:
        for key, path in ("certificate", self.certificate), ("key", self.key):
            _check_absolute(key, path)


class BrokerMachine(Struct):
    """A [brokers.MACHINE] table."""

    address: Addresses  # as other brokers reach it
    processes: Processes | None = None
    public_address: Addresses | None = None  # as hosts and customers do, if that differs
    shared_address: str | None = None  # in place of that: one for all its processes
    listen: Addresses | None = None
    data: str | None = None
    tls: Tls | None = None
    site: str | None = None

    def __post_init__(self) -> None:
        _check_paths(data=self.data)
        try:
            self.peers("")
            self.listeners()
            self.shared_listener()
        except Refused as error:
            raise ValueError(str(error)) from None

    def peers(self, machine: str) -> list[Location]:
        own = self._each("address", self.address)
        if self.public_address is None:
            return [Location(address, machine, self.shared_address, self.site) for address in own]
        public = self._each("public_address", self.public_address)
        return [Location(at, machine, other, self.site) for at, other in zip(own, public, strict=True)]

    def listeners(self) -> list[str]:
        """All interfaces, unless processes share a port and so are told apart by address."""
        if self.listen is not None:
            return self._each("listen", self.listen)
        own = self._each("address", self.address)
        parts = [split_address(address) for address in own]
        if len({port for _, port in parts}) < len(parts):
            return own
        return [_on_all_interfaces(address) for address in own]

    def shared_listener(self) -> str | None:
        if self.shared_address is None:
            return None
        if self.public_address is not None:
            raise ValueError("shared_address: takes the place of public_address; give only one of them")
        if split_address(self.shared_address)[1] in (0, *(split_address(at)[1] for at in self.listeners())):
            raise ValueError("shared_address: needs a port that is not 0, nor any one process's own")
        return _on_all_interfaces(self.shared_address)

    def _each(self, key: str, addresses: Addresses) -> list[str]:
        count = self.processes or (len(self.address) if isinstance(self.address, list) else 1)
        if isinstance(addresses, str):
            host, first_port = split_address(addresses)
            addresses = [join_address(host, first_port + index) for index in range(count)]
        if not addresses or len(addresses) != count:
            raise ValueError(f"{key}: has {len(addresses)} addresses, and needs one for each broker process")
        for address in addresses:
            if split_address(address)[1] == 0:
                raise ValueError(f"{key}: {quoted(address)} needs a port other than 0")
        return addresses


class DeployedSupplier(Struct, kw_only=True):
    """Besides these, it takes the other keys of host.toml. All paths are on the supplier's machines."""

    machines: Annotated[list[str], Meta(min_length=1)]
    models: str
    processes: Processes = 1  # host agents on each machine
    data: str | None = None
    ca_file: str | None = None

    def __post_init__(self) -> None:
        _check_paths(data=self.data)
        vault = getattr(self, "vault", "")
        for key, path in ("models", self.models), ("ca_file", self.ca_file), ("vault", vault):
            if path and not path.startswith("s3://"):
                _check_absolute(key, path)

    def hosts(self, supplier: str) -> list[tuple[str, str]]:
        """Each host's machine and name."""
        suffixes = ["", *(f"-{number}" for number in range(2, self.processes + 1))]
        return [(at, f"{supplier}-{at}{suffix}") for at in self.machines for suffix in suffixes]


class Sites(Struct, kw_only=True):
    """The whole file."""

    brokers: Annotated[dict[str, BrokerMachine], Meta(min_length=1)]  # by machine
    suppliers: dict[str, DeployedSupplier] = {}
    customers: list[str] = []
    replicas: Literal[1, 3, 5] = 3
    folder: str = "/var/lib/convoy"  # where each machine gets its files
    program: str = "/opt/convoy/bin/convoy"
    user: str = "convoy"
    witness: str = "/run/convoy"
    archive: archives.Setting = None
    archive_is_redundant: bool = False

    def __post_init__(self) -> None:
        archives.check(self.archive, self.archive_is_redundant, here=False)
        for place in archives.places(self.archive):
            if place.is_folder:
                _check_absolute("archive", place.at)
        _check_paths(folder=self.folder, program=self.program, witness=self.witness)
        if len(self.brokers) < self.replicas:
            raise ValueError(
                f"{self.replicas} replicas need as many broker machines, not {len(self.brokers)}; "
                "add machines, or set replicas = 1 for a trial that survives no loss"
            )

    def peers(self) -> dict[str, Location]:
        """Every broker process, by name."""
        return {
            broker_name(machine, index): peer
            for machine, section in self.brokers.items()
            for index, peer in enumerate(section.peers(machine))
        }


def _on_all_interfaces(address: str) -> str:
    host, port = split_address(address)
    return join_address("::" if ":" in host else "0.0.0.0", port)


def broker_name(machine: str, index: int) -> str:
    return f"{machine}-{index + 1}"


def read(path: Path) -> Sites:
    sites = configs.read_with_suppliers(path, Sites, DeployedSupplier, without=("audit",))
    hosts = [host for name, supplier in sites.suppliers.items() for host in supplier.hosts(name)]
    peers = sites.peers()
    nodes = [*peers, *(name for _, name in hosts)]
    public = [
        address
        for each in sites.brokers.values()
        for address in (
            [each.shared_address]
            if each.shared_address
            else [p.public_address or p.address for p in each.peers("")]
        )
    ]
    for what, names in (
        ("user", [sites.user]),
        ("machine", [*sites.brokers, *(machine for machine, _ in hosts)]),
        ("site", [each.site for each in sites.brokers.values() if each.site is not None]),
        ("supplier", list(sites.suppliers)),
        ("customer", sites.customers),
        ("node", nodes),
    ):
        for name in names:
            check_name(name, f"{path}: {what}")
    for what, values in (
        ("nodes would be named", nodes),
        ("brokers have the address", [peer.address for peer in peers.values()]),
        ("brokers have the public address", public),
    ):
        value, count = Counter(values).most_common(1)[0]
        if count > 1:
            raise Refused(f"{path}: {count} {what} {quoted(value)}; each needs its own")
    if problem := topology_of(peers, sites.replicas).problem():
        raise Refused(f"{path}: brokers: {problem}")
    for name, supplier in sites.suppliers.items():
        settings, place = configs.host_settings(supplier), f"{path}: suppliers.{name}"
        configs.check_host_settings(settings, place)
        if len(sites.customers) > 1 and "customers" not in settings.get("defaults", {}):
            raise Refused(
                f"{place}: say which customers may see and run its models, as in "
                f'defaults.customers = ["{sites.customers[0]}"]'
            )
    return sites


def _check_absolute(key: str, path: str) -> None:
    if not path.startswith("/"):
        raise ValueError(f"{key}: must be an absolute path on those machines, not {quoted(path)}")


def _check_paths(**paths: str | None) -> None:
    for key, path in paths.items():
        if path is not None and not _UNIT_PATH.fullmatch(path):
            raise ValueError(
                f"{key}: must be an absolute path of letters, digits and _.+-, not {quoted(path)}"
            )
