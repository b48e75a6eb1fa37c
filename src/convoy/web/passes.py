"""Who may see the dashboard. Brokers share no secret and store no live session: a pass proves itself.

A user's key signs a *link* for one broker, until it restarts. That broker spends it and signs a *cookie*,
which names the user's certificate. So any broker can check the cookie, and it is void as soon as that
certificate is revoked.
"""

import base64
import hashlib
import os
import time
from collections.abc import Callable
from typing import Literal

import msgspec
from msgspec import Struct

from convoy.wire.trust.identity import DAY_S, PEOPLE, Certificate, Credentials, Denied, Identity

LINK_S = 300
COOKIE_S = DAY_S
_CLOCK_SLACK_S = 300
_SPENT_LINKS = 1000  # of one user, that have yet to expire


class _Claim(Struct, array_like=True):
    """Whom a pass admits, and until when."""

    kind: Literal["dashboard link", "dashboard cookie"]
    broker: str  # where a link is to be spent, or a cookie was made
    expires_unix_s: float
    nonce: bytes
    user: bytes  # a certificate
    start: str = ""  # of a link: its broker's `Passes.start`


class _Pass(Struct, array_like=True):
    """A signed claim."""

    claim: bytes
    signature: bytes
    signer: bytes | None  # a certificate, unless it is the user's


def _write(claim: _Claim, signer: Credentials) -> str:
    data, der = msgspec.msgpack.encode(claim), signer.certificate.der
    whole = _Pass(data, signer.sign(data), None if der == claim.user else der)
    return base64.urlsafe_b64encode(msgspec.msgpack.encode(whole)).decode().rstrip("=")


def make_link(user: Credentials, broker: str, start: str) -> str:
    expires_unix_s = time.time() + LINK_S
    claim = _Claim("dashboard link", broker, expires_unix_s, os.urandom(12), user.certificate.der, start)
    return _write(claim, user)


class Passes:
    """A broker's side. Every refusal is `Denied`, with a sentence for the login page."""

    def __init__(self, broker: Credentials, is_revoked: Callable[[Certificate], bool]) -> None:
        self._broker = broker
        self._is_revoked = is_revoked
        self._spent: dict[Identity, dict[bytes, float]] = {}
        self.start = os.urandom(12).hex()  # spent links are forgotten at a restart, so each names this

    def spend(self, link: str) -> str:
        """The cookie that a link is good for."""
        claim, user, signer = self._read(link)
        name, now_s = self._broker.identity.name, time.time()
        if claim.kind != "dashboard link" or signer is not user:
            raise Denied("this is not a sign-in link")
        if claim.broker != name:
            raise Denied(f"this link is for another broker than {name}")
        if claim.start != self.start:
            raise Denied(f"{name} has restarted since this link was made; `convoy dashboard` gives a new one")
        if not now_s < claim.expires_unix_s < now_s + LINK_S + _CLOCK_SLACK_S:
            raise Denied(f"this link is over {LINK_S // 60} minutes old, or your computer's clock is wrong")
        spent = {nonce: at_s for nonce, at_s in self._spent.get(user.identity, {}).items() if at_s > now_s}
        if claim.nonce in spent:
            raise Denied("this link has been used")
        if len(spent) >= _SPENT_LINKS:
            raise Denied("you have signed in too often; wait a few minutes")
        self._spent[user.identity] = spent | {claim.nonce: claim.expires_unix_s}
        expires_unix_s = min(now_s + COOKIE_S, user.expires_unix_s)
        return _write(_Claim("dashboard cookie", name, expires_unix_s, claim.nonce, user.der), self._broker)

    def holder(self, cookie: str) -> tuple[Identity, str]:
        """Its user, and a name for its session that is the same however the cookie is spelt."""
        claim, user, signer = self._read(cookie)
        if claim.kind != "dashboard cookie" or signer.identity.role != "broker":
            raise Denied("no broker made this cookie")
        if time.time() > claim.expires_unix_s:
            raise Denied("your session has expired")
        return user.identity, hashlib.sha256(msgspec.msgpack.encode(claim)).hexdigest()[:32]

    def _read(self, text: str) -> tuple[_Claim, Certificate, Certificate]:
        """The claim, its user and its signer."""
        try:
            whole = msgspec.msgpack.decode(base64.urlsafe_b64decode(text + "=="), type=_Pass)
            claim = msgspec.msgpack.decode(whole.claim, type=_Claim)
        except (ValueError, RecursionError, msgspec.MsgspecError):
            raise Denied("this link is damaged; was all of it copied?") from None
        user = Certificate(claim.user, self._broker.ca)
        signer = user if whole.signer is None else Certificate(whole.signer, self._broker.ca)
        signer.check_proof(whole.signature, whole.claim)
        if user.identity.role not in PEOPLE:
            raise Denied(f"the dashboard is for customers and operators, not for {user.identity}")
        if self._is_revoked(user) or self._is_revoked(signer):
            raise Denied("these credentials were revoked, or their key was replaced")
        return claim, user, signer
