"""How the two ends of a WebSocket prove who they are.

    dialler:  GET /link?PROTOCOL.NONCE
    broker:   Challenge                   (or HTTP 426, for another protocol)
    dialler:  Proof or Enrol
    broker:   Welcome, Enrolled or Refusal

The proofs travel inside the WebSocket because a proxy that inspects TLS cannot pass a client certificate on.
"""

import hashlib
from typing import Literal

from msgspec import Struct, msgpack

from convoy.capabilities import Software

PROTOCOL = 11  # parties with different numbers refuse each other; within one, see `convoy.capabilities`
PROTOCOL_HEADER = "Convoy-Protocol"
PATH = "/link?"
NONCE_BYTES = 16


class _Step(Struct, tag=True, array_like=True):
    """The base of the handshake's messages."""


class Challenge(_Step):
    """The broker proves itself, and gives the dialler a nonce to sign."""

    certificate: bytes
    nonce: bytes
    signature: bytes
    public_tls: bytes = b""  # the SHA-256s of the TLS certificates that it serves; signed too


class Proof(_Step):
    """The dialler proves itself."""

    certificate: bytes
    signature: bytes
    origin: bytes = b""  # from a broker: an encoded `broker.cluster.histories.Caller`
    software: Software = Software()
    own_tag: str = ""  # from a customer that dials as the host of its own models: see `own_hosts`


class Enrol(_Step):
    """Instead of a Proof, from a party that has an invitation and no certificate yet."""

    token: str
    name: str
    public_key: bytes  # a P-256 point


class Intermediates(_Step):
    """A broker's own intermediate, and the number before which all are void."""

    own: bytes = b""
    oldest: int = 0
    twin: bytes = b""  # of the root: see `identity.twin_of`


class Renew(_Step):
    """A dialler asks for a certificate of its next key. Its present one signs, so no proxy can swap that."""

    certificate: bytes
    public_key: bytes
    signature: bytes = b""

    @property
    def statement(self) -> bytes:
        return b"convoy renewal\n" + self.public_key


class Renewed(_Step):
    """The answer to Renew."""

    certificate: bytes


class Taken(_Step):
    """A dialler has saved its renewed key, which signs this. The one before is void from now on."""

    certificate: bytes
    signature: bytes = b""

    @property
    def statement(self) -> bytes:
        return b"convoy key taken"


class Welcome(_Step):
    """The broker accepts the dialler."""

    software: Software = Software()
    intermediates: Intermediates | None = None


class Enrolled(_Step):
    """The broker has certified a newcomer's key."""

    certificate: bytes


class Refusal(_Step):
    """The broker does not accept the dialler."""

    reason: str
    final: bool = True  # False: another broker, or this one later, may answer otherwise
    revoked: bool = False


FromDialler = Proof | Enrol
AboutKeys = Intermediates | Renew | Renewed | Taken  # at any time after the Welcome
FromBroker = Challenge | Welcome | Enrolled | Refusal


def token_sha256(token: str) -> str:
    """All that brokers store of a token."""
    return hashlib.sha256(token.encode()).hexdigest()


def statement(
    signer: Literal["broker", "dialler"], broker: str, dialler_nonce: bytes, broker_nonce: bytes
) -> bytes:
    """What each side signs. It is of no use on another connection, or in the other direction."""
    return msgpack.encode(["convoy link", PROTOCOL, signer, broker, dialler_nonce, broker_nonce])
