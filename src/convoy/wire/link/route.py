"""The way to a broker: its address, a proxy, and whom to trust with TLS."""

import ipaddress
import os
import re
import ssl
from collections.abc import Awaitable, Callable
from pathlib import Path
from urllib.parse import urlsplit

from msgspec import Struct

from convoy.errors import Refused

_ADDRESS = re.compile(r"(?:\[([0-9A-Fa-f:.]+)\]|((?:[A-Za-z0-9_-]{1,63}\.?){1,16}+)):([0-9]{1,5})")


def split_address(address: str) -> tuple[str, int]:
    match = _ADDRESS.fullmatch(address)
    if not match or int(match[3]) > 65535:
        raise Refused(f'{address[:300]!r} is not an address; write it as "host:port"')
    return match[1] or match[2], int(match[3])


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


class Route(Struct, frozen=True):
    """How to reach any address from this machine."""

    proxy: str | None = None  # None: as HTTPS_PROXY and NO_PROXY say; "": none
    ca_file: Path | str | None = None  # the authority of a proxy that inspects TLS
    # Takes a host name or address, and whether a proxy is used. Gives what to dial for it, or raises Denied.
    vet: Callable[[str, bool], Awaitable[list[str]]] | None = None

    def proxy_for(self, address: str) -> str | None:
        proxy = _proxy_from_environment(address) if self.proxy is None else self.proxy
        if not proxy:
            return None
        proxy = proxy if "://" in proxy else f"http://{proxy}"
        try:
            parts = urlsplit(proxy)
            valid = parts.scheme in ("http", "https") and parts.hostname and parts.port != 0
            valid = valid and parts.path in ("", "/") and not (parts.query or parts.fragment)
        except ValueError:
            valid = False
        if not valid:  # the text may hold a password, so it is not shown
            raise Refused(
                "the proxy setting is not of the form http://[USER:PASSWORD@]HOST:PORT; "
                "write special characters of a password as %XX"
            )
        return proxy

    def tls(self, ca_der: bytes) -> ssl.SSLContext:
        """Trusts the cluster's authority and `ca_file`, and not the machine's store."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(cadata=ca_der)
        # The cluster's authority lets only brokers serve, and their names are proven inside. Another
        # authority certifies any site, so then the name must match.
        context.check_hostname = bool(self.ca_file)
        if self.ca_file:
            try:
                context.load_verify_locations(cafile=self.ca_file)
            except OSError as error:
                raise Refused(f"{self.ca_file}: cannot read certificates from it: {error.strerror}") from None
        return context


def public_tls(verified: bool = True) -> ssl.SSLContext:
    """For a broker that serves a public certificate: trusts the machine's store, and checks the name.

    Brokers dial each other unverified, since they use private addresses and must outlive that certificate.
    """
    if verified:
        return ssl.create_default_context()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    return context


def describe_proxy(proxy: str) -> str:
    """The proxy without its user and password."""
    return urlsplit(proxy).netloc.rpartition("@")[2]


def _proxy_from_environment(address: str) -> str | None:
    proxy = os.environ.get("https_proxy") or os.environ.get("HTTPS_PROXY")
    if not proxy:
        return None
    from urllib.request import proxy_bypass  # slow to import

    return None if _is_loopback(split_address(address)[0]) or proxy_bypass(address) else proxy


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
