"""The side of a connection that listens: a broker."""

import asyncio
import logging
import os
import re
import ssl
import time
import weakref
from collections import deque
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import Any, cast

import picows
from cryptography import x509
from cryptography.hazmat.primitives.hashes import SHA256
from msgspec import Struct

from convoy.capabilities import OURS, Software
from convoy.errors import ConvoyError, Refused, Unavailable
from convoy.wire.link import websocket
from convoy.wire.link.channel import Handler, Link
from convoy.wire.link.http import Gate, Http
from convoy.wire.link.renewal import Renewer
from convoy.wire.link.route import join_address, split_address
from convoy.wire.link.unauthenticated import Attempts, Unauthenticated, Visitor
from convoy.wire.trust import handshake
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.handshake import (
    PROTOCOL,
    AboutKeys,
    Challenge,
    Enrol,
    Enrolled,
    Refusal,
    Renew,
    Taken,
    Welcome,
    token_sha256,
)
from convoy.wire.trust.identity import (
    KEY_FILE,
    PEOPLE,
    Barred,
    Certificate,
    Credentials,
    Denied,
    Identity,
    check_name,
    from_point,
    key_sha256,
)
from convoy.wire.trust.own_hosts import host_of
from convoy.wire.trust.revocation import Holder, Revocation

log = logging.getLogger(__name__)

# A person's program may be busy with its results for a while, and holds nobody up.
_SILENCE_LIMIT_S = {"broker": 10.0, "host": 10.0} | dict.fromkeys(PEOPLE, 300.0)
_RENEWAL_PERIOD_S = 3600.0
_LOOK_S = 2.0  # between two looks for a new intermediate
FAILED_ENROLMENTS = 100  # from one address, and then one a second. Each costs the directory a round

Accept = Callable[[Identity], tuple[Handler, Any] | None]


class Applicant(Struct, frozen=True):
    """Someone who shows an invitation's token."""

    token_sha256: str
    name: str
    key_sha256: str  # the same applicant may ask again, if an answer was lost
    enforced: frozenset[str] = frozenset()  # the revocations' ids, from before it could ask


# Spends the token and says who the applicant now is. Raises Refused for good, or Unavailable for now.
Redeem = Callable[[Applicant], Awaitable[Holder]]
# Is told of each key that is about to be admitted, and may raise as `Redeem` does.
Meet = Callable[[Holder, Software], None]


class PublicTls(Struct, frozen=True):
    """A certificate from a public authority, with its chain, and its key. Both are PEM files."""

    certificate: Path
    key: Path

    def load_into(self, context: ssl.SSLContext) -> x509.Certificate:
        """Raises Refused if the files are not a pair, as in the middle of a renewal."""
        try:
            leaf = x509.load_pem_x509_certificates(self.certificate.read_bytes())[0]
            context.load_cert_chain(self.certificate, self.key, password="")
        except (OSError, ValueError) as error:
            raise Refused(
                f"{self.certificate} and {self.key} must be a certificate chain and its unencrypted key, "
                f"in PEM form: {error}"
            ) from None
        return leaf


