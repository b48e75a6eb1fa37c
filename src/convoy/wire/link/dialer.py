"""The side of a connection that dials."""

import asyncio
import hashlib
import logging
import os
import random
import ssl
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache, partial
from http import HTTPStatus
from typing import Any

import picows
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding
from python_socks import ProxyError

from convoy.capabilities import OURS
from convoy.errors import ConvoyError, Unavailable
from convoy.wire.link import renewal
from convoy.wire.link.channel import HANDSHAKE_LIMIT_S, Handler, Link
from convoy.wire.link.http_upgrade import open_websocket
from convoy.wire.link.route import Route, describe_proxy, public_tls, split_address
from convoy.wire.link.shared_port import naming
from convoy.wire.trust import handshake
from convoy.wire.trust.handshake import PROTOCOL, Challenge, Enrol, Enrolled, Proof, Refusal, Welcome
from convoy.wire.trust.identity import Barred, Certificate, Credentials, Denied, Identity

log = logging.getLogger(__name__)
# aiofastnet reports a peer that hangs up during the TLS handshake, such as a port probe, as a program error.
logging.getLogger("asyncio").addFilter(lambda record: not str(record.msg).startswith("SSL handshake failed"))

SILENCE_LIMIT_S = 5.0
_FIRST_BACKOFF_S = 0.05
_LAST_BACKOFF_S = 1.0
_DENIED_BACKOFF_S = 5.0
_OTHER_WAY_S = 2.0
_DEFAULT_ROUTE = Route()
_NAME_THE_PROXY = "if a proxy inspects TLS, set ca_file to the certificate of the proxy's authority"
_public_addresses: set[str] = set()  # where a public certificate was last met


@lru_cache(maxsize=1024)
def _tls(route: Route, ca_der: bytes, broker: str | None) -> ssl.SSLContext:
    return naming(route.tls(ca_der), broker)


@lru_cache(maxsize=1024)
def _public_tls(verified: bool, broker: str | None) -> ssl.SSLContext:
    return naming(public_tls(verified), broker)


class Greeter:
    """Checks the broker's Challenge, answers it, and hands the verdict to `conclude`."""

    def __init__(
        self,
        name: str | None,
        ca: x509.Certificate,
        answer: Callable[[bytes], Proof | Enrol],
        conclude: Callable[[Link, Identity, Welcome | Enrolled], None],
        credentials: Credentials | None = None,
        oldest: int = 0,
    ) -> None:
        """A party that has no credentials yet gives their `oldest` from its invitation."""
        self._oldest = credentials.oldest if credentials else oldest
        self.ca = ca
        self.is_broker = bool(credentials and credentials.identity.role == "broker")
        self.public_tls = False  # neither the cluster's authority nor ca_file vouches for this connection
        self.nonce = os.urandom(handshake.NONCE_BYTES)
        self.outcome: asyncio.Future[Link | ConvoyError] = asyncio.get_running_loop().create_future()
        self._credentials = credentials
        self.name = name
        self._answer = answer
        self._conclude = conclude
        self._broker: Identity | None = None

    def connected(self, link: Link) -> None:
        pass

    def received(self, link: Link, message: handshake.FromBroker) -> None:
        if self.outcome.done():
            link.close()
            return
        try:
            if isinstance(message, Refusal):
                reason = "".join(filter(str.isprintable, message.reason))
                if message.revoked and self._broker:
                    raise Barred(reason)
                raise Denied(reason) if message.final else Unavailable(reason)
            if isinstance(message, Challenge):
                self._broker = self._check(link, message)
                statement = handshake.statement("dialler", self._broker.name, self.nonce, message.nonce)
                link.send(self._answer(statement))
            elif self._broker is None:
                raise Denied("it did not prove that it is a broker")
            else:
                self._conclude(link, self._broker, message)
                self.outcome.set_result(link)
        except ConvoyError as error:
            self.outcome.set_result(error)
            link.close()

    def disconnected(self, link: Link) -> None:
        if not self.outcome.done():
            self.outcome.set_result(Unavailable(link.close_reason))

    def _is_issued_here(self, der: bytes) -> bool:
        """And not by a proxy's authority. TLS takes no note of a name's case or of spare spaces."""
        names = x509.load_der_x509_certificate(der).issuer, self.ca.subject
        issuer, own = ([word for part in name for word in str(part.value).lower().split()] for name in names)
        return issuer == own

    def _check(self, link: Link, challenge: Challenge) -> Identity:
        certificate = Certificate(challenge.certificate, self.ca)
        peer = certificate.identity
        statement = handshake.statement("broker", peer.name, self.nonce, challenge.nonce)
        certificate.check_proof(challenge.signature, statement + challenge.public_tls)
        if peer.role != "broker" or self.name not in (None, peer.name):
            raise Denied(f"{peer} answers at that address")
        # Or a void intermediate, or any authority that this machine trusts, could put someone in the middle.
        if hashlib.sha256(shown := link.tls_certificate()).digest() not in challenge.public_tls and (
            self.public_tls or self._is_issued_here(shown)
        ):
            raise Denied(f"its TLS certificate is not the one that the broker serves; {_NAME_THE_PROXY}")
        if certificate.number < self._oldest:
            raise Unavailable(certificate.why_void())
        return peer


