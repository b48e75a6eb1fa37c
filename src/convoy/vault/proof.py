"""Proof that an object was written by one of the supplier's own hosts, whoever else can write to the vault.

A signed object is its content, the host's certificate, the signature, and the sizes of those two.
An operator can make any certificate, so the signature also covers a secret that only the supplier has.
"""

import hashlib
import hmac
import struct
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import cache, cached_property, lru_cache

from convoy.errors import Refused
from convoy.wire.trust.identity import Certificate, Credentials, key_sha256
from convoy.wire.trust.revocation import Revocation

_SIZES = struct.Struct("<HH")


def _statement(key: str, content: bytes) -> bytes:
    """It covers the key, so that no object can pass for one of another run or step."""
    return b"convoy vault object\0" + hashlib.sha256(content).digest() + key.encode(errors="surrogatepass")


def _parts(signed: bytes | None) -> tuple[bytes, bytes, bytes]:
    """The content, the certificate and the signature. All are empty if it has no such form."""
    if signed and (end := len(signed) - _SIZES.size) >= 0:
        der_bytes, signature_bytes = _SIZES.unpack_from(signed, end)
        if (first := end - signature_bytes - der_bytes) >= 0:
            return signed[:first], signed[first : first + der_bytes], signed[first + der_bytes : end]
    return b"", b"", b""


class Signer:
    """Use it in a thread: it reads the host's credentials when it first needs them, and may raise OSError."""

    def __init__(self, load: Callable[[], Credentials], secrets: Callable[[], Sequence[str]]) -> None:
        """It signs with the first of the secrets, and believes each."""
        self.revoked: frozenset[Revocation] = frozenset()
        self.inherited: frozenset[str] = frozenset()  # has the hashes of keys that signed before secrets came
        self._load, self._secrets = load, cache(secrets)
        # A dead host's snapshots are fetched together, and all have its certificate.
        self._writer = lru_cache(maxsize=64)(lambda der: Certificate(der, self._credentials.ca))

    @cached_property
    def _credentials(self) -> Credentials:
        try:
            return self._load()
        except Refused as error:
            raise OSError(str(error)) from error

    @property
    def cluster(self) -> str:
        return self._credentials.cluster

    def tags(self, statement: bytes) -> list[bytes]:
        """One for each secret. Nobody who lacks that can make it."""
        return [hmac.digest(each.encode(), statement, "sha256") for each in self._secrets()]

    def sign(self, key: str, content: bytes) -> bytes:
        own, statement = self._credentials, _statement(key, content)
        der, signature = own.certificate.der, own.sign(self.tags(statement)[0] + statement)
        return content + der + signature + _SIZES.pack(len(der), len(signature))

    def key_of(self, signed: bytes | None) -> str:
        """The hash of the key that an object names as its signer's, if any."""
        with suppress(Refused):
            return key_sha256(self._writer(_parts(signed)[1]).key)
        return ""

    def proven(self, key: str, signed: bytes | None) -> bytes | None:
        """The content, or None unless a host of this supplier that is not revoked signed it for this key.

        A certificate that has expired since will do, so no clock has a say.
        """
        (content, der, signature), own = _parts(signed), self._credentials
        try:
            writer = self._writer(der)
        except Refused:
            return None
        is_colleague = (writer.identity.role, writer.identity.company) == ("host", own.identity.company)
        if not is_colleague or any(each.covers(writer.holder) for each in self.revoked):
            return None
        statement = _statement(key, content)
        untagged = [b""] if key_sha256(writer.key) in self.inherited else []
        for tag in self.tags(statement) + untagged:
            with suppress(Refused):
                writer.check_signature(signature, tag + statement)
                return content
        return None
