"""Which addresses a host dials, of those that it learns from brokers or an invitation.

Whoever runs the cluster names them, and must not get connections opened inside the supplier's network.
"""

import asyncio
import ipaddress
import shlex
import socket
from collections.abc import Iterator
from ipaddress import IPv4Address, IPv4Network, IPv6Address, IPv6Network

import psutil

from convoy.host.owner.config import HostConfig
from convoy.scenario.model.patterns import fits
from convoy.wire.link.enrolment import NotDialled
from convoy.wire.link.route import Route, split_address

Address = IPv4Address | IPv6Address
Network = IPv4Network | IPv6Network

_SUBNET_BITS = {4: 24, 6: 64}
_NAT64 = IPv6Network("64:ff9b::/96")
_RESOLVING_S = 2.0  # behind a proxy, the local resolver may never answer


class Reach:
    """Public addresses, those beside the brokers of the host's file, and those that its owner lists."""

    def __init__(self, config: HostConfig, is_joining: bool = False) -> None:
        """While a host `is_joining` it has no file yet, and its brokers are not its owner's choice."""
        self._is_joining = is_joining
        chosen = () if is_joining else config.brokers.values()
        self._own_hosts = {split_address(address)[0].lower() for address in chosen}
        self._listed_names, self._listed = config.allowed_brokers()

    async def vet(self, host: str, proxied: bool) -> list[str]:
        """What to dial for this host name or address. Raises NotDialled.

        A name is replaced by the addresses that were judged, as it may resolve to others a moment later.
        """
        name = host.lower()
        if fits(name, self._listed_names):
            return [host]
        addresses, *own = await asyncio.gather(*map(resolve, (host, *self._own_hosts)))
        allowed = [*self._listed, *(_beside(each) for some in own for each in some)]
        local = list(local_networks())
        for address in addresses:
            if _is_inside(address, local) and not any(address in network for network in allowed):
                raise self._refusal(f"{address} is a local or private address", str(address))
        # A proxy may know names that this machine does not, and may admit brokers only by name.
        if proxied and _domain(name) in map(_domain, self._own_hosts):
            return [host]
        if proxied and not addresses:
            raise self._refusal("only the proxy could tell where that name leads", name)
        return [str(address) for address in addresses]

    def _refusal(self, reason: str, entry: str) -> NotDialled:
        if self._is_joining:
            return NotDialled(
                f"not dialled, as {reason}; if a broker is there, add --broker-network {shlex.quote(entry)}"
            )
        return NotDialled(
            f"not dialled, as {reason}, and the host's file has no broker near it; "
            f'if a broker is there, add "{entry}" to broker_networks, and restart the agent'
        )


def route_to(broker: str, config: HostConfig, reach: Reach) -> Route:
    """Only a broker of the host's file is dialled wherever it is."""
    return Route(config.proxy, config.ca_file, None if broker in config.brokers else reach.vet)


async def resolve(host: str) -> list[Address]:
    """Empty if it cannot be resolved here."""
    try:
        async with asyncio.timeout(_RESOLVING_S):
            found = await asyncio.get_running_loop().getaddrinfo(host, None, type=socket.SOCK_STREAM)
    except OSError:
        return []
    addresses = [ipaddress.ip_address(place[0]) for *_, place in found]
    return [getattr(address, "ipv4_mapped", None) or address for address in addresses]


def local_networks() -> Iterator[Network]:
    """Those of this machine's interfaces. A company's own network may have public addresses."""
    for interface in psutil.net_if_addrs().values():
        for each in interface:
            if each.family in (socket.AF_INET, socket.AF_INET6) and each.netmask:
                bits = int(ipaddress.ip_address(each.netmask)).bit_count()
                yield ipaddress.ip_network((each.address.partition("%")[0], bits), strict=False)


def _is_inside(address: Address, local: list[Network]) -> bool:
    if isinstance(address, IPv6Address):
        if address.is_site_local:
            return True
        if address in _NAT64:  # a gateway passes it on to the IPv4 address at its end
            address = IPv4Address(address.packed[-4:])
    return not address.is_global or address.is_multicast or any(address in network for network in local)


def _beside(broker: Address) -> Network:
    """Where the cluster's further brokers are to be expected, if one is here."""
    alone = broker.is_loopback or broker.is_link_local
    return ipaddress.ip_network(
        (broker, broker.max_prefixlen if alone else _SUBNET_BITS[broker.version]), False
    )


def _domain(host: str) -> str:
    """example.com for broker-1.example.com. An address, or a shorter name, stands for itself alone."""
    parent = host.partition(".")[2]
    return parent if "." in parent and parent[-1].isalpha() else host
