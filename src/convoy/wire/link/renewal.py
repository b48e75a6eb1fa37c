"""How keys change while links stay open. See journal/keys-can-change.md.

broker:   Intermediates     with its Welcome, whenever they change, and every hour
dialler:  Renew             if its certificate is old, or from an earlier intermediate
broker:   Renewed
dialler:  Taken             once it has saved the new key
"""

import asyncio
import logging
from collections.abc import Callable

from convoy.errors import Refused, Unavailable
from convoy.wire.link.channel import Link
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.handshake import AboutKeys, Intermediates, Renew, Renewed, Taken
from convoy.wire.trust.identity import (
    Certificate,
    Credentials,
    Denied,
    from_point,
    intermediate_number,
    key_sha256,
    point_of,
)
from convoy.wire.trust.revocation import Holder, Key, Replaced

log = logging.getLogger(__name__)


def hear(credentials: Credentials, message: Intermediates) -> int:
    """Gives the number of the broker's own."""
    newest = intermediate_number(message.own, credentials.ca)
    credentials.void_before(min(message.oldest, newest))  # so only the root can void the newest
    credentials.take_twin(message.twin)
    return newest


def follow(credentials: Credentials, link: Link, message: AboutKeys) -> None:
    """The dialler's side."""
    if isinstance(message, Intermediates):
        newest = hear(credentials, message)
        if credentials.certificate.is_due(newest):
            credentials.reload()
        if credentials.certificate.is_due(newest):
            request = Renew(credentials.certificate.der, point_of(credentials.next_key()))
            request.signature = credentials.sign(request.statement)
            link.send_about_keys(request)
    elif isinstance(message, Renewed):
        try:
            credentials.renew(message.certificate)
        except OSError as error:
            log.warning("cannot save the renewed key in %s: %s", credentials.folder, error.strerror)
        else:
            taken = Taken(credentials.certificate.der)
            taken.signature = credentials.sign(taken.statement)
            link.send_about_keys(taken)


class Renewer:
    """The broker's side."""

    def __init__(self, credentials: Credentials, authority: Authority | None) -> None:
        self.authority = authority
        self.record: Callable[[Key], None] = lambda key: None  # in the directory
        self.is_recorded: Callable[[Key], bool] = lambda key: False
        self.has_held: Callable[[Holder, str], bool] = lambda holder, sha256: False  # by the records
        self.record_replaced: Callable[[Replaced], None] = lambda replaced: None
        self.heir_of: Callable[[str], str | None] = lambda sha256: None  # as in its `Replaced`, if it has one
        self.renewed: set[str] = set()  # keys, lately. One whose holder saves nothing would ask for ever
        self._credentials = credentials
        self._problem = ""

    @property
    def intermediates(self) -> Intermediates:
        own = self._credentials
        return Intermediates(own.certificate.intermediate, own.oldest, own.twin)

    def vouches_for(self, certificate: Certificate) -> bool:
        """A void intermediate may have been stolen, so it counts only for the keys that were known before."""
        if certificate.number >= self._credentials.oldest:
            return True
        is_known = not certificate.number or self.is_recorded(certificate.record())
        return (is_known or self._follows_a_known_key(certificate)) and certificate.identity.role != "broker"

    def _follows_a_known_key(self, certificate: Certificate) -> bool:
        """Whether a recorded key has asked for this one. The broker that renewed it may have died at once."""
        former, request = certificate.former_key, Renew(b"", point_of(certificate.key))
        is_known = former is not None and self.has_held(certificate.holder, key_sha256(former))
        return is_known and certificate.was_asked_for(request.statement)

    def is_replaced(self, certificate: Certificate) -> bool:
        """Whether its holder has gone on to a later key, or to another that the same key has asked for."""
        own, former = key_sha256(certificate.key), certificate.former_key
        heir = self.heir_of(key_sha256(former)) if former and certificate.request_signature else None
        return self.heir_of(own) is not None or (heir or own) != own

    def check(self, certificate: Certificate) -> None:
        if self.is_replaced(certificate):
            raise Denied(certificate.why_replaced())
        if not self.vouches_for(certificate):
            raise Unavailable(certificate.why_void())  # not final, as this broker's directory may lag

    def note_use(self, certificate: Certificate) -> None:
        """Of a member that has proven this key, and so has saved it."""
        self.record(key := certificate.record())
        if (former := certificate.former_key) and self.has_held(certificate.holder, key_sha256(former)):
            heir = key.sha256 if certificate.request_signature else ""
            self.record_replaced(Replaced(key_sha256(former), heir))

    def signer_of(self, proven: Certificate, message: Renew | Taken) -> Certificate:
        """It may be a later one than the link began with."""
        signer = Certificate(message.certificate, self._credentials.ca)
        signer.check_proof(message.signature, message.statement)
        if signer.holder != proven.holder:
            raise Denied(f"{proven.identity} asked to renew other credentials")
        return signer

    def answer(self, old: Certificate, link: Link, request: Renew) -> None:
        if not self.authority:
            return
        number, key = self.authority.number, old.record().sha256
        if old.identity.role == "broker" and old.number != number:
            return  # it gets a new intermediate only from the operator
        if old.is_due(number) and key not in self.renewed:
            der = self.authority.renew(old, from_point(request.public_key), request.signature)
            self.renewed.add(key)
            self.record(Certificate(der, self._credentials.ca).record())
            link.send_about_keys(Renewed(der))

    async def read_authority(self) -> None:
        """Takes up an intermediate that the operator has put in its folder."""
        try:
            if self.authority:
                found = await asyncio.to_thread(Authority.load, self.authority.folder)
                if found.ca != self._credentials.ca or found.number < self._credentials.certificate.number:
                    raise Refused(f"{found.folder} has an earlier intermediate, or another cluster's")
                self.authority, self._problem = found, ""
        except (OSError, Refused) as error:
            if str(error) != self._problem:
                log.error("the intermediate stays as it was: %s", error)
            self._problem = str(error)

    def renew_own(self) -> None:
        try:
            if self.authority:
                self.authority.renew_if_due(self._credentials)
        except OSError as error:
            log.error("cannot save the renewed key in %s: %s", self._credentials.folder, error.strerror)
        has_root = bool(self.authority and self.authority.has_root)
        self.record(self._credentials.certificate.record(has_root))
