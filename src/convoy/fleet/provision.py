"""Turns a fleet's description into its folder: addresses, credentials and configuration files."""

import random
import resource
import socket
from contextlib import suppress
from pathlib import Path

from msgspec import structs, to_builtins

from convoy.broker.archive.settings import Place, places
from convoy.broker.directory.entries import Location
from convoy.errors import ConvoyError, Refused
from convoy.fleet import configs
from convoy.fleet.configs import OPERATOR
from convoy.fleet.description import MAX_BROKERS, Description
from convoy.fleet.layout import (
    AUTHORITY_FOLDER,
    CLIENT,
    OPERATOR_PROFILE,
    PROFILE,
    Layout,
    Node,
    node_folder,
    witness_root,
)
from convoy.scenario.model import toml_file
from convoy.wire.link.route import join_address, split_address
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.identity import Credentials, Identity

CUSTOMER = Identity("customer", "korvath", "engineer")
_ARCHIVES_FILE = "archives.txt"  # those in which the fleet has made its folder
_SPARE_FILES = 500
_PORTS = range(10_000, 30_000)  # below those that the kernel gives to outgoing connections


def plan(description: Description, path: Path, earlier: Layout | None) -> Layout:
    """The fleet's nodes. Brokers keep the addresses that their stored data knows them by."""
    count, sites = description.brokers.count, description.brokers.site_of_each()
    if earlier is None:
        # All of 127/8 is this machine. With an address of its own, a fleet never meets another.
        chance = random.SystemRandom()
        host = ".".join(["127", *(str(chance.randint(2, 254)) for _ in range(3))])
        layout = Layout(_free_address(host, chance.choice(_PORTS)), count, [], {})
        for site in sites.values():
            layout.nodes.append(next_broker(layout, site))
        layout.founding_sites = sites if len(layout.sites()) > 1 else {}
    elif count in (earlier.founders, len(earlier.brokers)):
        layout = Layout(earlier.relay, earlier.founders, [n for n in earlier.nodes if n.address], {})
        layout.founding_sites = earlier.founding_sites
        if description.brokers.sites != earlier.described_sites or not earlier.sites():
            layout.nodes = [structs.replace(n, site=sites.get(n.name, "site-1")) for n in layout.nodes]
    else:
        raise Refused(
            f"{path}: brokers.count: the data in this folder belongs to {len(earlier.brokers)} brokers, not "
            f"{count}; use another folder, or `convoy fleet add-broker`"
        )
    layout.round_trip_ms = description.brokers.round_trip_ms
    layout.described_sites = description.brokers.sites
    for name, supplier in description.suppliers.items():
        layout.lines[name] = description.line(name)
        layout.nodes += [Node(f"{name}-{number}", "host", name) for number in range(1, supplier.hosts + 1)]
    _check_file_limit(layout, path)
    for address in layout.relay, *layout.brokers.values():
        if not _is_free(address):
            raise ConvoyError(f"the fleet's address {address} is in use; stop the program that has it")
    return layout


def next_broker(layout: Layout, site: str) -> Node:
    if len(layout.brokers) >= MAX_BROKERS:
        raise Refused(f"a fleet has at most {MAX_BROKERS} brokers")
    host, port = split_address([layout.relay, *layout.brokers.values()][-1])
    return Node(
        f"broker-{len(layout.brokers) + 1}", "broker", OPERATOR.company, _free_address(host, port + 1), site
    )


def write(folder: Path, layout: Layout, description: Description, path: Path) -> None:
    layout.save(folder)  # first: it marks the folder as a fleet's
    authority = Authority.create(folder / AUTHORITY_FOLDER)
    brokers = description.brokers
    replicas = brokers.replicas_of(layout.founders)
    settings = {name: _host_settings(folder, name, description, path) for name in description.suppliers}
    archive = places(description.brokers.archive, path)
    for node in layout.nodes:
        if node.address:
            _write_broker(folder, layout, node, replicas, brokers.witness, to_builtins(archive) or None)
            continue
        own = {"data": "data", "proxy": layout.proxy_for(node.name)}
        identity = Identity("host", node.company, node.name)
        home = node_folder(folder, node.name)
        configs.write_host(home, authority, identity, layout.brokers, settings[node.company] | own)
    _write_profiles(folder, layout)
    _init_archives(folder, archive)
    people = [configs.credentials_of(folder / name) for name in (PROFILE, OPERATOR_PROFILE)]
    configs.tell_brokers(authority, [*people, *folder.glob(f"nodes/*/{configs.CREDENTIALS}")])