class Server:
    """A broker's port. With the authority, it also enrols newcomers and renews certificates."""

    def __init__(
        self,
        credentials: Credentials,
        accept: Accept,
        authority: Authority | None,
        redeem: Redeem | None,
        public: PublicTls | None,
        meet: Meet,
    ) -> None:
        self.public_sha256s: deque[bytes] = deque(maxlen=2)  # the one before may be in a handshake still
        self._public = public
        self.credentials = credentials
        self.address = ""  # with the real port, if 0 was asked for
        self._accept = accept
        self.on_origin: Callable[[str, bytes], None] = lambda broker, origin: None  # as in its Proof
        self.renewer = Renewer(credentials, authority)
        self._redeem = redeem
        self._meet = meet
        self._gates: weakref.WeakSet[Gate] = weakref.WeakSet()
        self._links: weakref.WeakKeyDictionary[Link, Certificate | None] = weakref.WeakKeyDictionary()
        self._revocations: list[Revocation] = []
        self.enforced: frozenset[str] = frozenset()  # their ids
        self._enrolments = Attempts(FAILED_ENROLMENTS, 1.0)

    async def open(self, address: str, http: Http | None) -> None:
        host, port = split_address(address)
        self.renewer.renew_own()
        self._load_certificate()
        self._unauthenticated = Unauthenticated(lambda: self._tls, partial(self._gate, http))
        try:
            await self._unauthenticated.open(host, port)
        except OSError as error:
            raise ConvoyError(f"cannot listen on {address}: {error.strerror}") from None
        self.address = join_address(host, self._unauthenticated.listeners[0].getsockname()[1])
        self._renewal = asyncio.create_task(self._keep_renewing())

    async def share(self, address: str) -> None:
        """Once it is open: listens on a port that the other brokers of its machine listen on too."""
        try:
            await self._unauthenticated.share(
                *split_address(address), self.credentials.cluster, self.credentials.identity.name
            )
        except OSError as error:
            raise ConvoyError(f"cannot listen on {address}: {error.strerror}") from None

    def _gate(self, http: Http | None, visitor: Visitor) -> Gate:
        gate = Gate(partial(self._websocket, visitor), http)
        self._gates.add(gate)
        return gate

    def close(self) -> None:
        """Stops listening, and closes every link."""
        self._unauthenticated.close()
        self._renewal.cancel()
        for link in list(self._links):
            link.close("the broker is stopping")

    def set_revocations(self, revocations: Iterable[Revocation]) -> None:
        """Replaces the list, and ends the open links and downloads that it covers."""
        self._revocations = list(revocations)
        self.enforced = frozenset(each.id for each in self._revocations)
        for gate in list(self._gates):
            gate.review()
        for link, certificate in list(self._links.items()):
            if certificate and self.is_revoked(certificate):
                link.close("these credentials were revoked")

    def admit(self, link: Link, certificate: Certificate, proof: handshake.Proof) -> None:
        """Gives a proven peer's link to its handler."""
        peer = certificate.identity
        if self.is_revoked(certificate):
            raise Barred(f"the credentials of {peer} were revoked; ask the operator for a new invitation")
        self.renewer.check(certificate)
        if peer.role == "broker" and proof.origin:
            self.on_origin(peer.name, proof.origin)
        if proof.own_tag:
            peer = host_of(peer, proof.own_tag)
        accepted = self._accept(peer)
        if accepted is None:
            raise Denied(f"{peer} is not allowed to connect")
        self._meet(certificate.holder, link.software)
        self._links[link] = certificate
        if peer.role != "broker":  # each records its own
            self.renewer.note_use(certificate)
        link.on_keys = partial(self._hear_about_keys, certificate)
        link.send(Welcome(OURS, self.renewer.intermediates))
        link.establish(peer, *accepted, _SILENCE_LIMIT_S[peer.role])

    def _hear_about_keys(self, proven: Certificate, link: Link, message: AboutKeys) -> None:
        if not isinstance(message, Renew | Taken):
            return
        if self.is_void(signer := self.renewer.signer_of(proven, message)):
            return
        if signer.identity.role != "broker":
            self._links[link] = signer
            self.renewer.note_use(signer)
        if isinstance(message, Renew):
            self.renewer.answer(signer, link, message)

    def _close_replaced(self) -> None:
        """A host has only one link, so its new key takes the place of any copy of the old one."""
        for link, certificate in list(self._links.items()):
            if certificate and certificate.identity.role in PEOPLE and self.renewer.is_replaced(certificate):
                link.close("its key was replaced")

    async def enrol(self, request: Enrol, source: str, enforced: frozenset[str]) -> bytes:
        if not (self.renewer.authority and self._redeem):
            raise ConvoyError("this broker enrols nobody")
        if not self._enrolments.begin(source, time.monotonic()):
            raise Unavailable("too many enrolments from this address have failed; try again in a minute")
        key = from_point(request.public_key)
        name = check_name(request.name, "name")
        holder = await self._redeem(Applicant(token_sha256(request.token), name, key_sha256(key), enforced))
        self._enrolments.forgive(source)
        log.info("enrolled %s %s of %s", holder.role, holder.name, holder.company)
        der = self.renewer.authority.certify_enrolled(holder, key)
        self.renewer.record(Certificate(der, self.credentials.ca).record())
        return der

    def is_revoked(self, certificate: Certificate) -> bool:
        return any(revocation.covers(certificate.holder) for revocation in self._revocations)

    def is_void(self, certificate: Certificate) -> bool:
        has_ended = self.is_revoked(certificate) or self.renewer.is_replaced(certificate)
        return has_ended or not self.renewer.vouches_for(certificate)

    async def _keep_renewing(self) -> None:
        renewer, told, due_s = self.renewer, self.renewer.intermediates, time.monotonic() + _RENEWAL_PERIOD_S
        while True:
            await asyncio.sleep(min(_LOOK_S, _RENEWAL_PERIOD_S))
            await renewer.read_authority()
            renewer.renew_own()
            self._close_replaced()
            if told == renewer.intermediates and time.monotonic() < due_s:
                continue
            told, due_s = renewer.intermediates, time.monotonic() + _RENEWAL_PERIOD_S
            renewer.renewed.clear()
            for link, certificate in list(self._links.items()):
                if certificate:
                    link.send_about_keys(told)
            try:
                self._load_certificate()
            except (OSError, Refused) as error:
                log.error("cannot renew the certificate of %s: %s", self.credentials.identity, error)

    def _load_certificate(self) -> None:
        """Into a new context, as an old one would go on serving a certificate with another kind of key."""
        tls, own = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), self.credentials
        tls.num_tickets = 0
        served = self._public or PublicTls(own.certificate_path, own.folder / KEY_FILE)
        self.public_sha256s.append(served.load_into(tls).fingerprint(SHA256()))
        self._tls = tls

    def _websocket(self, visitor: Visitor) -> asyncio.BufferedProtocol:
        return cast(asyncio.BufferedProtocol, websocket.protocol(partial(self._upgrade, visitor)))

    def _upgrade(
        self, visitor: Visitor, request: picows.WSUpgradeRequest
    ) -> Link | picows.WSUpgradeResponseWithListener:
        protocol, _, nonce = request.path.removeprefix(handshake.PATH.encode()).partition(b".")
        if protocol != b"%d" % PROTOCOL or not re.fullmatch(rb"[0-9a-f]{32}", nonce):
            response = picows.WSUpgradeResponse.create_error_response(
                HTTPStatus.UPGRADE_REQUIRED, None, {handshake.PROTOCOL_HEADER: str(PROTOCOL)}
            )
            return picows.WSUpgradeResponseWithListener(response, None)
        options = ",".join(request.headers.getall("Connection", ())).lower().split(",")
        if "upgrade" in map(str.strip, options):  # a proxy may add keep-alive, and picows takes no list
            request.headers["Connection"] = "upgrade"
        return Link(_Doorman(self, visitor, bytes.fromhex(nonce.decode())), handshake.FromDialler)

    def watch(self, link: Link) -> None:
        """Makes `close` reach a link that is still in its handshake."""
        self._links[link] = None
        if not self._unauthenticated.listeners:
            link.close("the broker is stopping")


