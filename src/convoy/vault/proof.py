"""Proof that an object was written by one of the supplier's own hosts, whoever else can write to the vault.

A signed object is its content, the host's certificate, the signature, and the sizes of those two.
"""

import hashlib
import struct
from collections.abc import Callable
from functools import cached_property, lru_cache

from convoy.errors import Refused
from convoy.wire.trust.identity import Certificate, Credentials
from convoy.wire.trust.revocation import Revocation

_SIZES = struct.Struct("<HH")


def _statement(key: str, content: bytes) -> bytes:
    """It covers the key, so that no object can pass for one of another run or step."""
    return b"convoy vault object\0" + hashlib.sha256(content).digest() + key.encode(errors="surrogatepass")


class Signer:
    """Use it in a thread: it reads the host's credentials when it first needs them, and may raise OSError."""

    def __init__(self, load: Callable[[], Credentials]) -> None:
        self.revoked: frozenset[Revocation] = frozenset()
        self._load = load
        # A dead host's snapshots are fetched together, and all have its certificate.
        self._writer = lru_cache(maxsize=64)(lambda der: Certificate(der, self._credentials.ca))

    @cached_property
    def _credentials(self) -> Credentials:
        try:
            return self._load()
        except Refused as error:
            raise OSError(str(error)) from error

    def sign(self, key: str, content: bytes) -> bytes:
        der, signature = self._credentials.certificate.der, self._credentials.sign(_statement(key, content))
        return content + der + signature + _SIZES.pack(len(der), len(signature))

    def proven(self, key: str, signed: bytes | None) -> bytes | None:
        """The content, or None unless a host of this supplier that is not revoked signed it for this key.

        A certificate that has expired since will do, so no clock has a say.
        """
        if signed is None or len(signed) < _SIZES.size:
            return None
        end = len(signed) - _SIZES.size
        der_bytes, signature_bytes = _SIZES.unpack_from(signed, end)
        if (first := end - signature_bytes - der_bytes) < 0:
            return None
        content, own = signed[:first], self._credentials
        try:
            writer = self._writer(signed[first : first + der_bytes])
            writer.check_signature(signed[first + der_bytes : end], _statement(key, content))
        except Refused:
            return None
        is_colleague = (writer.identity.role, writer.identity.company) == ("host", own.identity.company)
        is_revoked = any(each.covers(writer.holder) for each in self.revoked)
        return content if is_colleague and not is_revoked else None
