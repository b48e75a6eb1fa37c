"""broker.toml. docs/operating.md describes each key."""

from pathlib import Path

from msgspec import Struct, structs

from convoy.broker.archive import settings
from convoy.broker.directory.entries import Location, topology_of
from convoy.errors import Refused
from convoy.scenario.model import toml_file
from convoy.scenario.model.definition import at
from convoy.wire.link.route import split_address
from convoy.wire.link.server import PublicTls
from convoy.wire.trust.identity import check_name


class BrokerConfig(Struct, frozen=True):
    """The keys of broker.toml."""

    name: str
    listen: str
    data: Path
    credentials: Path
    brokers: dict[str, Location]  # the founders: the same on every broker, for ever
    authority: Path | None = None
    shared_listen: str | None = None  # a further port, on which all the brokers of its machine listen
    # Lets a restarted broker vote at once, even beside a dead peer; the time that it saves was not measured
    # apart. Off here, as no folder is on tmpfs on every machine, but `convoy deploy` and fleets set it. Set
    # it wherever there is one. See journal/log-own-or-borrowed.md.
    witness: Path | None = None
    proxy: str | None = None
    replicas: int = 3
    has_run: bool = False  # so an empty store is a lost one, and founds no cluster
    is_recovered: bool = False  # its cluster began with the stores that `convoy broker recover` wrote
    # Lets browsers and inspecting proxies trust the broker, a gain that was not measured. Off, as it needs a
    # certificate from a public authority. Set it where those must connect. See journal/dashboard.md.
    tls: PublicTls | None = None  # served in place of the cluster's certificate
    # Frees the brokers' disks of ended batches. Off, as it needs storage that all brokers share. Set it
    # where results are kept for months. See journal/archive.md.
    archive: settings.Setting = None
    archive_is_redundant: bool = False


def check_location(name: str, location: Location) -> None:
    check_name(name, "broker")
    check_name(location.machine, "machine")
    if location.site is not None:
        check_name(location.site, "site")
    for address in (location.address, location.public_address):
        if address is not None and not split_address(address)[1]:
            raise Refused(f"{address} has port 0, which nobody can dial")


def load(path: Path) -> BrokerConfig:
    config = toml_file.read(path, BrokerConfig)
    with at(str(path)):
        check_name(config.name, "name")
        with at("listen"):
            split_address(config.listen)
        with at("shared_listen"):
            if config.shared_listen is not None and not split_address(config.shared_listen)[1]:
                raise Refused("needs a port other than 0")
        if config.replicas not in (1, 3, 5):
            raise Refused(f"replicas: must be 1, 3 or 5, not {config.replicas}")
        if not config.brokers:
            raise Refused("brokers: is empty; list the founding brokers, each as [brokers.NAME]")
        owners: dict[str, str] = {}
        for name, location in config.brokers.items():
            with at(f"brokers.{name}"):
                check_location(name, location)
                if owners.setdefault(location.address, name) != name:
                    raise Refused(f"has the same address as {owners[location.address]}")
        with at("brokers"):
            topology_of(config.brokers, config.replicas).check()
        config = structs.replace(config, archive=[*settings.places(config.archive, path)] or None)
        try:
            settings.check(config.archive, config.archive_is_redundant)
        except ValueError as error:
            raise Refused(str(error)) from None
    return config