class _Doorman:
    """The broker's half of one handshake."""

    def __init__(self, server: Server, visitor: Visitor, dialler_nonce: bytes) -> None:
        self._visitor = visitor
        self._server = server
        self._credentials = server.credentials
        self._nonce = os.urandom(handshake.NONCE_BYTES)
        self._context = (server.credentials.identity.name, dialler_nonce, self._nonce)
        self._enforced = server.enforced
        self._answered = False
        self._enrolling: asyncio.Task[None] | None = None

    def connected(self, link: Link) -> None:
        self._server.watch(link)
        public_tls = b"".join(self._server.public_sha256s)
        signature = self._credentials.sign(handshake.statement("broker", *self._context) + public_tls)
        link.send(Challenge(self._credentials.certificate.der, self._nonce, signature, public_tls))

    def received(self, link: Link, message: handshake.FromDialler) -> None:
        try:
            if self._answered:
                raise Denied("a challenge has one answer")
            self._answered = True
            if isinstance(message, Enrol):
                self._enrolling = asyncio.get_running_loop().create_task(self._enrol(link, message))
                return
            certificate = Certificate(message.certificate, self._credentials.ca)
            certificate.check_proof(message.signature, handshake.statement("dialler", *self._context))
            link.software = message.software
            self._server.admit(link, certificate, message)
            self._visitor.proven = True
        except ConvoyError as error:
            self._refuse(link, error)

    def disconnected(self, link: Link) -> None:
        if self._enrolling:
            self._enrolling.cancel()

    async def _enrol(self, link: Link, request: Enrol) -> None:
        try:
            link.send(Enrolled(await self._server.enrol(request, self._visitor.source, self._enforced)))
        except ConvoyError as error:
            self._refuse(link, error)
        finally:
            link.close()

    def _refuse(self, link: Link, error: ConvoyError) -> None:
        log.warning("refused a connection: %s", error)
        link.send(Refusal(str(error), isinstance(error, Refused), isinstance(error, Barred)))
        link.close("refused")


async def listen(
    address: str,
    credentials: Credentials,
    accept: Accept,
    http: Http | None = None,
    authority: Authority | None = None,
    redeem: Redeem | None = None,
    public: PublicTls | None = None,
    meet: Meet = lambda *_: None,
) -> Server:
    """Opens a broker's port. `accept` gives a proven peer's handler and message type, or None to refuse."""
    server = Server(credentials, accept, authority, redeem, public, meet)
    await server.open(address, http)
    return server