async def _open(address: str, route: Route, greeter: Greeter, link: Link) -> None:
    """Opens the WebSocket under the cluster's certificate or a public one, whichever the broker serves."""

    async def attempt(public: bool) -> None:
        greeter.public_tls = public
        own = _tls(route, greeter.ca.public_bytes(Encoding.DER), greeter.name)
        url = f"wss://{address}{handshake.PATH}{PROTOCOL}.{greeter.nonce.hex()}"
        tls = _public_tls(not greeter.is_broker, greeter.name) if public else own
        await open_websocket(url, proxy, tls, link, targets)

    host, proxy = split_address(address)[0], route.proxy_for(address)
    targets = await route.vet(host, bool(proxy)) if route.vet else [host]
    public = address in _public_addresses
    _public_addresses.discard(address)
    try:
        await attempt(public)
    except ssl.SSLCertVerificationError:
        await attempt(not public)


async def greet(name: str | None, address: str, route: Route, greeter: Greeter) -> Link:
    """Connects and runs the handshake. Any failure becomes a sentence that says where it lies."""
    split_address(address)
    proxy = route.proxy_for(address)
    where = f"{name or 'the broker'} at {address}"
    if proxy:
        where += f" through the proxy {describe_proxy(proxy)}"
    link = Link(greeter, handshake.FromBroker)
    try:
        async with asyncio.timeout(HANDSHAKE_LIMIT_S):
            await _open(address, route, greeter, link)
        outcome = await greeter.outcome
        if isinstance(outcome, ConvoyError):
            raise outcome
    except (OSError, ValueError, picows.WSError, ProxyError, ConvoyError) as error:
        greeter.outcome.cancel()
        problem = _explain(error)
        raise type(problem)(f"{where}: {problem}") from error
    except asyncio.CancelledError:
        if not greeter.outcome.cancel() and not greeter.outcome.cancelled():
            link.close()  # established in the very turn of the cancellation
        raise
    if greeter.public_tls:
        _public_addresses.add(address)
    return link


def _explain(error: Exception) -> ConvoyError:
    if isinstance(error, ConvoyError):
        return error
    if isinstance(error, ssl.SSLCertVerificationError):
        return Denied(
            f"its TLS certificate is not trusted ({error}); {_NAME_THE_PROXY}; otherwise these credentials "
            "are for another cluster, or the broker's public certificate is at fault"
        )
    if isinstance(error, picows.WSHandshakeError) and (response := error.response):
        theirs = response.headers.get(handshake.PROTOCOL_HEADER)
        if response.status == HTTPStatus.UPGRADE_REQUIRED and theirs:
            return Denied(
                f"it speaks protocol {theirs[:9]} and this program speaks {PROTOCOL}; "
                "install the same release of Convoy on both"
            )
        return Unavailable(
            f"the WebSocket was refused with HTTP {response.status.value}; a proxy must allow WebSockets, "
            "and one that inspects TLS must trust the cluster's ca.pem"
        )
    if isinstance(error, ProxyError) and str(error).endswith("407"):
        return Denied("the proxy wants a valid user and password: http://USER:PASSWORD@HOST:PORT")
    if isinstance(error, TimeoutError):
        return Unavailable(f"no answer within {HANDSHAKE_LIMIT_S:g} s")
    if isinstance(error, ConnectionRefusedError):
        return Unavailable("the connection was refused")
    return Unavailable(str(error) or "the connection was lost")


async def dial(
    name: str | None,
    address: str,
    credentials: Credentials,
    handler: Handler,
    message_type: Any,
    route: Route = _DEFAULT_ROUTE,
    origin: Callable[[], bytes] = bytes,
    own_tag: str = "",
) -> Link:
    """Makes one connection to the broker `name` (None: any), and returns after `handler.connected`.

    Raises Denied if one side will not have the other, and Unavailable if trying again may help.
    """

    def prove(statement: bytes) -> Proof:
        return Proof(credentials.certificate.der, credentials.sign(statement), origin(), OURS, own_tag)

    def establish(link: Link, broker: Identity, verdict: Welcome | Enrolled) -> None:
        if isinstance(verdict, Welcome):
            link.software = verdict.software
            if verdict.intermediates:  # before any request, so that a command is renewed before it ends
                renewal.follow(credentials, link, verdict.intermediates)
        link.on_keys = partial(renewal.follow, credentials)
        link.establish(broker, handler, message_type, SILENCE_LIMIT_S)

    while True:
        held, greeter = credentials.certificate, Greeter(name, credentials.ca, prove, establish, credentials)
        try:
            return await greet(name, address, route, greeter)
        except Denied:
            credentials.reload()  # another link or program may have replaced the key
            if credentials.certificate is held:
                raise


