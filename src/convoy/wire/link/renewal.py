"""How keys change while links stay open. See journal/keys-can-change.md.

broker:   Intermediates     with its Welcome, whenever they change, and every hour
dialler:  Renew             if its certificate is old, or from an earlier intermediate
broker:   Renewed
"""

import asyncio
import logging
from collections.abc import Callable

from convoy.errors import Refused, Unavailable
from convoy.wire.link.channel import Link
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.handshake import AboutKeys, Intermediates, Renew, Renewed
from convoy.wire.trust.identity import (
    Certificate,
    Credentials,
    Denied,
    from_point,
    intermediate_number,
    point_of,
)
from convoy.wire.trust.revocation import Key

log = logging.getLogger(__name__)


def follow(credentials: Credentials, link: Link, message: AboutKeys) -> None:
    """The dialler's side."""
    if isinstance(message, Intermediates):
        newest = intermediate_number(message.own, credentials.ca)
        credentials.void_before(min(message.oldest, newest))  # so only the root can void the newest
        credentials.take_twin(message.twin)
        if credentials.certificate.is_due(newest):
            request = Renew(credentials.certificate.der, point_of(credentials.next_key()))
            request.signature = credentials.sign(request.statement)
            link.send_about_keys(request)
    elif isinstance(message, Renewed):
        try:
            credentials.renew(message.certificate)
        except OSError as error:
            log.warning("cannot save the renewed key in %s: %s", credentials.folder, error.strerror)


class Renewer:
    """The broker's side."""

    def __init__(self, credentials: Credentials, authority: Authority | None) -> None:
        self.authority = authority
        self.record: Callable[[Key], None] = lambda key: None  # in the directory
        self.is_recorded: Callable[[Key], bool] = lambda key: False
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
        return is_known and certificate.identity.role != "broker"

    def check(self, certificate: Certificate) -> None:
        """A refusal is not final, as this broker's directory may lag."""
        if not self.vouches_for(certificate):
            raise Unavailable(certificate.why_void())

    def answer(self, proven: Certificate, link: Link, request: AboutKeys) -> None:
        if not (isinstance(request, Renew) and self.authority):
            return
        old = Certificate(request.certificate, self._credentials.ca)  # another link may have renewed it
        old.check_proof(request.signature, request.statement)
        if old.holder != proven.holder:
            raise Denied(f"{proven.identity} asked to renew other credentials")
        number, key = self.authority.number, old.record().sha256
        if old.identity.role == "broker" and old.number != number:
            return  # it gets a new intermediate only from the operator
        if old.is_due(number) and key not in self.renewed and self.vouches_for(old):
            der = self.authority.renew(old, from_point(request.public_key))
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
