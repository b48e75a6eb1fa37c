"""Which credentials a revocation voids. Workers import this, so it loads no cryptography."""

from typing import TYPE_CHECKING

from msgspec import Struct

if TYPE_CHECKING:
    from convoy.wire.identity import Certificate


class Revocation(Struct, frozen=True):
    """Voids the credentials that a party got before `unix_s`, with all their renewals."""

    company: str
    name: str | None  # None: all the company's hosts, customers and viewers
    unix_s: float

    def covers(self, certificate: "Certificate") -> bool:
        identity = certificate.identity
        named = (
            identity.role in ("host", "customer", "viewer")
            if self.name is None
            else identity.name == self.name
        )
        return named and identity.company == self.company and certificate.enrolled_unix_s <= self.unix_s
