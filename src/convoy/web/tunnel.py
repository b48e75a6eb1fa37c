"""A port on the user's own machine that leads to a broker, so that no browser need trust the cluster's CA.

It checks the broker's certificate, takes the profile's proxy, and turns to another broker when one fails.
It adds no credentials: whoever connects to it gets what they would get from the broker's own port.
"""

import asyncio
import contextlib
import errno
import socket
import ssl

import h11
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding
from python_socks import ProxyError
from python_socks.async_.asyncio.v2 import Proxy

from convoy.client.link.profile import Profile
from convoy.errors import ConvoyError, Unavailable
from convoy.wire.link.dialer import hear_of_intermediates
from convoy.wire.link.route import Route, public_tls, split_address
from convoy.wire.trust.identity import Credentials, Denied, intermediate_number

Stream = tuple[asyncio.StreamReader, asyncio.StreamWriter]

_CONNECT_S = 2.5
_ANSWER_S = 20.0
_PIECE_BYTES = 256 << 10


class Tunnel:
    """Carries a browser's requests to a broker."""

    def __init__(self, profile: Profile, ca: x509.Certificate) -> None:
        self._addresses = profile.brokers
        self._order = list(profile.brokers)  # whoever answered last comes first
        self._route = Route(profile.proxy, profile.ca_file)
        self._tls = self._route.tls(ca.public_bytes(Encoding.DER))
        self._public_tls = public_tls()
        self._credentials = Credentials.load(profile.credentials)

    async def find_broker(self, only: str | None = None) -> tuple[str, str]:
        """A broker that answers, which is then the first to be tried: its name, and its `Passes.start`."""
        name, (reader, writer) = await self._connect([only] if only else list(self._order))
        http = h11.Connection(h11.CLIENT)
        request = h11.Request(method="GET", target="/login", headers=[("Host", self._addresses[name])])
        with contextlib.closing(writer), contextlib.suppress(OSError, h11.ProtocolError):
            writer.write(http.send(request) + http.send(h11.EndOfMessage()))
            async with asyncio.timeout(_ANSWER_S):
                http.receive_data(await reader.read())
            match http.next_event(), http.next_event():
                case h11.Response(status_code=200), h11.Data(data=start):
                    with contextlib.suppress(ConvoyError):  # a user may run no other command
                        await hear_of_intermediates(
                            name, self._addresses[name], self._credentials, self._route
                        )
                    return name, start.decode("latin-1")
        raise Unavailable(f"{name} at {self._addresses[name]} gives no way to sign in; try another --broker")

    async def listen(self, port: int) -> list[asyncio.Server]:
        """On both loopback addresses, since a browser may take either, and any local user could hold one."""
        ipv4 = await asyncio.start_server(self._carry, "127.0.0.1", port)
        try:
            ipv6 = socket.create_server(("::1", ipv4.sockets[0].getsockname()[1]), family=socket.AF_INET6)
        except OSError as error:
            if error.errno in (errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT):  # this machine has no IPv6
                return [ipv4]
            ipv4.close()
            raise
        return [ipv4, await asyncio.start_server(self._carry, sock=ipv6)]

    async def _connect(self, names: list[str]) -> tuple[str, Stream]:
        problems: list[str] = []
        for name in names:
            try:
                async with asyncio.timeout(_CONNECT_S * (1 + bool(problems))):
                    stream = await self._open(self._addresses[name])
            except (OSError, ProxyError, Denied) as error:
                problems.append(f"{name} at {self._addresses[name]}: {str(error) or 'no answer'}")
            else:
                self._order.sort(key=name.__ne__)
                return name, stream
        raise Unavailable("\n  ".join(["no broker answers", *problems]))

    async def _open(self, address: str) -> Stream:
        try:
            reader, writer = await self._open_with(address, self._tls)
        except ssl.SSLCertVerificationError:
            return await self._open_with(address, self._public_tls)
        try:
            self._check_intermediate(_verified_chain(writer))
        except Denied:
            writer.transport.abort()
            raise
        return reader, writer

    def _check_intermediate(self, chain: list[bytes]) -> None:
        """TLS itself takes any that the root has ever signed."""
        own = self._credentials
        own.read_oldest()  # which any other command may have raised
        is_ours = (
            x509.load_der_x509_certificate(chain[-1]).public_key() == own.ca.public_key()
        )  # or a proxy's
        if is_ours and intermediate_number(chain[-2] if len(chain) > 2 else b"", own.ca) < own.oldest:
            raise Denied("its certificate is from an intermediate that was replaced")

    async def _open_with(self, address: str, tls: ssl.SSLContext) -> Stream:
        host, port = split_address(address)
        if not (proxy := self._route.proxy_for(address)):
            return await asyncio.open_connection(host, port, ssl=tls)
        scheme, _, rest = proxy.partition("://")
        proxy_tls = self._public_tls if scheme == "https" else None
        stream = await Proxy.from_url(f"http://{rest}", proxy_ssl=proxy_tls).connect(host, port)
        # Were the library to shake hands, cancelling it would wait for ever for a silent broker to close.
        try:
            stream = await stream.start_tls(host, tls)
        except BaseException:
            stream.writer.transport.abort()
            raise
        return stream.reader, stream.writer

    async def _carry(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, Unavailable, asyncio.CancelledError):
            # Browsers open connections ahead of need, and a broker drops one that stays silent.
            if not (start := await reader.read(_PIECE_BYTES)):
                return
            _, (far_reader, far_writer) = await self._connect(list(self._order))
            far_writer.write(start)
            ways = [asyncio.create_task(_pour(*way)) for way in ((reader, far_writer), (far_reader, writer))]
            try:
                await asyncio.wait(ways, return_when=asyncio.FIRST_COMPLETED)
            finally:
                far_writer.transport.abort()
                for way in ways:
                    way.cancel()


def _verified_chain(writer: asyncio.StreamWriter) -> list[bytes]:
    """As DER, with the root last. The call is public only from Python 3.13 on."""
    chain = writer.get_extra_info("ssl_object")._sslobj.get_verified_chain()
    return [ssl.PEM_cert_to_DER_cert(each.public_bytes()) for each in chain]


async def _pour(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError):
        while data := await reader.read(_PIECE_BYTES):
            writer.write(data)
            await writer.drain()