async def hear_of_intermediates(name: str, address: str, credentials: Credentials, route: Route) -> None:
    """Dials only to learn which of them are void. Raises as `dial` does."""

    def prove(statement: bytes) -> Proof:
        return Proof(credentials.certificate.der, credentials.sign(statement), software=OURS)

    def hear(link: Link, _: Identity, verdict: Welcome | Enrolled) -> None:
        if isinstance(verdict, Welcome) and verdict.intermediates:
            renewal.hear(credentials, verdict.intermediates)
        link.close()

    await greet(name, address, route, Greeter(name, credentials.ca, prove, hear, credentials))


async def knock(address: str, route: Route, path: str) -> None:
    """Sends a request for the path, by a broker's way. It proves nothing, and heeds no answer."""
    with suppress(OSError, ValueError, picows.WSError, ProxyError, ConvoyError):
        async with asyncio.timeout(HANDSHAKE_LIMIT_S):
            tls, proxy = public_tls(verified=False), route.proxy_for(address)
            url = f"wss://{address}{path}"
            transport, _ = await picows.ws_connect(picows.WSListener, url, ssl_context=tls, proxy=proxy)
            transport.disconnect()


class Dialer:
    """Keeps one connection to a broker up, from `start()` until `stop()`."""

    def __init__(
        self,
        name: str,
        address: str,
        credentials: Credentials,
        handler: Handler,
        message_type: Any,
        route: Route = _DEFAULT_ROUTE,
        origin: Callable[[], bytes] = bytes,
        own_tag: str = "",
    ) -> None:
        """A broker gives `origin` for its Proof, and the host of a customer's own models `own_tag`."""
        self.name = name
        self.address = address
        self.link: Link | None = None  # set just after `handler.connected`
        self.problem: ConvoyError | None = None  # why the last attempt failed
        self.other_ways: list[tuple[str, Route]] = []  # to try in turn while its address does not answer
        self._route = route
        self._dial = partial(
            dial, name, credentials=credentials, handler=handler, message_type=message_type, origin=origin,
            own_tag=own_tag,
        )  # fmt: skip
        self._backoff_s = _FIRST_BACKOFF_S
        self._task: asyncio.Task[None] | None = None

    def start(self) -> None:
        if self._task is None:
            self._task = asyncio.get_running_loop().create_task(self._keep_up())

    def stop(self) -> None:
        if self._task:
            self._task.cancel()
        if self.link:
            self.link.close()
        self._task = self.link = None

    async def _keep_up(self) -> None:
        loop = asyncio.get_running_loop()
        while True:
            address, link = await self._connect()
            self.link = link
            log.info("connected to %s at %s", self.name, address)
            self.problem = None
            connected_s = loop.time()
            await link.wait_closed()
            self.link = None
            log.warning("lost %s: %s", self.name, link.close_reason)
            if loop.time() - connected_s > _LAST_BACKOFF_S:
                self._backoff_s = _FIRST_BACKOFF_S
            await self._back_off()

    async def _back_off(self) -> None:
        await asyncio.sleep(self._backoff_s * random.uniform(0.5, 1.0))
        self._backoff_s = min(2 * self._backoff_s, _LAST_BACKOFF_S)

    async def _connect(self) -> tuple[str, Link]:
        """Side by side, as a firewall may swallow one way, which must not delay the other."""
        ways = [asyncio.create_task(way()) for way in (self._insist, self._try_other_way)]
        try:
            done, _ = await asyncio.wait(ways, return_when=asyncio.FIRST_COMPLETED)
            ways.remove(first := done.pop())
            return first.result()
        finally:
            for way in ways:
                if not way.cancel() and not way.cancelled():  # it connected in the same turn
                    way.result()[1].close()

    async def _insist(self) -> tuple[str, Link]:
        while True:
            try:
                return self.address, await self._dial(self.address, route=self._route)
            except Exception as error:  # whatever went wrong, giving up would strand the host
                problem = error if isinstance(error, ConvoyError) else Unavailable(f"{self.name}: {error!r}")
                if str(problem) != str(self.problem):
                    log.warning("%s", problem, exc_info=problem is not error)
                self.problem = problem
                if isinstance(problem, Denied):
                    self._backoff_s = _DENIED_BACKOFF_S
            await self._back_off()

    async def _try_other_way(self) -> tuple[str, Link]:
        while True:
            await asyncio.sleep(_OTHER_WAY_S)
            for address, route in self.other_ways if self.problem else ():
                with suppress(Exception):  # the first way says what is wrong
                    return address, await self._dial(address, route=route)