def write_added_broker(folder: Path, layout: Layout, node: Node) -> None:
    first = toml_file.parse(node_folder(folder, "broker-1") / "broker.toml")
    _write_broker(folder, layout, node, first["replicas"], "witness" in first, first.get("archive"))
    _write_profiles(folder, layout)
    layout.save(folder)


def _init_archives(folder: Path, archives: list[Place]) -> None:
    """Each only once, as one that is missing at a later start may only lack its mount."""
    record = folder / _ARCHIVES_FILE
    made = record.read_text().splitlines() if record.exists() else []
    cluster = Credentials.load(configs.credentials_of(folder / OPERATOR_PROFILE)).cluster
    for place in (each for each in archives if each.name not in made):
        with suppress(OSError):  # the brokers say what is wrong with it
            if place.is_folder:
                Path(place.at).parent.mkdir(parents=True, exist_ok=True)
            place.init(cluster)
            made.append(place.name)
            record.write_text("".join(f"{name}\n" for name in made))


def _host_settings(folder: Path, supplier: str, description: Description, path: Path) -> configs.Settings:
    settings = configs.host_settings(description.suppliers[supplier])
    vault = settings.get("vault") or str(folder / "vaults" / supplier)
    if not vault.startswith("s3://"):
        vault = str(toml_file.beside(path, vault).resolve())
        Path(vault).mkdir(parents=True, exist_ok=True)
    # Whoever runs a fleet owns all its models, so there is nothing to hide from its own customer.
    defaults = {"customers": [CUSTOMER.company], "parameters": ["*"], "binaries": ["*"]}
    defaults |= settings.get("defaults", {})
    return settings | {"vault": vault, "defaults": defaults}


def _write_broker(
    folder: Path, layout: Layout, node: Node, replicas: int, witness: bool, archive: object
) -> None:
    assert node.address
    founders = list(layout.brokers.items())[: layout.founders]
    authority = Authority.create(folder / AUTHORITY_FOLDER)
    authority.save_for_brokers(node_folder(folder, node.name) / AUTHORITY_FOLDER)
    configs.write_broker(
        node_folder(folder, node.name),
        authority,
        Identity("broker", node.company, node.name),
        Location(node.address, machine=node.name),
        {name: Location(address, name, site=layout.founding_sites.get(name)) for name, address in founders},
        {
            "listen": node.address,
            "data": "data",
            "authority": AUTHORITY_FOLDER,
            "witness": witness_root(folder) / node.name if witness else None,
            "proxy": layout.proxy_for(node.name),
            "replicas": replicas,
            "archive_is_redundant": True if archive else None,
            "archive": archive,
        },
    )


def _write_profiles(folder: Path, layout: Layout) -> None:
    authority = Authority.load(folder / AUTHORITY_FOLDER)
    for name, identity in (PROFILE, CUSTOMER), (OPERATOR_PROFILE, OPERATOR):
        settings = {"proxy": layout.proxy_for(CLIENT)}
        configs.write_client(folder / name, authority, identity, layout.brokers, settings)


def _check_file_limit(layout: Layout, path: Path) -> None:
    needed = 2 * len(layout.nodes) * len(layout.brokers) + _SPARE_FILES  # two sockets for each link
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    if needed > most:
        raise Refused(
            f"{path}: the relay needs {needed:,} open files for this many hosts and brokers, and may have "
            f"{most:,}; raise the hard limit (ulimit -Hn), or use fewer"
        )


def _is_free(address: str) -> bool:
    try:
        socket.create_server(split_address(address)).close()
    except OSError:
        return False
    return True


def _free_address(host: str, first_port: int) -> str:
    for port in range(first_port, first_port + 1000):
        if _is_free(address := join_address(host, port)):
            return address
    raise ConvoyError(f"cannot listen on {host}; is the loopback interface up?")
